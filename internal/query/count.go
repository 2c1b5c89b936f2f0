package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// maxCountBytes bounds the groups of one count. Each is charged its values, its sort key and groupOverheadBytes.
const (
	maxCountBytes      = 32 << 20
	groupOverheadBytes = 128
)

// A CountRequest counts the documents that match Selector, by their values in GroupBy. Of Request it uses only the selector, the indexes and IncludesStatistics.
type CountRequest struct {
	Request
	GroupBy []index.Field
	// ReserveMemory, unless nil, is told the size of the groups as they grow, and may refuse it.
	ReserveMemory func(totalBytes int64) error
}

// ParseCountRequest parses the body of POST /{db}/_count.
func ParseCountRequest(body []byte) (*CountRequest, error) {
	var parsed struct {
		Selector       jsontext.Value `json:"selector"`
		GroupBy        []string       `json:"group_by"`
		UseIndex       jsontext.Value `json:"use_index"`
		ExecutionStats bool           `json:"execution_stats"`
	}
	err := unmarshalStrictly(body, &parsed)
	if err != nil {
		return nil, err
	}
	request := &CountRequest{Request: Request{IncludesStatistics: parsed.ExecutionStats}}
	if parsed.Selector == nil {
		parsed.Selector = jsontext.Value("{}")
	}
	if request.Selector, err = selector.Parse(parsed.Selector); err != nil {
		return nil, convertError("invalid_selector", err)
	}
	if request.GroupBy, err = index.NewFields(parsed.GroupBy, false); err != nil {
		return nil, convertError("bad_request", err)
	}
	return request, request.parsePreferredIndex(parsed.UseIndex)
}

// selectIndex returns the named index, which limits the count to its documents. Without a name, it returns one that
// has every match, preferably one whose keys decide the count, or else none.
func (r *CountRequest) selectIndex(defined []index.Named) (index.Named, error) {
	if r.DesignID != "" || r.IndexName != "" {
		named := slices.DeleteFunc(slices.Clone(defined), func(n index.Named) bool { return !r.prefers(n) })
		if len(named) == 0 {
			return index.Named{}, newError("invalid_index", "There is no index %s.", r.describePreferredIndex())
		}
		// A local one has no DesignID.
		return slices.MinFunc(named, func(a, b index.Named) int { return cmp.Compare(a.DesignID, b.DesignID) }), r.checkPreferredIndex(defined)
	}
	var best index.Named
	bestRank := 0
	for _, named := range defined {
		if named.Filter != nil || slices.ContainsFunc(named.Fields, func(field index.Field) bool { return !r.requiresField(field) }) {
			continue
		}
		_, rank := named.ComputeIntervals(r.Selector)
		if named.FindDecidingPrefix(r.Selector, r.GroupBy) != nil {
			rank += 1 << 16
		}
		if rank > bestRank {
			best, bestRank = named, rank
		}
	}
	return best, nil
}

// requiresField tells whether every counted document has field.
func (r *CountRequest) requiresField(field index.Field) bool {
	return field.Name == "_id" || index.Constrain(r.Selector, field.Path) != nil ||
		slices.ContainsFunc(r.GroupBy, func(grouped index.Field) bool { return slices.Equal(grouped.Path, field.Path) })
}

// A CountRow is one group.
type CountRow struct {
	// Key has a value for each field of GroupBy.
	Key   []jsontext.Value `json:"key"`
	Count int64            `json:"count"`
}

// Counts is the result of a CountRequest.
type Counts struct {
	Total int64 `json:"total"`
	// Rows is ordered by key, as an index is.
	Rows []CountRow `json:"rows"`
	// DocumentCount is the number of documents that were read, if the request includes statistics.
	DocumentCount int64 `json:"total_docs_examined,omitzero"`
}

// A Counter sums the parts of groups.
type Counter struct {
	grouping      index.Definition
	rowByKey      map[string]*CountRow
	key           []byte
	byteCount     int
	reserveMemory func(int64) error
}

// NewCounter returns a Counter for the groups of r.
func (r *CountRequest) NewCounter() *Counter {
	return &Counter{grouping: index.Definition{Fields: r.GroupBy}, rowByKey: map[string]*CountRow{}, reserveMemory: r.ReserveMemory}
}

func (c *Counter) addValues(values index.Values, count int64) error {
	c.key = c.grouping.AppendPosition(c.key[:0], values, "")
	row := c.rowByKey[string(c.key)]
	if row == nil {
		row = &CountRow{Key: make([]jsontext.Value, len(values))}
		for column, value := range values {
			row.Key[column], c.byteCount = slices.Clone(value), c.byteCount+len(value)
		}
		if c.byteCount += len(c.key) + groupOverheadBytes; c.byteCount > maxCountBytes {
			return newError("too_many_groups", "The count has more than %d groups, which exceed %d MiB. Narrow the selector, or group by fewer fields.", len(c.rowByKey), maxCountBytes>>20)
		}
		if c.reserveMemory != nil {
			if err := c.reserveMemory(int64(c.byteCount)); err != nil {
				return err
			}
		}
		c.rowByKey[string(c.key)] = row
	}
	row.Count += count
	return nil
}

// AddRow adds a row of another Counter with the same groups.
func (c *Counter) AddRow(row CountRow) error {
	values := make(index.Values, len(row.Key))
	for column, value := range row.Key {
		values[column] = value
	}
	return c.addValues(values, row.Count)
}

// Finish returns the groups.
func (c *Counter) Finish(documentCount int64) Counts {
	counts := Counts{Rows: []CountRow{}, DocumentCount: documentCount}
	for _, key := range slices.Sorted(maps.Keys(c.rowByKey)) {
		counts.Rows, counts.Total = append(counts.Rows, *c.rowByKey[key]), counts.Total+c.rowByKey[key].Count
	}
	return counts
}

// Count answers request from the documents that handle may read.
func Count(ctx context.Context, handle *store.Handle, request *CountRequest) (_ Counts, err error) {
	defined := request.Indexes
	if defined == nil {
		if defined, err = handle.Database().ListIndexes(); err != nil {
			return Counts{}, err
		}
	}
	named, err := request.selectIndex(defined)
	counter, documentCount := request.NewCounter(), int64(0)
	if err == nil && !request.Selector.IsEmptyList() {
		documentCount, err = handle.CountMatches(ctx, store.CountQuery{Selector: request.Selector, Order: named.Definition, GroupBy: request.GroupBy}, counter.addValues)
	}
	if err != nil {
		return Counts{}, err
	}
	if !request.IncludesStatistics {
		documentCount = 0
	}
	return counter.Finish(documentCount), nil
}
