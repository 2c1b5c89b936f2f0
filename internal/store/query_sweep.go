package store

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
func (c *QueryCursor) sweep(ctx context.Context, r *reader) error {
	d := c.handle.database
	first := firstCandidates{query: &c.query, maxBytes: c.maxCandidateBytes}
	newVisitor := func(worker *reader) func(string, *layout.Header) error {
		var row Row
		return func(id string, h *layout.Header) error {
			isMatch, err := c.evaluateDocument(ctx, worker, id, h, &row)
			if isMatch {
				first.add(queryCandidate{row.Position, len(id)})
			}
			if err == nil && h.Sequence%256 == 0 {
				err = c.checkCancellation(ctx)
			}
			return err
		}
	}
	var err error
	if c.handle.read != nil {
		err = c.scanGrantedChannels(r, newVisitor(r))
	} else {
		var ranges []kv.Range
		if ranges, err = r.splitRecords(min(int(d.Info().DocumentCount/sweepRangeLength)+1, maxSweepRangeCount)); err == nil {
			_, err = r.runParallel(len(ranges), len(ranges), func(worker *reader, number int) error {
				return worker.scanRecords(ranges[number], newVisitor(worker))
			})
		}
	}
	first.trim()
	c.candidates, c.isExhausted = first.candidates, first.cutoff == nil
	return err
}

// scanGrantedChannels visits each document once for each of its granted channels.
func (c *QueryCursor) scanGrantedChannels(r *reader, visit func(id string, h *layout.Header) error) error {
	channels, err := c.handle.expandChannel("")
	for number := 0; number < len(channels) && err == nil; number++ {
		err = r.scanChannel(channels[number], 0, func(id []byte, h *layout.Header) error {
			if h.Flags&layout.FlagDeparted != 0 {
				return nil
			}
			return visit(string(id), h)
		})
	}
	return err
}

// hasFewerDocuments reports whether a sweep would read fewer than limit documents.
func (c *QueryCursor) hasFewerDocuments(r *reader, limit int) (bool, error) {
	if info := c.handle.database.Info(); info.DocumentCount+info.DeletedCount < uint64(limit) || c.handle.read == nil {
		return info.DocumentCount+info.DeletedCount < uint64(limit), nil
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
	candidates []queryCandidate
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
func (f *firstCandidates) add(added queryCandidate) {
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
	slices.SortFunc(f.candidates, func(a, b queryCandidate) int { return f.compare(a.position, b.position) })
	f.candidates = slices.CompactFunc(f.candidates, func(a, b queryCandidate) bool { return bytes.Equal(a.position, b.position) })
	f.byteCount = 0
	for count, kept := range f.candidates {
		if count == f.query.Limit || f.byteCount > f.maxBytes {
			f.cutoff, f.candidates = kept.position, slices.Delete(f.candidates, count, len(f.candidates))
			return
		}
		f.byteCount += len(kept.position) + candidateOverheadBytes
	}
}
