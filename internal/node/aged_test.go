package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const hotDocumentCount = 4

// editHotDocuments edits the winner of each hot document on m.
func (f *resumeFixture) editHotDocuments(m *member) {
	for index := range hotDocumentCount {
		f.writeDocument(m, fmt.Sprint("hot", index), 10, 0)
	}
}

// resolveConflicts adds count deleted branches of five edits to each hot document of the hub.
func (f *resumeFixture) resolveConflicts(count int) {
	for range count {
		var deletions []store.Edit
		for index := range hotDocumentCount {
			id := fmt.Sprint("hot", index)
			path := f.hub.listLeaves(id)[:1]
			for range 6 {
				path = append([]revtree.RevisionID{revtree.NewHashedRevisionID(path[0].Generation()+1, [16]byte(f.generateBytes(16)))}, path...)
			}
			deletions = append(deletions, store.Edit{ID: id, Path: path, Deleted: true})
		}
		f.editHotDocuments(f.hub)
		results, err := f.hub.getHandle().Write(deletions)
		require.NoError(f.t, err)
		for _, result := range results {
			require.NoError(f.t, result.Err)
		}
	}
}

func TestAgedDocumentsCostOnlyTheirNewTombstones(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		// A tombstone has five ancestors on its branch, and the fork.
		const oldCount, newCount, maxTombstoneBytes, maxDocumentBytes = 300, 80, 32 + 6*ancestorBytes, 5500
		f.editHotDocuments(f.hub)
		f.resolveConflicts(oldCount)
		f.requireCatchUpCost(4, hotDocumentCount*(oldCount*maxTombstoneBytes+maxDocumentBytes))
		f.resolveConflicts(newCount)
		f.editHotDocuments(f.tablet)
		f.requireCatchUpCost(5, hotDocumentCount*(newCount*maxTombstoneBytes+maxDocumentBytes))
		f.requireConverged()
	})
}

func TestAgedDocumentsArePushedAsDeltas(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.editHotDocuments(f.hub)
		f.resolveConflicts(100)
		f.tablet.sync()
		// A request would add a sketch of 1,161 bytes for each document.
		const maxDocumentBytes = 500
		for range 10 {
			f.resolveConflicts(2)
			f.requireCatchUpCost(2, hotDocumentCount*maxDocumentBytes)
		}
		f.resolveConflicts(2)
		f.editHotDocuments(f.tablet)
		f.requireCatchUpCost(2, 2*hotDocumentCount*maxDocumentBytes)
		f.requireConverged()
	})
}

func TestChangesOfReassignedDocumentsCostAHashEach(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const formerCount, movedCount, maxHashBytes, maxRemovalBytes = orderCount - 20, 10, 5, 100
		reassign := func(count int) {
			for index := range count {
				f.hub.edit(formatOrderID(index), "other")
			}
		}
		f.createOrders()
		f.tablet.sync()
		reassign(formerCount)
		f.tablet.sync()
		// The tablet still holds the last movedCount of these.
		reassign(formerCount + movedCount)
		f.requireCatchUpCost(4, 3000+formerCount*maxHashBytes+movedCount*maxRemovalBytes)
		if actual, expected := f.tablet.getDatabase().Info().DocumentCount, uint64(1+orderCount-formerCount-movedCount); actual != expected {
			f.t.Errorf("the tablet shows %d documents, expected %d", actual, expected)
		}
	})
}
