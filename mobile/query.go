package mobile

import (
	"context"
	"iter"

	"github.com/portmere/coppice"
)

// Query selects documents. A Limit of 0 is all of them.
type Query struct {
	Selector        string
	Sort, Fields    *StringList
	Descending      bool
	Skip, Limit     int
	Bookmark, Index string
}

// NewQuery returns a query for the documents that match a Mango selector.
func NewQuery(selector string) *Query { return &Query{Selector: selector} }

func (q *Query) convert() coppice.Query {
	return coppice.Query{
		Selector: q.Selector, Sort: q.Sort.getItems(), Descending: q.Descending, Fields: q.Fields.getItems(),
		Skip: q.Skip, Limit: q.Limit, Bookmark: q.Bookmark, Index: q.Index,
	}
}

// Page is the result of a Query.
type Page struct {
	Documents       *DocumentList
	Bookmark, Index string
}

func convertPage(page coppice.Page) *Page {
	return &Page{&DocumentList{page.Documents}, page.Bookmark, page.Index}
}

// Find returns the documents of query.
func (db *DB) Find(query *Query, cancellation *Cancellation) (*Page, error) {
	if query == nil {
		return nil, newNilError("query")
	}
	page, err := db.db.Find(cancellation.getContext(), query.convert())
	return convertPage(page), err
}

// CreateIndex defines an index on this device only. A filter other than "" makes it partial.
func (db *DB) CreateIndex(name string, fields *StringList, filter string) error {
	definition := coppice.Index{Name: name, Fields: fields.getItems()}
	if filter != "" {
		definition.Filter = filter
	}
	return db.db.CreateIndex(definition)
}

// DeleteIndex removes an index of CreateIndex.
func (db *DB) DeleteIndex(name string) error { return db.db.DeleteIndex(name) }

// A PageListener receives the results of WatchQuery, one call at a time. OnEnd is the last call.
type PageListener interface {
	OnPage(page *Page)
	OnEnd(err error)
}

// WatchQuery reports the result of query, and each later one that differs, until it is cancelled or fails.
func (db *DB) WatchQuery(query *Query, listener PageListener) (*Cancellation, error) {
	if query == nil || listener == nil {
		return nil, newNilError("query or listener")
	}
	converted := query.convert()
	return startWatch(func(ctx context.Context) iter.Seq2[coppice.Page, error] { return db.db.WatchQuery(ctx, converted) },
		func(page coppice.Page) { listener.OnPage(convertPage(page)) }, listener.OnEnd), nil
}

// Change is the latest change of one document. Sequence is opaque.
type Change struct {
	Sequence         int64
	ID, Revision     string
	Deleted, Removed bool
}

// A ChangeListener receives the results of Watch, one call at a time. OnEnd is the last call.
type ChangeListener interface {
	OnChange(change *Change)
	OnEnd(err error)
}

// Watch reports each change after the sequence since, which is 0 for all, until it is cancelled or fails.
func (db *DB) Watch(since int64, listener ChangeListener) (*Cancellation, error) {
	if listener == nil {
		return nil, newNilError("listener")
	}
	return startWatch(func(ctx context.Context) iter.Seq2[coppice.Change, error] { return db.db.Watch(ctx, uint64(since)) },
		func(c coppice.Change) {
			listener.OnChange(&Change{int64(c.Sequence), c.ID, c.Revision, c.Deleted, c.Removed})
		}, listener.OnEnd), nil
}

// startWatch requires an iteration that ends only with an error.
func startWatch[T any](watch func(context.Context) iter.Seq2[T, error], onItem func(T), onEnd func(error)) *Cancellation {
	cancellation := NewCancellation()
	go func() {
		for item, err := range watch(cancellation.ctx) {
			if err != nil {
				onEnd(err)
				return
			}
			onItem(item)
		}
	}()
	return cancellation
}
