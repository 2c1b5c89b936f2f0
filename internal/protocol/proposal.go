package protocol

// Limits of a PushRequest and a Proposal.
const (
	MaxEdits   = 1024
	MaxSources = 4
)

// PushRequest is the part of Subscribe that asks for Changes instead of Offers.
type PushRequest struct {
	// Base is a sequence number of the sender. The receiver expects to hold every state that the
	// sender had then. A wrong Base costs bytes, never correctness.
	Base uint64
	// Hint, unless 0, replaces the cursors with an unverified position; see Changes.SkippedSum.
	Hint uint64
	// Edits holds the ascending 32-bit ID hashes of the documents with edits that no server has acknowledged.
	Edits []uint64
	// AcceptsReferences tells that the receiver can resolve abbreviated IDs.
	AcceptsReferences bool
}

// Proposal may precede a client's Hello.
// If the server's Hello accepts it, it stands for the client's Subscribe.
type Proposal struct {
	// Request has neither Base nor Hint, which come from the selected position.
	Request PushRequest
	// Positions has one element for each server that may answer.
	Positions []ProposedPosition
}

// ProposedPosition is a checkpoint, or a hint, that is valid while the server's epochs contain
// HighWatermark. An EpochID of 0 matches every server.
type ProposedPosition struct {
	Source
	HighWatermark uint64
	Cursors       []Cursor
}

func (*Proposal) messageType() messageType { return typeProposal }

func transcodePushRequest(c *codec, request *PushRequest) {
	// The first flag is reserved.
	c.transcodeFlags(new(bool), &request.AcceptsReferences)
	c.transcodeVarint(&request.Base)
	c.transcodeVarint(&request.Hint)
	c.transcodeAscending(&request.Edits, MaxEdits)
}

func (m *Proposal) transcode(c *codec) {
	transcodePushRequest(c, &m.Request)
	transcodeList(c, &m.Positions, MaxSources, func(c *codec, position *ProposedPosition) {
		transcodeSource(c, &position.Source)
		c.transcodeVarint(&position.HighWatermark)
		transcodeList(c, &position.Cursors, MaxChannels, transcodeCursor)
	})
}

// Select returns the index of the furthest position that is valid on a server with epochs, or -1.
// The client and the server call it with the same arguments.
func (m *Proposal) Select(epochs []Epoch) int {
	selected := -1
	for index := range m.Positions {
		position := &m.Positions[index]
		isValid := position.EpochID == 0 || ContainsSequence(epochs, position.EpochID, position.HighWatermark)
		if isValid && (selected < 0 || position.HighWatermark > m.Positions[selected].HighWatermark) {
			selected = index
		}
	}
	return selected
}

// BuildSubscribe returns the message that the position at index stands for.
func (m *Proposal) BuildSubscribe(index int) *Subscribe {
	position, request := &m.Positions[index], m.Request
	request.Base, request.Hint = position.Base, position.Hint
	if position.isHint() {
		return &Subscribe{Push: &request} // Its cursors are samples.
	}
	return &Subscribe{Cursors: position.Cursors, Push: &request}
}

// ContainsSequence tells whether the epoch with epochID is among epochs and still includes sequence.
// If it is among them and does not, the database was rolled back to before that sequence number.
func ContainsSequence(epochs []Epoch, epochID, sequence uint64) bool {
	for index, epoch := range epochs {
		if epoch.ID == epochID {
			return index == len(epochs)-1 || sequence < epochs[index+1].FirstSequence
		}
	}
	return false
}
