package protocol

// MaxFilterIDs limits Filter.IDHashes.
const MaxFilterIDs = 1 << 20

// Filter, from an ad hoc client, precedes its Subscribe and restricts the feed to the
// documents that satisfy both conditions.
type Filter struct {
	// HasIDs tells that only the documents in IDHashes are selected. Those are the XXH3 hashes of the IDs.
	HasIDs   bool
	IDHashes []uint64
	// Selector, unless empty, is a Mango selector that one of a document's leaves must match.
	Selector []byte
}

func (*Filter) messageType() messageType { return typeFilter }

func (m *Filter) transcode(c *codec) {
	c.transcodeFlags(&m.HasIDs)
	transcodeList(c, &m.IDHashes, MaxFilterIDs, (*codec).transcodeFixed64)
	c.transcodeBytes(&m.Selector)
}
