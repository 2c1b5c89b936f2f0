package protocol

// GetCurrentEpochID returns the ID of the last of Epochs, which the handshake requires not to be empty.
func (m *Hello) GetCurrentEpochID() uint64 { return m.Epochs[len(m.Epochs)-1].ID }
