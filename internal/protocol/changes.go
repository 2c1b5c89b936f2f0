package protocol

import "github.com/portmere/coppice/internal/delta"

// MaxResentEntries bounds a Resend, which may name every entry of the unacknowledged pages.
const MaxResentEntries = 8 * MaxPageOffers

// Changes is one segment of a pushed page, which carries states that the receiver did not request.
// Unlike Offers it needs no answer, and every segment moves the checkpoint.
type Changes struct {
	// Block holds the states, as deltas where possible.
	Block delta.Block
	// Offers names the documents that the receiver must request by ID unless it holds them.
	Offers []Offer
	// RemovalHashes is ascending, and stands for offers with the digest 0. It requires PushRequest.AcceptsReferences.
	RemovalHashes []uint64
	// Through is the sequence number up to which this segment and the earlier ones cover the feed.
	// HighWatermark, Complete and RemainingCount are as in Offers.
	Through, HighWatermark, RemainingCount uint64
	EndsPage, Complete                     bool
	// IsResent marks the answer to a Resend. It covers no part of the feed and counts as no page.
	IsResent bool

	// Conflicts, in the first segment of a session, lists those of PushRequest.Edits that the sender
	// has changed too. Their states lead the page. HasMoreConflicts tells that some follow this segment.
	Conflicts        []uint64
	HasMoreConflicts bool
	// SkippedSum, with the first Complete segment, sums the states that PushRequest.Hint excluded.
	SkippedSum uint64
	// Hints, with a Complete segment, holds positions that the sender had reached in other servers' feeds.
	Hints []Source
}

// Source is a position in the feed of the server that has the epoch EpochID.
type Source struct {
	EpochID uint64
	// Hint and Base are as in PushRequest.
	Hint, Base uint64
}

// Resend asks for entries whose reference the receiver could not resolve. The answer has their IDs and whole bodies.
type Resend struct {
	// EntryNumbers is ascending, and counts the entries of the session's pages from 0.
	EntryNumbers []uint64
}

func (*Changes) messageType() messageType { return typeChanges }
func (*Resend) messageType() messageType  { return typeResend }

// Block.Text comes last, so that AppendSegments can give it an entropy table of its own.
func (m *Changes) transcode(c *codec) {
	hasSkippedSum := m.SkippedSum != 0
	c.transcodeFlags(&m.EndsPage, &m.Complete, &m.IsResent, &m.HasMoreConflicts, &hasSkippedSum)
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.HighWatermark)
	c.transcodeVarint(&m.RemainingCount)
	if hasSkippedSum {
		c.transcodeFixed64(&m.SkippedSum)
	}
	c.transcodeAscending(&m.Conflicts, MaxEdits)
	transcodeList(c, &m.Hints, MaxSources, transcodeSource)
	transcodeOffers(c, &m.Offers)
	c.transcodeAscending(&m.RemovalHashes, MaxPageOffers)
	c.useVerbatim(func() { c.transcodeBytes(&m.Block.Verbatim) })
	c.transcodeBytes(&m.Block.Structure)
	c.transcodeBytes(&m.Block.Text)
	if m.Complete && !m.EndsPage {
		c.fail("a segment reaches the end of the feed without ending its page")
	}
}

func (m *Resend) transcode(c *codec) { c.transcodeAscending(&m.EntryNumbers, MaxResentEntries) }

func transcodeSource(c *codec, source *Source) {
	c.transcodeFixed64(&source.EpochID)
	c.transcodeVarint(&source.Hint)
	c.transcodeVarint(&source.Base)
}

// transcodeAscending accepts any order, but encodes an ascending list in fewer bytes.
func (c *codec) transcodeAscending(list *[]uint64, limit uint64) {
	var previous uint64
	transcodeList(c, list, limit, func(c *codec, value *uint64) { c.transcodeStep(value, &previous) })
}

// EncodeSources returns the stored form of a client's list of sources.
func EncodeSources(sources []Source) []byte {
	var c codec
	transcodeList(&c, &sources, MaxSources, transcodeSource)
	return c.data
}

// DecodeSources is the inverse of EncodeSources.
func DecodeSources(data []byte) (sources []Source, err error) {
	err = decode(data, nil, func(c *codec) { transcodeList(c, &sources, MaxSources, transcodeSource) })
	return sources, err
}
