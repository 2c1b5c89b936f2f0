package queries

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// A sweep splits the records into ranges of about sweepRangeLength, which readers take in turn.
	sweepRangeLength   = 2048
	maxSweepRangeCount = 512
	// candidateOverheadBytes is the size of a candidate without its position.
	candidateOverheadBytes = 48
)

// sweep reads every readable document, and keeps the first candidates that the cursor can still return.
func (c *Cursor) sweep(ctx context.Context, r Reader) error {
	first := firstCandidates{query: &c.query, maxBytes: c.options.MaxCandidateBytes}
	newVisitor := func(worker Reader) func(string, *layout.Header) error {
		var row Row
		return func(id string, h *layout.Header) error {
			isMatch, err := c.evaluateDocument(ctx, worker, id, h, &row)
			if isMatch {
				first.add(candidate{row.Position, len(id)})
			}
			if err == nil && h.Sequence%256 == 0 {
				err = c.checkCancellation(ctx)
			}
			return err
		}
	}
	var err error
	if c.options.ReadChannels != nil {
		err = c.scanGrantedChannels(r, newVisitor(r))
	} else {
		liveCount, _ := c.source.CountDocuments()
		var ranges []kv.Range
		if ranges, err = splitRecords(r, min(int(liveCount/sweepRangeLength)+1, maxSweepRangeCount)); err == nil {
			_, err = runParallel(r, len(ranges), len(ranges), func(worker Reader, number int) error {
				return scanRecords(worker, ranges[number], newVisitor(worker))
			})
		}
	}
	c.takeCandidates(&first)
	c.isExhausted = first.cutoff == nil
	return err
}

func (c *Cursor) takeCandidates(first *firstCandidates) {
	first.trim()
	c.candidates, c.sortedBytes = first.candidates, max(c.sortedBytes, first.byteCount)
}

// scanGrantedChannels visits each document once for each of its granted channels.
func (c *Cursor) scanGrantedChannels(r Reader, visit func(id string, h *layout.Header) error) error {
	channels, err := c.source.ListGrantedChannels()
	for number := 0; number < len(channels) && err == nil; number++ {
		err = scanChannel(r, channels[number], 0, func(id []byte, h *layout.Header) error {
			if h.Flags&layout.FlagDeparted != 0 {
				return nil
			}
			return visit(string(id), h)
		})
	}
	return err
}

// hasFewerDocuments reports whether a sweep would read fewer than limit documents.
func (c *Cursor) hasFewerDocuments(r Reader, limit int) (bool, error) {
	if liveCount, deletedCount := c.source.CountDocuments(); liveCount+deletedCount < uint64(limit) || c.options.ReadChannels == nil {
		return liveCount+deletedCount < uint64(limit), nil
	}
	count := 0
	err := c.scanGrantedChannels(r, func(string, *layout.Header) error {
		if count++; count >= limit {
			return kv.ErrStopIteration
		}
		return nil
	})
	return count < limit, err
}

// firstCandidates keeps the candidates with the first positions of a query, up to its limit and maxBytes.
type firstCandidates struct {
	query    *Query
	maxBytes int

	mutex      sync.Mutex
	candidates []candidate
	byteCount  int
	// cutoff is the first position that was dropped, or nil.
	cutoff []byte
}

func (f *firstCandidates) compare(a, b []byte) int {
	if f.query.IsDescending {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// add copies the position.
func (f *firstCandidates) add(added candidate) {
	if f.query.After != nil && f.compare(added.position, f.query.After) <= 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.cutoff != nil && f.compare(added.position, f.cutoff) >= 0 {
		return
	}
	added.position = bytes.Clone(added.position)
	f.candidates, f.byteCount = append(f.candidates, added), f.byteCount+len(added.position)+candidateOverheadBytes
	if len(f.candidates)/2 > f.query.Limit || f.byteCount/2 > f.maxBytes {
		f.trim()
	}
}

// trim sorts the candidates, and keeps at least one.
func (f *firstCandidates) trim() {
	slices.SortFunc(f.candidates, func(a, b candidate) int { return f.compare(a.position, b.position) })
	f.candidates = slices.CompactFunc(f.candidates, func(a, b candidate) bool { return bytes.Equal(a.position, b.position) })
	f.byteCount = 0
	for count, kept := range f.candidates {
		if count == f.query.Limit || f.byteCount > f.maxBytes {
			f.cutoff, f.candidates = kept.position, slices.Delete(f.candidates, count, len(f.candidates))
			return
		}
		f.byteCount += len(kept.position) + candidateOverheadBytes
	}
}
