package coppice

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/selector"
)

// Query selects the winners of live documents, except design documents.
type Query struct {
	// Selector is a Mango selector: JSON text as a string, []byte or [json.RawMessage], or a value
	// for [json.Marshal], which is the way to include a user's input. Nil selects every document.
	Selector any
	// Sort lists fields, such as "site.city". A document that lacks one is omitted. Without Sort,
	// the order is that of the index that serves the query.
	Sort       []string
	Descending bool
	// Fields, unless it is empty, limits each Body to these fields.
	Fields []string
	// Limit is the highest number of documents, or 0 for all.
	Skip, Limit int
	// Bookmark continues after an earlier [Page] of the same query.
	Bookmark string
	// Index names the index to prefer. A partial index is used only if it is named.
	Index string
}

// Page is the result of a [Query].
type Page struct {
	Documents []Document
	// Bookmark is the [Query.Bookmark] of the next page.
	Bookmark string
	// Index names the index that served the query, or is "".
	Index string
}

func (q Query) buildRequest() (request *query.Request, err error) {
	if q.Skip < 0 || q.Limit < 0 || q.Descending && len(q.Sort) == 0 {
		return nil, fmt.Errorf("%w: Skip is %d and Limit is %d, expected 0 or more, and Descending needs Sort", ErrInvalid, q.Skip, q.Limit)
	}
	request = &query.Request{
		Skip: min(q.Skip, query.MaxLimit-1), Limit: min(cmp.Or(q.Limit, query.MaxLimit), query.MaxLimit),
		Bookmark: q.Bookmark, IndexName: q.Index, AllowsSortWithoutIndex: true,
	}
	if request.Selector, err = parseSelector(q.Selector); err != nil {
		return nil, err
	}
	if request.Sort, err = index.NewFields(q.Sort, q.Descending); err != nil {
		return nil, wrapInvalid(err)
	}
	request.Projection, err = query.NewProjection(q.Fields)
	return request, err
}

func parseSelector(value any) (*selector.Selector, error) {
	switch text := value.(type) {
	case nil:
		value = struct{}{}
	case string:
		value = []byte(text)
	}
	text, err := encodeJSON(value)
	if err != nil {
		return nil, err
	}
	parsed, err := selector.Parse(text)
	if err != nil {
		return nil, wrapInvalid(err)
	}
	return parsed, nil
}

// runQuery visits the documents of q until visit returns false, and returns a Page without documents.
func (db *DB) runQuery(ctx context.Context, q Query, visit func(Document) bool) (Page, error) {
	request, err := q.buildRequest()
	if err != nil {
		return Page{}, err
	}
	handle, err := db.getHandle()
	if err != nil {
		return Page{}, err
	}
	results, err := query.Start(handle, request)
	if err != nil {
		return Page{}, err
	}
	defer results.Close()
	if q.Index != "" && results.Plan.Index.Name != q.Index {
		return Page{}, fmt.Errorf("%w: index %q does not exist, or cannot serve the query", ErrInvalid, q.Index)
	}
	for !results.IsDone() {
		rows, err := results.ReadPage(ctx)
		if err != nil {
			return Page{}, err
		}
		for _, row := range rows {
			if !visit(newDocument(row.ID, row.State, &row.Winner, request.Projection.Append(nil, row.Winner.Body))) {
				return Page{}, nil
			}
		}
	}
	return Page{Bookmark: results.GetBookmark(), Index: results.Plan.Index.Name}, nil
}

// Find returns the documents of q. It needs no index, but reads every document without one.
func (db *DB) Find(ctx context.Context, q Query) (Page, error) {
	var documents []Document
	page, err := db.runQuery(ctx, q, func(d Document) bool {
		documents = append(documents, d)
		return true
	})
	if err == nil {
		page.Documents = documents
	}
	return page, err
}

// FindEach is [DB.Find] for a result of any size. The loop may write, and sees the state at its start. An error ends the iteration.
func (db *DB) FindEach(ctx context.Context, q Query) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		if _, err := db.runQuery(ctx, q, func(d Document) bool { return yield(d, nil) }); err != nil {
			yield(Document{}, err)
		}
	}
}

// WatchQuery yields the result of q, and then each result that differs from the previous one. It waits
// while the database is not ready, and ends with an error, such as that of ctx or [ErrClosed].
func (db *DB) WatchQuery(ctx context.Context, q Query) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		var previous *Page
		iteratePages(yield, func() (pages []Page, _ bool, err error) {
			err = db.readOrWait(ctx, func() (hasResult bool, err error) {
				page, err := db.Find(ctx, q)
				if err == nil && (previous == nil || !slices.EqualFunc(previous.Documents, page.Documents, isSameVersion)) {
					// The loop body may modify its page.
					pages, previous = []Page{page}, &Page{Documents: slices.Clone(page.Documents)}
					for index := range previous.Documents {
						previous.Documents[index].Body = slices.Clone(page.Documents[index].Body)
					}
				}
				return pages != nil, err
			})
			return pages, false, err
		})
	}
}

// isSameVersion compares the bodies too, because an exact number replaces a rounded one under the same revision.
func isSameVersion(a, b Document) bool {
	return a.ID == b.ID && a.Revision == b.Revision && a.HasConflicts == b.HasConflicts && a.HasDeleteConflict == b.HasDeleteConflict &&
		a.HasChannelConflict == b.HasChannelConflict && slices.Equal(a.Body, b.Body)
}

// Index orders the documents that have all of its fields.
type Index struct {
	Name   string
	Fields []string
	// Filter is a selector, as in [Query], that makes the index partial, or nil.
	Filter any
	// DesignID is set by [DB.ListIndexes] for an index that a replicated design document defines.
	DesignID string
}

// CreateIndex defines an index on this device only, or replaces the one of that name. Repeating it changes
// nothing. The index is built in the background, and queries give the same results meanwhile.
func (db *DB) CreateIndex(definition Index) error {
	if definition.Name == "" || len(definition.Fields) == 0 || definition.DesignID != "" {
		return fmt.Errorf("%w: an index needs Name and Fields, and no DesignID", ErrInvalid)
	}
	fields, err := index.NewFields(definition.Fields, false)
	if err != nil {
		return wrapInvalid(err)
	}
	filter, err := parseSelector(definition.Filter)
	if err != nil {
		return err
	}
	handle, err := db.getHandle()
	if err == nil {
		_, err = query.CreateIndex(handle, query.Creation{Named: index.Named{Name: definition.Name, Definition: index.New(fields, filter)}})
	}
	return err
}

// DeleteIndex removes an index of [DB.CreateIndex], or returns [ErrNotFound].
func (db *DB) DeleteIndex(name string) error {
	if name == "" {
		return fmt.Errorf("%w: name is empty", ErrInvalid)
	}
	handle, err := db.getHandle()
	if err != nil {
		return err
	}
	return query.DeleteIndex(handle, "", name)
}

// ListIndexes returns the indexes of this device by name, then the replicated ones. Each Filter is nil or a [json.RawMessage].
func (db *DB) ListIndexes() ([]Index, error) {
	handle, err := db.getHandle()
	if err != nil {
		return nil, err
	}
	defined, err := handle.Database().ListIndexes()
	indexes := make([]Index, len(defined))
	for number, named := range defined {
		indexes[number] = Index{Name: named.Name, DesignID: named.DesignID}
		for _, field := range named.Fields {
			indexes[number].Fields = append(indexes[number].Fields, field.Name)
		}
		if named.Filter != nil {
			indexes[number].Filter = json.RawMessage(named.GetFilterText().Clone())
		}
	}
	return indexes, err
}
