package coppice_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice"
)

func getFirstError[T any](items func(yield func(T, error) bool)) error {
	for _, err := range items {
		return err
	}
	return nil
}

func TestCopiedDirectoryDeniesNoDocumentBeforeACatchUp(t *testing.T) {
	hubURL, stop := startHub()
	defer stop()
	original, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	db := must(coppice.Open(original, "orders", coppice.Options{}))
	reopenIn := func(directory string) {
		must(0, db.Close())
		db = must(coppice.Open(directory, "orders", coppice.Options{}))
	}
	defer func() { must(0, db.Close()) }()
	must(0, db.SetLink(coppice.Link{Upstreams: []string{hubURL}, Manual: true}))
	first := must(db.Put("old", "", Order{}))
	must(db.Sync(t.Context(), nil))
	must(0, db.Close())
	must(0, os.CopyFS(copied, os.DirFS(original)))
	db = must(coppice.Open(original, "orders", coppice.Options{}))
	expectError(t, "absent document after a restart", getError(db.Get("lost")), coppice.ErrNotFound)
	must(db.Put("lost", "", Order{}))
	must(db.Sync(t.Context(), nil))

	reopenIn(copied)
	created := must(db.Put("new", "", Order{}))
	reopenIn(copied)
	expectError(t, "own write that the copy lacks", getError(db.Get("lost")), coppice.ErrNotReady)
	expectError(t, "document of the copy", getError(db.Get("old")), nil)
	expectError(t, "listing of the copy", getFirstError(db.Documents("")), nil)

	// The hub proves that the copy is old, and the sync ends before any document arrives.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	expectError(t, "cancelled sync", getError(db.Sync(ctx, func(coppice.Progress) { cancel() })), context.Canceled)
	reopenIn(copied)
	expectError(t, "document of an old disk", getError(db.Get("old")), coppice.ErrNotReady)
	expectError(t, "edit of it", getError(db.Put("old", first, Order{Status: "done"})), coppice.ErrNotReady)
	expectError(t, "deletion of it", getError(db.Delete("old", first)), coppice.ErrNotReady)
	expectError(t, "listing", getFirstError(db.Documents("")), coppice.ErrNotReady)
	expectError(t, "conflicts", getFirstError(db.Conflicts("")), coppice.ErrNotReady)
	expectError(t, "changes", getFirstError(db.Changes(1)), coppice.ErrNotReady)
	expectError(t, "watch of later changes", getFirstError(db.Watch(t.Context(), 1)), nil)
	must(db.Put("new", created, Order{Status: "done"}))
	must(db.Put("newer", "", Order{}))
	must(db.Get("newer"))

	watched := make(chan error)
	go func() { watched <- getFirstError(db.Watch(t.Context(), 0)) }()
	must(db.Sync(t.Context(), nil))
	expectError(t, "watch from the start", <-watched, nil)
	reopenIn(copied)
	must(db.Get("lost"))
	expectError(t, "absent document after the catch-up", getError(db.Get("absent")), coppice.ErrNotFound)
}
