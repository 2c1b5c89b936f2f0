package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestSmallChangesOfLargeDocumentsCommitInSeveralTransactions(t *testing.T) {
	const documentCount, expectedCommitCount = 12, 4
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	// Three such documents fill a transaction of the tablet.
	text := strings.Repeat("x", maxLoadedBatchCount*tablet.store.tuning.maxBatchBytes/3)
	var removals []Incoming
	var deletions []Edit
	for index := range 2 * documentCount {
		id := fmt.Sprint(index)
		revision := hub.apply(newEdit(id, noParent, text, "crew"))
		copyDocument(t, hub.Handle, tablet.Handle, id, true)
		if index < documentCount {
			deletions = append(deletions, Edit{ID: id, Parent: revision, Deleted: true, Body: []byte("{}")})
			continue
		}
		hub.apply(newEdit(id, revision, "moved", "archive"))
		removals = append(removals, Incoming{ID: id, Removal: readTransfer(t, hub.Handle, TransferRequest{ID: id}, []string{"crew"}).Removal})
		removals[len(removals)-1].Removal.IsComplete = true
	}
	requireCommits := func(subject string, change func()) {
		before := tablet.store.Statistics().CommitCount
		change()
		if count := tablet.store.Statistics().CommitCount - before; count < expectedCommitCount {
			t.Errorf("%s took %d commits, expected at least %d", subject, count, expectedCommitCount)
		}
	}
	requireCommits("the removals", func() {
		results, err := tablet.Merge(MergeBatch{Documents: removals, FromUpstream: true})
		for _, result := range results {
			err = errors.Join(err, result.Err)
		}
		require.NoError(t, err)
	})
	requireCommits("the deletions", func() {
		results, err := tablet.Write(deletions)
		for _, result := range results {
			err = errors.Join(err, result.Err)
		}
		require.NoError(t, err)
	})
	requireEqual(t, "live documents", tablet.db.Info().DocumentCount, 0)
	requireEqual(t, "leaves of the last removed document", tablet.getLeaves(fmt.Sprint(2*documentCount-1)), []revtree.RevisionID(nil))
}
