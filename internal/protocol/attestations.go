package protocol

// maxAttestations is the number of attestations in one message.
const maxAttestations = 4 * MaxPageOffers

// Attestations is ignored. A tablet of 0.4.0 sends it ahead of documents, and the staged transfer of a state starts with one.
type Attestations struct {
	Signed [][]byte
}

func (*Attestations) messageType() messageType { return typeAttestations }

func (m *Attestations) transcode(c *codec) {
	transcodeList(c, &m.Signed, maxAttestations, (*codec).transcodeBytes)
}
