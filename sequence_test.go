package coppice_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/portmere/coppice"
)

func createDocuments(db *coppice.DB, prefix string, count int) {
	for index := range count {
		must(db.Put(fmt.Sprint(prefix, index), "", []byte("{}")))
	}
}

func listChangedIDs(db *coppice.DB, since uint64) (ids []string, lastSequence uint64) {
	for change, err := range db.Changes(since) {
		must(0, err)
		ids, lastSequence = append(ids, change.ID), change.Sequence
	}
	return ids, lastSequence
}

func TestSequenceSurvivesARestartButNotARestore(t *testing.T) {
	for _, isRunningAtBackup := range []bool{false, true} {
		directory, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		db := must(coppice.Open(directory, "orders", coppice.Options{}))
		reopen := func(whileClosed func() error) {
			must(0, db.Close())
			must(0, whileClosed())
			db = must(coppice.Open(directory, "orders", coppice.Options{}))
		}
		copyDirectory := func() error { return os.CopyFS(backup, os.DirFS(directory)) }
		createDocuments(db, "kept-", 1)
		_, keptSequence := listChangedIDs(db, 0)
		if isRunningAtBackup {
			must(0, copyDirectory())
		} else {
			reopen(copyDirectory)
		}
		createDocuments(db, "lost-", 2)
		ids, lostSequence := listChangedIDs(db, keptSequence)
		if expected := []string{"lost-0", "lost-1"}; !slices.Equal(ids, expected) || lostSequence <= keptSequence {
			t.Errorf("Changes(%d) = %v up to %d, expected %v and a higher sequence", keptSequence, ids, lostSequence, expected)
		}

		reopen(func() error { directory = backup; return nil })
		createDocuments(db, "new-", 3)
		expected := []string{"kept-0", "new-0", "new-1", "new-2"}
		if ids, _ := listChangedIDs(db, lostSequence); !slices.Equal(ids, expected) {
			t.Errorf("Changes(a lost sequence) = %v, expected %v", ids, expected)
		}
		for change, err := range db.Watch(t.Context(), lostSequence) {
			if err != nil || change.ID != expected[0] {
				t.Errorf("Watch(a lost sequence) starts with %+v, %v, expected %q", change, err, expected[0])
			}
			break
		}
		must(0, db.Close())
	}
}

func TestRestartedFeedBeginsWithALowerSequence(t *testing.T) {
	original, replacement := must(coppice.Open(t.TempDir(), "orders", coppice.Options{})), must(coppice.Open(t.TempDir(), "orders", coppice.Options{}))
	defer original.Close()
	defer replacement.Close()
	createDocuments(original, "lost-", 1)
	_, lostSequence := listChangedIDs(original, 0)
	must(replacement.Put("order", must(replacement.Put("order", "", []byte("{}"))), []byte("{}")))
	if ids, sequence := listChangedIDs(replacement, lostSequence); len(ids) != 1 || sequence >= lostSequence {
		t.Errorf("Changes(%d) = %v up to %d, expected one change with a lower sequence", lostSequence, ids, sequence)
	}
}
