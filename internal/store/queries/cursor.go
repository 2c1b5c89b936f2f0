package queries

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// PageBytes ends a page of rows. rowOverheadBytes is charged for each leaf of a row.
	// A response holds its page, and as many bytes of states, for as long as its client stalls.
	PageBytes        = 256 << 10
	rowOverheadBytes = 256
	// maxCandidateBatch bounds the candidates that are read together, and candidatesPerWorker the readers for them.
	maxCandidateBatch   = 1024
	candidatesPerWorker = 16
)

// Costs of a query, relative to skipping one index entry; see journal/queries.md.
const (
	pointReadCost = 100
	// sweepReadCost is a quarter of the real cost, since a scan that has wasted that much is likely to waste more.
	sweepReadCost = 4
	// minSweepCheckCost is the waste at which a cursor first considers a sweep.
	minSweepCheckCost = 4096
)

// A Query selects the readable winners that match Selector, except tombstones and design documents.
type Query struct {
	Selector *selector.Selector
	// Order limits the result to the documents in an index, which need not be stored. nil is the order of ids.
	Order        *index.Definition
	IsDescending bool
	// IsSorted tells that the caller relies on the order. The query then fails if two matches differ only beyond the length of a Position.
	IsSorted bool
	// IncludesConflicts adds _conflicts to the documents, also for Selector.
	IncludesConflicts bool
	// After is the Position of an earlier row, or nil.
	After []byte
	Limit int
}

// A Row is one result of a query. It stays valid.
type Row struct {
	Position []byte
	ID       string
	State    *revtree.State
	// Winner has its Body, and JSON is the document with its special members.
	Winner revtree.Leaf
	JSON   []byte
}

// A Cursor returns the rows of a Query in the order of their positions.
//
// It has two sources of candidates with the same order. An ordered scan of the stored index, or of the
// pointers, can stop early. A sweep reads every readable record in storage order, which is far cheaper per
// document, and keeps the first matches. The cursor scans until a sweep would have been cheaper.
type Cursor struct {
	source  Source
	options CursorOptions
	// query.After and query.Limit advance with the results.
	query     Query
	intervals []selector.Interval

	candidates []candidate
	// sortedBytes is the largest size that a sorted list of candidates has had.
	sortedBytes int
	// isExhausted is set if no candidate follows candidates.
	isExhausted, usesSweep     bool
	wastedCost, sweepCheckCost int
	documentCount              atomic.Int64
	// truncatedKeys maps each prefixHash of index.Definition.VisitTruncatedKeys to its first truncatedKey.
	truncatedKeys sync.Map

	// snapshot and closeSnapshot are set by the first ReadPage.
	snapshot      Snapshot
	closeSnapshot context.CancelFunc
}

// A candidate is a position, and the id that ends it.
type candidate struct {
	position []byte
	idLength int
}

// NewCursor starts query.
func NewCursor(source Source, options CursorOptions, query Query) *Cursor {
	c := &Cursor{source: source, options: options, query: query, intervals: index.ComputeIDIntervals(query.Selector), sweepCheckCost: minSweepCheckCost}
	if query.Order != nil {
		c.intervals, _ = query.Order.ComputeIntervals(query.Selector)
	}
	// Only a sweep sees every document that may be out of date, and its _conflicts.
	c.usesSweep = options.MayBeStale || query.Order != nil && query.Order.MayFilterConflicts()
	return c
}

// IsDone reports whether the last page has been read.
func (c *Cursor) IsDone() bool {
	return c.query.Limit == 0 || c.isExhausted && len(c.candidates) == 0
}

// CountDocuments returns the number of readable documents that were examined.
func (c *Cursor) CountDocuments() int64 { return c.documentCount.Load() }

// GetSortedBytes returns an upper bound of the memory that the cursor keeps for candidates that it has sorted.
func (c *Cursor) GetSortedBytes() int64 { return int64(c.sortedBytes) }

// Close releases the snapshot of a cursor that is not done. It is idempotent.
func (c *Cursor) Close() {
	if c.closeSnapshot != nil {
		c.closeSnapshot()
	}
}

// ReadPage returns the next rows, up to about PageBytes. All pages come from one durable snapshot,
// which lasts until the last page, Close, or the end of the first call's ctx.
func (c *Cursor) ReadPage(ctx context.Context) (rows []Row, err error) {
	if err := c.source.CheckListing(); err != nil {
		return nil, err
	}
	if c.snapshot == nil {
		var lifetime context.Context
		lifetime, c.closeSnapshot = context.WithCancel(ctx)
		if c.snapshot, err = c.source.OpenSnapshot(lifetime); err != nil {
			return nil, err
		}
	}
	if err := c.snapshot.Read(ctx, func(r Reader) (err error) {
		var pageBytes atomic.Int64
		for batchLength := 0; !c.IsDone() && pageBytes.Load() < PageBytes; {
			batchLength = min(max(2*batchLength, c.query.Limit), maxCandidateBatch)
			if err := c.findCandidates(ctx, r, batchLength); err != nil {
				return err
			}
			if rows, err = c.readCandidates(ctx, r, rows, batchLength, &pageBytes); err != nil {
				return err
			}
		}
		if c.IsDone() {
			c.Close()
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return rows, nil
}

func (c *Cursor) checkCancellation(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return c.source.CheckOpen()
}

// findCandidates may find none although isExhausted is not set.
func (c *Cursor) findCandidates(ctx context.Context, r Reader, count int) (err error) {
	if err := c.checkCancellation(ctx); err != nil || len(c.candidates) > 0 {
		return err
	}
	if !c.usesSweep && c.wastedCost >= c.sweepCheckCost {
		c.sweepCheckCost = 2 * c.wastedCost
		if c.usesSweep, err = c.hasFewerDocuments(r, c.wastedCost/sweepReadCost); err != nil {
			return err
		}
	}
	canScan := !c.usesSweep
	if canScan && c.query.Order != nil {
		if canScan, err = HasCompleteIndex(r, c.query.Order); err != nil {
			return err
		}
	}
	if canScan {
		return c.scanInOrder(ctx, r, count)
	}
	return c.sweep(ctx, r)
}

// scanInOrder ends after count candidates, or when it is time to consider a sweep.
func (c *Cursor) scanInOrder(ctx context.Context, r Reader, count int) error {
	space := r.GetKeyspace()
	prefix := space.AppendPrefix(nil, layout.KindPointer)
	if c.query.Order != nil {
		prefix = space.AppendIndexPrefix(nil, layout.KindIndexEntry, uint64(c.query.Order.ID))
	}
	for len(c.intervals) > 0 {
		interval, rest := c.intervals[0], c.intervals[1:]
		if c.query.IsDescending {
			interval, rest = c.intervals[len(rest)], c.intervals[:len(rest)]
		}
		visited, isTied := c.findTiedInterval(c.query.After)
		if !isTied {
			visited = selector.Interval{Lower: string(c.query.After) + "\x00", Upper: string(c.query.After)}
		}
		if len(c.query.After) > 0 && c.query.IsDescending {
			interval.Upper = min(interval.Upper, visited.Upper)
		} else if len(c.query.After) > 0 {
			interval.Lower = max(interval.Lower, visited.Lower)
		}
		bounds := kv.Range{Lower: slices.Concat(prefix, []byte(interval.Lower)), Upper: slices.Concat(prefix, []byte(interval.Upper)), Descending: c.query.IsDescending}
		isStopped := false
		var tied selector.Interval
		if err := r.Scan(bounds, func(key, value []byte) error {
			position := key[len(prefix):]
			if tied, isStopped = c.findTiedInterval(position); isStopped {
				return kv.ErrStopIteration
			}
			idLength, isSkipped, err := c.decodeEntry(position, value)
			if err != nil {
				return err
			}
			if isSkipped {
				c.wastedCost++
			} else {
				c.candidates = append(c.candidates, candidate{bytes.Clone(position), idLength})
			}
			if isStopped = len(c.candidates) == count || c.wastedCost >= c.sweepCheckCost; !isStopped {
				return nil
			}
			if len(c.candidates) == 0 {
				c.query.After = bytes.Clone(position)
			}
			return kv.ErrStopIteration
		}); err != nil {
			return err
		}
		if tied.Upper != "" && len(c.candidates) == 0 {
			return c.sortTiedEntries(ctx, r, prefix, tied)
		} else if isStopped {
			return nil
		}
		c.intervals = rest
	}
	c.isExhausted = true
	return nil
}

func (c *Cursor) findTiedInterval(position []byte) (selector.Interval, bool) {
	if c.query.Order == nil {
		return selector.Interval{}, false
	}
	return index.FindTiedInterval(position)
}

// sortTiedEntries finds the next candidates among the index entries in tied. If there are none, the scan continues past tied.
func (c *Cursor) sortTiedEntries(ctx context.Context, r Reader, prefix []byte, tied selector.Interval) error {
	first := firstCandidates{query: &c.query, maxBytes: c.options.MaxCandidateBytes}
	var row Row
	if err := r.Scan(kv.Range{Lower: slices.Concat(prefix, []byte(tied.Lower)), Upper: slices.Concat(prefix, []byte(tied.Upper))}, func(key, value []byte) error {
		idLength, isSkipped, err := c.decodeEntry(key[len(prefix):], value)
		if err != nil || isSkipped {
			return err
		}
		id := string(key[len(key)-idLength:])
		pointer, err := r.ReadHeader(id)
		if err != nil || !c.source.CanRead(&pointer) {
			return err
		}
		isMatch, err := c.evaluateDocument(ctx, r, id, &pointer, &row)
		if isMatch && tied.Contains(row.Position) {
			first.add(candidate{row.Position, idLength})
		}
		return err
	}); err != nil {
		return err
	}
	c.takeCandidates(&first)
	for number := 0; number < len(c.intervals) && len(c.candidates) == 0; number++ {
		if interval := &c.intervals[number]; c.query.IsDescending {
			interval.Upper = min(interval.Upper, tied.Lower)
		} else {
			interval.Lower = max(interval.Lower, tied.Upper)
		}
	}
	return nil
}

// decodeEntry decodes an index entry or a pointer, and tells whether it alone rules out its document.
func (c *Cursor) decodeEntry(position, value []byte) (idLength int, isSkipped bool, err error) {
	if c.query.Order == nil {
		pointer, err := layout.DecodePointer(value)
		return len(position), !c.source.CanRead(&pointer) || pointer.Flags&layout.FlagDeleted != 0, err
	}
	idLength, channels, err := decodeIndexEntry(position, value)
	return idLength, len(channels) > 0 && !c.options.ReadChannels.MeetsCurrentChannels(channels), err
}

// readCandidates consumes up to count candidates, and appends those that still match at their position.
func (c *Cursor) readCandidates(ctx context.Context, r Reader, rows []Row, count int, pageBytes *atomic.Int64) ([]Row, error) {
	batch := make([]*Row, min(count, len(c.candidates)))
	readCount, err := runParallel(r, len(batch), len(batch)/candidatesPerWorker, func(worker Reader, number int) error {
		position := c.candidates[number].position
		id := string(position[len(position)-c.candidates[number].idLength:])
		pointer, err := worker.ReadHeader(id)
		if err != nil || !c.source.CanRead(&pointer) {
			return err
		}
		var row Row
		if isMatch, err := c.evaluateDocument(ctx, worker, id, &pointer, &row); !isMatch || !bytes.Equal(row.Position, position) {
			return err
		}
		batch[number] = &row
		if pageBytes.Add(int64(len(row.JSON)+rowOverheadBytes*row.State.LeafCount())) >= PageBytes {
			return kv.ErrStopIteration
		}
		return nil
	})
	rows = slices.Grow(rows, min(readCount, c.query.Limit))
	for number := 0; number < readCount && c.query.Limit > 0; number++ {
		c.query.After, c.candidates = c.candidates[0].position, c.candidates[1:]
		if batch[number] == nil {
			c.wastedCost += pointReadCost
		} else {
			rows = append(rows, *batch[number])
			c.query.Limit--
		}
	}
	return rows, err
}

// evaluateDocument fills row, whose buffers it reuses, if the readable document h matches.
func (c *Cursor) evaluateDocument(ctx context.Context, r Reader, id string, h *layout.Header, row *Row) (isMatch bool, err error) {
	if err := c.source.CheckCurrent(id, h.Sequence); err != nil {
		return false, err
	}
	c.documentCount.Add(1)
	if row.State, err = loadQueryableState(r, id, h); row.State == nil {
		return false, err
	}
	row.ID, row.Winner = id, *row.State.Winner()
	if row.Winner.Body, err = r.LoadBody(id, &row.Winner); err != nil {
		return false, r.NoteReadError(id, err)
	}
	var options, withConflicts document.RenderOptions
	for _, leaf := range row.State.Leaves()[1:row.State.LiveLeafCount()] {
		withConflicts.Conflicts = append(withConflicts.Conflicts, leaf.ID)
	}
	if c.query.IncludesConflicts {
		options = withConflicts
	}
	row.JSON = document.AppendJSON(slices.Grow(row.JSON[:0], len(row.Winner.Body)+len(id)+128), id, &row.Winner, options)
	if isMatch, err := c.query.Selector.MatchesContext(ctx, row.JSON); !isMatch {
		return false, err
	}
	if c.query.Order == nil {
		row.Position = append(row.Position[:0], id...)
		return true, nil
	}
	indexed := row.JSON
	if len(withConflicts.Conflicts) > 0 && c.query.Order.MayFilterConflicts() {
		indexed = document.AppendJSON(nil, id, &row.Winner, withConflicts)
	}
	values := c.query.Order.FindValues(indexed)
	row.Position = c.query.Order.AppendPosition(row.Position[:0], values, id)
	if values == nil {
		return false, nil
	}
	err = c.checkOrder(id, row.Position, values)
	return err == nil, err
}

type truncatedKey struct {
	id       string
	restHash uint64
}

// checkOrder refuses a sort that cannot order the document id against an earlier match. Both sources of
// candidates evaluate all documents with equal prefixes before they return one.
func (c *Cursor) checkOrder(id string, position []byte, values index.Values) (err error) {
	if c.query.IsSorted {
		c.query.Order.VisitTruncatedKeys(position, values, func(field string, prefixHash, restHash uint64) {
			if first, _ := c.truncatedKeys.LoadOrStore(prefixHash, truncatedKey{id, restHash}); first.(truncatedKey).restHash != restHash {
				err = fmt.Errorf("%w: cannot sort by %q: its values in documents %q and %q differ only beyond the first 1 MiB of their sort keys",
					kv.ErrInvalidArgument, field, first.(truncatedKey).id, id)
			}
		})
	}
	return err
}
