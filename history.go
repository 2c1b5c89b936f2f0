package coppice

import (
	"context"
	"iter"
	"net/url"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
)

// A Diff compares each losing live leaf of a document with the winner.
// It and the following types have the members that docs/history.md lists. Unknown metadata is zero, and an absent value is nil.
type Diff = edit.Diff

// A DiffRow describes one losing leaf: its Revision, its State and its Changes.
type DiffRow = edit.DiffRow

// A DiffChange is the value at Path, which at least one side has changed since the common ancestor: Base, Winner, Loser and Conflict.
type DiffChange = edit.DiffChange

// A DiffSide is the latest change of a Value on one side: its Revision, Author, UploadedBy and Time.
type DiffSide = edit.DiffSide

// A HistoryRow describes the change from Parent to Revision: Author, UploadedBy, Time, ReceivedAt, Automatic and Changes.
type HistoryRow = edit.HistoryRow

// A HistoryChange is one changed value: Path, From and To.
type HistoryChange = edit.HistoryChange

// GetDiff tells who changed what on each side of the conflicts of id. It asks an upstream, and so describes
// the leaves that have been uploaded. It fails with [ErrOffline], [ErrNoLink] or [ErrNotFound].
func (db *DB) GetDiff(ctx context.Context, id string) (diff Diff, err error) {
	err = db.askUpstream(ctx, "_diff", id, nil, &diff)
	return diff, err
}

// ListHistory iterates over the recorded revisions of id, newest first. It asks an upstream, as [DB.GetDiff] does.
func (db *DB) ListHistory(ctx context.Context, id string) iter.Seq2[HistoryRow, error] {
	return func(yield func(HistoryRow, error) bool) {
		var query url.Values
		iteratePages(yield, func() ([]HistoryRow, bool, error) {
			var page edit.HistoryPage
			err := db.askUpstream(ctx, "_history", id, query, &page)
			query = url.Values{"after": {page.Next}}
			return page.Rows, page.Next == "", err
		})
	}
}

func (db *DB) askUpstream(ctx context.Context, endpoint, id string, query url.Values, reply any) error {
	err := document.ValidateID(id)
	if err == nil {
		err = auth.ClassifyRejection(db.node.AskUpstream(ctx, db.name, endpoint, id, query, reply))
	}
	return wrapDocumentError("request "+endpoint+" of", id, err)
}
