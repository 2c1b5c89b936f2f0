package protocol

// SequenceProof is a hub's authenticated statement that its database has reached Sequence in the current epoch of its Hello.
// It covers the frames that follow it. Only that hub can verify it, also after it has lost those changes.
type SequenceProof struct {
	Sequence uint64
	// Time is the hub's clock, in Unix milliseconds.
	Time uint64
	MAC  [16]byte
}

func (*SequenceProof) messageType() messageType { return typeSequenceProof }

func (m *SequenceProof) transcode(c *codec) {
	c.transcodeVarint(&m.Sequence)
	c.transcodeVarint(&m.Time)
	c.transcodeArray(m.MAC[:])
}
