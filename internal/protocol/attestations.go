package protocol

// MaxAttestations is the number of attestations in one message.
const MaxAttestations = 4 * MaxPageOffers

// Attestations carries signed channel histories of documents in the Documents message that follows.
type Attestations struct {
	Signed [][]byte
}

func (*Attestations) messageType() messageType { return typeAttestations }

func (m *Attestations) transcode(c *codec) {
	transcodeList(c, &m.Signed, MaxAttestations, (*codec).transcodeBytes)
}
