package protocol

// Receipt opens the peer's flow control window. It promises no durability.
type Receipt struct {
	// ByteCount is the length of the frames that have arrived in this session.
	ByteCount uint64
	Counts    Counts
}

// Counts describes the work of a receiver in one session, for the sender's progress report.
type Counts struct {
	Done, Total           uint64 // documents
	DoneBytes, TotalBytes uint64 // fetched content
	// HasTotal is false until the receiver knows how much is offered.
	HasTotal bool
}

func (*Receipt) messageType() messageType { return typeReceipt }

func (m *Receipt) transcode(c *codec) {
	c.transcodeVarint(&m.ByteCount)
	transcodeCounts(c, &m.Counts)
}

func transcodeCounts(c *codec, counts *Counts) {
	for _, value := range []*uint64{&counts.Done, &counts.Total, &counts.DoneBytes, &counts.TotalBytes} {
		c.transcodeVarint(value)
	}
	c.transcodeFlags(&counts.HasTotal)
}
