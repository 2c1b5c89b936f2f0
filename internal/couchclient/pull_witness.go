package couchclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
)

var errFeedRolledBack = errors.New("the source lacks a revision that its feed has listed: the revision was purged, or the source was restored")

// A feedWitness detects a rollback of the source by the revisions that its feed listed last. Unlike a
// barrier it needs no write, and it sees a rollback that stays between two barriers.
type feedWitness struct {
	remote *remoteDatabase
	// omitsLeaves tells that the feed lists only the leaves that match a selector.
	omitsLeaves bool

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
	newest, err := w.remote.readChanges(ctx, request{method: http.MethodGet, path: "/_changes", query: url.Values{"descending": {"true"}, "style": {"all_docs"}}}, nil, 100)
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
	missing, err := w.findMissingRevisions(ctx, listed)
	if err == nil {
		err = w.removePrunedRevisions(ctx, listed, missing)
	}
	if err != nil || len(missing) == 0 {
		return err
	}
	w.changes, w.lostIDs = nil, make(map[string]bool)
	for id := range missing {
		w.lostIDs[id] = true
	}
	return errFeedRolledBack
}

// findMissingRevisions returns the revisions of listed that the source lacks, by document id.
func (w *feedWitness) findMissingRevisions(ctx context.Context, listed map[string][]string) (map[string][]string, error) {
	missing := make(map[string][]string)
	differences, err := w.remote.diffRevisions(ctx, listed)
	if !isDenial(err) {
		for id, difference := range differences {
			if len(difference.Missing) > 0 && !difference.isRefused {
				missing[id] = difference.Missing
			}
		}
		return missing, err
	}
	// A gateway may admit only the requests of a stock pull, which include _bulk_get.
	var references []revisionReference
	for id, revisions := range listed {
		for _, revision := range revisions {
			references = append(references, revisionReference{id, revision})
		}
	}
	return missing, w.remote.fetchRevisions(ctx, references, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		if data == nil && cause.Kind == "not_found" {
			missing[reference.ID] = append(missing[reference.ID], reference.Revision)
		}
		return checkOutage(cause)
	})
}

// removePrunedRevisions removes from missing each revision that was the only leaf of its document, and is older than the whole
// history of the source's winner. No earlier state has such a winner. Beside another leaf, it may be a branch that was lost.
func (w *feedWitness) removePrunedRevisions(ctx context.Context, listed, missing map[string][]string) error {
	var references []revisionReference
	for id := range missing {
		if len(listed[id]) == 1 && !w.omitsLeaves {
			references = append(references, revisionReference{ID: id})
		}
	}
	if len(references) == 0 {
		return nil
	}
	return w.remote.fetchRevisions(ctx, references, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		// Without a readable history, the revisions still count as missing.
		if leaf, err := document.Parse(data); err == nil && len(leaf.Path) > 0 {
			missing[reference.ID] = slices.DeleteFunc(missing[reference.ID], func(text string) bool {
				revision, err := revtree.ParseRevisionID(text)
				return err == nil && revision.Generation() < leaf.Path[len(leaf.Path)-1].Generation()
			})
			if len(missing[reference.ID]) == 0 {
				delete(missing, reference.ID)
			}
		}
		return checkOutage(cause)
	})
}
