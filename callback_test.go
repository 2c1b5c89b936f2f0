package coppice_test

import (
	"context"
	"sync"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/test/require"
)

func TestProgressCallbackMayCallAnyMethod(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	for name, call := range map[string]func(*coppice.DB) error{
		"SetLink":    func(db *coppice.DB) error { return db.SetLink(coppice.Link{Upstreams: []string{serverURL}}) },
		"RemoveLink": (*coppice.DB).RemoveLink,
		"Close":      (*coppice.DB).Close,
		"SetOnline":  func(db *coppice.DB) error { db.SetOnline(false); return nil },
		"Sync":       func(db *coppice.DB) error { return getError(db.Sync(context.Background(), nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			db := must(coppice.Open(t.TempDir(), "orders", coppice.Options{}))
			require.NoError(t, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}))
			must(db.Put(name, "", Order{}))
			callErrors, done := make(chan error, 1), make(chan struct{})
			callOnce := sync.OnceFunc(func() { callErrors <- call(db) })
			go func() {
				defer close(done)
				_, _ = db.Sync(t.Context(), func(coppice.Progress) { callOnce() }) // The call may end the sync.
			}()
			require.WaitUntil(t, "Sync returns", func() bool { return notify.IsClosed(done) })
			if len(callErrors) == 0 {
				t.Fatal("Sync returned without reporting progress")
			}
			require.NoError(t, <-callErrors)
			require.NoError(t, db.Close())
		})
	}
}

func TestSyncReportsItsFinalProgress(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	db := openLinkedDB(t, serverURL)
	must(db.Put("order", "", Order{}))
	var last coppice.Progress
	must(db.Sync(t.Context(), func(progress coppice.Progress) { last = progress }))
	if last.Percent != 100 || last.Uploaded != 1 {
		t.Errorf("last progress = %+v, expected 100 percent and 1 uploaded document", last)
	}
}
