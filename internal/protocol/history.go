package protocol

// MaxHistoryItems bounds one History message.
const MaxHistoryItems = 1 << 15

// History carries history records to an upstream whose Hello has KeepsHistory, or to a hub that has sent a HistoryPosition.
// Each is answered by a HistoryPosition before the next is sent.
type History struct {
	Items []HistoryItem
	// Through is the position in the sender's log up to which the receiver then has the records.
	Through uint64
}

// HistoryItem is a record in the encoding of package revhistory.
type HistoryItem struct {
	ID     string
	Record []byte
}

// HistoryPosition tells up to which position the records of its receiver are durable. A hub also sends another hub one
// in advance, which starts their flow.
type HistoryPosition struct {
	Through uint64
	// MergedSequence is as in Acknowledgement.
	MergedSequence uint64
}

func (*History) messageType() messageType         { return typeHistory }
func (*HistoryPosition) messageType() messageType { return typeHistoryPosition }

func (m *History) transcode(c *codec) {
	// Identifiers compress better without the hashes between them.
	transcodeList(c, &m.Items, MaxHistoryItems, func(c *codec, item *HistoryItem) { c.transcodeText(&item.ID) })
	for index := range m.Items {
		c.transcodeBytes(&m.Items[index].Record)
	}
	c.transcodeVarint(&m.Through)
}

func (m *HistoryPosition) transcode(c *codec) {
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.MergedSequence)
}
