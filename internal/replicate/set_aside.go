package replicate

// The reasons of documents that are set aside only until their transfer ends. Peers of every
// version send this text, so it is part of the protocol.
const (
	reasonIncomplete = "its attachments or bodies are being transferred"
	reasonStaleBasis = "it changed while it was being transferred"
)

// IsInTransfer tells that the receiver has not refused the document, but does not have all of it yet.
func (s SetAside) IsInTransfer() bool {
	return s.Reason == reasonIncomplete || s.Reason == reasonStaleBasis
}
