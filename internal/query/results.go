package query

import (
	"context"

	"github.com/portmere/coppice/internal/store"
)

// Results reads the rows of one request, a page at a time.
type Results struct {
	*store.QueryCursor
	Plan *Plan
	// skipCount is the number of rows that are still to be skipped.
	skipCount    int
	lastPosition []byte
}

// Start plans request. It reads no document yet.
func Start(handle *store.Handle, request *Request) (*Results, error) {
	plan, err := NewPlan(handle, request)
	if err != nil {
		return nil, err
	}
	query := store.Query{
		Selector: request.Selector, Order: plan.Index.Definition, IsDescending: len(request.Sort) > 0 && request.Sort[0].IsDescending,
		IncludesConflicts: request.IncludesConflicts, After: plan.after, IsSorted: len(request.Sort) > 0,
	}
	if request.Limit > 0 && !request.Selector.IsEmptyList() {
		query.Limit = request.Skip + request.Limit
	}
	return &Results{handle.NewQueryCursor(query), plan, request.Skip, plan.after}, nil
}

// ReadPage returns the next rows, which may be none before IsDone.
func (r *Results) ReadPage(ctx context.Context) ([]store.Row, error) {
	rows, err := r.QueryCursor.ReadPage(ctx)
	skippedCount := min(r.skipCount, len(rows))
	if rows, r.skipCount = rows[skippedCount:], r.skipCount-skippedCount; len(rows) > 0 {
		r.lastPosition = rows[len(rows)-1].Position
	}
	return rows, err
}

// GetBookmark returns the Request.Bookmark that continues after the rows so far, on any node with the same index.
func (r *Results) GetBookmark() string { return r.Plan.encodeBookmark(r.lastPosition) }
