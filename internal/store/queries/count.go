package queries

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// cancellationInterval is the number of index entries between two checks of a count's context.
const cancellationInterval = 1 << 12

// A CountQuery counts the results of a Query with the same Selector and Order that have every field of GroupBy.
type CountQuery struct {
	Selector *selector.Selector
	Order    *index.Definition
	GroupBy  []index.Field
}

// A CountVisitor receives a part of the count of one group. values is valid only during the call.
type CountVisitor func(values index.Values, count int64) error

// CountMatches counts in one durable snapshot, and returns the number of documents that it has read. If the keys of Order
// decide the result, that is one for each distinct key. Otherwise it is what the Query reads.
func CountMatches(ctx context.Context, source Source, options CursorOptions, query CountQuery, visit CountVisitor) (documentCount int64, err error) {
	c, grouping := NewCursor(source, options, Query{Selector: query.Selector, Order: query.Order, Limit: math.MaxInt32}), &index.Definition{Fields: query.GroupBy}
	defer c.Close()
	if err := source.CheckListing(); err != nil {
		return 0, err
	}
	if query.Order != nil && !c.usesSweep {
		if deciding := query.Order.FindDecidingPrefix(query.Selector, query.GroupBy); deciding != nil {
			isCounted := false
			err := source.ReadDurably(func(r Reader) (err error) {
				if isCounted, err = c.canCountEntries(r); !isCounted || err != nil {
					return err
				}
				return c.countEntries(ctx, r, deciding, grouping, visit)
			})
			if err != nil {
				return 0, err
			} else if isCounted {
				return c.CountDocuments(), nil
			}
		}
	}
	for err == nil && !c.IsDone() {
		var rows []Row
		for rows, err = c.ReadPage(ctx); err == nil && len(rows) > 0; rows = rows[1:] {
			if values := grouping.FindValues(rows[0].JSON); values != nil {
				err = visit(values, 1)
			}
		}
	}
	return c.CountDocuments(), err
}

// canCountEntries is false unless the stored index is exact, and cheaper than a sweep of the few documents that a caller may read.
func (c *Cursor) canCountEntries(r Reader) (bool, error) {
	stored, hasObsolete, err := readStoredIndexes(r)
	if err != nil || hasObsolete || !slices.ContainsFunc(stored, func(s storedIndex) bool { return s.ID == c.query.Order.ID && s.isComplete() }) {
		return false, err
	}
	liveCount, _ := c.source.CountDocuments()
	hasFewDocuments, err := c.hasFewerDocuments(r, int(liveCount/pointReadCost))
	return !hasFewDocuments, err
}

// countEntries reads the first document of each run of readable entries with one key in deciding.
func (c *Cursor) countEntries(ctx context.Context, r Reader, deciding, grouping *index.Definition, visit CountVisitor) error {
	prefix := r.GetKeyspace().AppendIndexPrefix(nil, layout.KindIndexEntry, uint64(c.query.Order.ID))
	var run struct {
		key []byte
		// values is nil if the documents of the run do not match.
		values index.Values
		count  int64
	}
	finishRun := func() error {
		if run.values == nil {
			return nil
		}
		return visit(run.values, run.count)
	}
	entryCount := 0
	countEntry := func(key, value []byte) error {
		if entryCount++; entryCount%cancellationInterval == 0 {
			if err := c.checkCancellation(ctx); err != nil {
				return err
			}
		}
		position := key[len(prefix):]
		idLength, channels, err := decodeIndexEntry(position, value)
		if err != nil || len(channels) > 0 && !c.options.ReadChannels.MeetsCurrentChannels(channels) {
			return err
		}
		continuesRun := run.count > 0 && bytes.HasPrefix(position, run.key)
		if !continuesRun || len(channels) == 0 && c.options.ReadChannels != nil {
			id := string(position[len(position)-idLength:])
			pointer, err := r.ReadHeader(id)
			if err != nil || !c.source.CanRead(&pointer) {
				return err
			}
			if !continuesRun {
				var row Row
				isMatch, err := c.evaluateDocument(ctx, r, id, &pointer, &row)
				if err = cmp.Or(err, finishRun()); err != nil {
					return err
				}
				run.key, run.values, run.count = deciding.AppendStoredPosition(run.key[:0], deciding.FindValues(row.JSON), ""), nil, 0
				if len(row.JSON) == 0 || !bytes.HasPrefix(position, run.key) {
					return fmt.Errorf("%w: the entry of document %q in index %016x differs from the document", kv.ErrCorruption, id, c.query.Order.ID)
				} else if isMatch {
					run.values = grouping.FindValues(row.JSON)
				}
			}
		}
		run.count++
		return nil
	}
	for _, interval := range c.intervals {
		if err := r.Scan(kv.Range{Lower: slices.Concat(prefix, []byte(interval.Lower)), Upper: slices.Concat(prefix, []byte(interval.Upper))}, countEntry); err != nil {
			return err
		}
	}
	return finishRun()
}
