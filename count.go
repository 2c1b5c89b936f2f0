package coppice

import (
	"context"
	"encoding/json"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/query"
)

// CountQuery counts the documents that a [Query] with the same Selector would return.
type CountQuery struct {
	Selector any
	// GroupBy lists fields. A document that lacks one is not counted.
	GroupBy []string
	// Index, unless it is empty, limits the count to the documents of that index.
	Index string
}

// Group is one row of a count.
type Group struct {
	// Key has the value of each field of [CountQuery.GroupBy].
	Key   []json.RawMessage
	Count int64
}

// Count returns the groups that have a document, in the order of their keys. With an index that
// has the fields of the selector and of GroupBy, it reads only one document of each group.
func (db *DB) Count(ctx context.Context, q CountQuery) (groups []Group, err error) {
	request := &query.CountRequest{Request: query.Request{IndexName: q.Index}}
	if request.Selector, err = parseSelector(q.Selector); err != nil {
		return nil, err
	}
	if request.GroupBy, err = index.NewFields(q.GroupBy, false); err != nil {
		return nil, wrapInvalid(err)
	}
	handle, err := db.getHandle()
	if err != nil {
		return nil, err
	}
	counts, err := query.Count(ctx, handle, request)
	for _, row := range counts.Rows {
		group := Group{Count: row.Count}
		for _, value := range row.Key {
			group.Key = append(group.Key, json.RawMessage(value))
		}
		groups = append(groups, group)
	}
	return groups, err
}
