package couchclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
)

var errFeedRolledBack = errors.New("the source lacks a revision that its feed has listed: it was restored")

// A feedWitness detects a rollback of the source by the revisions that its feed listed last. Unlike a
// barrier it needs no write, and it sees a rollback that stays between two barriers.
type feedWitness struct {
	remote *remoteDatabase

	mutex   sync.Mutex
	changes []change
	// lostIDs holds the documents that an earlier session found to be missing. One that the feed lists again
	// was not rolled back: the source hides it from _revs_diff.
	lostIDs map[string]bool
}

// addChanges keeps the changes of the latest pages.
func (w *feedWitness) addChanges(changes []change) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.changes = append(slices.Clone(w.changes[max(0, len(w.changes)-pageLength):]), changes...)
}

// addNewestChanges adds changes that a filter may have hidden, but whose sequences a rollback would reissue.
func (w *feedWitness) addNewestChanges(ctx context.Context) error {
	newest, err := w.remote.readChanges(ctx, request{method: http.MethodGet, path: "/_changes", query: url.Values{"descending": {"true"}, "limit": {"100"}}}, nil)
	w.addChanges(newest.changes)
	return err
}

// verifyChanges fails if the source lacks one of the changes.
func (w *feedWitness) verifyChanges(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	listed := make(map[string][]string, len(w.changes))
	for _, entry := range w.changes {
		if !w.lostIDs[entry.id] {
			listed[entry.id] = entry.revisions
		}
	}
	if len(listed) == 0 {
		return nil
	}
	differences, err := w.remote.diffRevisions(ctx, listed)
	if isDenial(err) {
		return nil // A gateway may admit only the requests of a stock pull.
	}
	lostIDs := make(map[string]bool)
	for id, difference := range differences {
		if len(difference.Missing) > 0 && !difference.isRefused {
			lostIDs[id], err = true, errFeedRolledBack
		}
	}
	if len(lostIDs) > 0 {
		w.changes, w.lostIDs = nil, lostIDs
	}
	return err
}
