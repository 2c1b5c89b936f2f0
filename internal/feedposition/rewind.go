package feedposition

import "slices"

// A rewind tells that another server may have sent older states of the documents whose entries follow sequence, so the reader needs those again.
//
// It is kept beside the position until the scan has reached the end of the feed. Otherwise a reader who alternates between
// two partitioned servers would get the same page from each without end.
type rewind struct {
	sequence   uint64
	isRequired bool
}

// A Scope tells which parts without a translation a server rewinds.
type Scope int

const (
	// OwnDepots have uploaded to this server.
	OwnDepots Scope = iota
	// AllDepots have a part with an upload.
	AllDepots
	// AllServers includes hubs and gateways.
	AllServers
)

// RequireRewinds precedes the first row for a reader whose last row of a document replaces the earlier ones.
// The parts of other servers get a rewind to what this server had merged of their feeds, according to translations, which were listed before the scan.
// A part without a translation gets one if it is in scope: to its upload if this server has that, and otherwise to 0.
//
// A partial translation never reaches the end of a feed that has other channels, or of a former upstream. If it always applied to
// rows that may be repetitions, a reader who alternates would get those without end. So that takes AllServers or HasPendingDocuments.
func (c *Codec) RequireRewinds(translations []Translation, scope Scope) {
	includesPartial := scope == AllServers || c.ResumesAtEnd() && !c.hasRewound
	for index := range c.foreign {
		p, mergedSequence := &c.foreign[index], uint64(0)
		if peerIndex := slices.IndexFunc(translations, func(t Translation) bool {
			return t.isOfPeer(*p) && (includesPartial || !t.IsPartial || t.HasPendingDocuments)
		}); peerIndex >= 0 {
			mergedSequence = translations[peerIndex].Sequence
		} else if isInScope := p.isUploadInHistory || scope == AllDepots && p.upload != nil || scope == AllServers; !isInScope {
			continue
		} else if p.isUploadInHistory || p.upload != nil && slices.ContainsFunc(translations, func(t Translation) bool { return t.hasMerged(p.upload.Stored) }) {
			mergedSequence = p.upload.Through
		}
		if mergedSequence < p.rewind.apply(p.Sequence) {
			p.rewind = rewind{mergedSequence, true}
		}
	}
}

func (r rewind) apply(position uint64) uint64 {
	if r.isRequired {
		return min(position, r.sequence)
	}
	return position
}

// ResumesAtEnd tells that the parsed position was the end of the feed when it was issued.
func (c *Codec) ResumesAtEnd() bool { return c.own.Sequence >= c.own.HighWatermark }

// PeekRewind returns position, or the lower one of the rewind that the reader still needs.
func (c *Codec) PeekRewind(position uint64) uint64 { return c.own.rewind.apply(position) }

// TakeRewind is PeekRewind for a scan that continues from the result. Later tokens have no rewind for this server.
func (c *Codec) TakeRewind(position uint64) uint64 {
	c.hasRewound = c.hasRewound || c.own.rewind.isRequired
	position, c.own.rewind = c.PeekRewind(position), rewind{}
	return position
}
