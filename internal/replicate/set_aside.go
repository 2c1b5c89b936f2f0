package replicate

import "slices"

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

// ListRefusals returns some of the count documents that are set aside and not in transfer. Until the
// direction has settled, it counts only those that it lists.
func (d *Direction) ListRefusals() (listed []SetAside, count int) {
	if listed = slices.DeleteFunc(slices.Clone(d.SetAside), SetAside.IsInTransfer); d.Settled {
		return listed, d.SetAsideCount
	}
	return listed, len(listed)
}
