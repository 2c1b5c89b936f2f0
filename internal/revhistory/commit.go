package revhistory

import (
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/revtree"
)

// A Tree is the part of *revtree.State that this package reads.
type Tree interface {
	// Leaves returns the leaves in the order of revtree.CompareLeaves. A nil body counts as unknown.
	Leaves() []*revtree.Leaf
	// Path returns id and its retained ancestors, newest first.
	Path(id revtree.RevisionID) []revtree.RevisionID
}

// BuildRecords returns the records of a commit that changes the leaves previous, winner first, into next. provenance
// is that of the added leaves. Each record of a replaced leaf needs its body and that of an added leaf.
// tombstoneHash is HashUnmarkedTombstones of previous, and counts only if that has one live leaf.
func BuildRecords(previous []*revtree.Leaf, next Tree, provenance Provenance, tombstoneHash uint64) []Record {
	wasLeaf := make(map[revtree.RevisionID]bool, len(previous))
	replaced := make(map[revtree.RevisionID]*revtree.Leaf, len(previous))
	liveCount := 0
	for _, leaf := range previous {
		wasLeaf[leaf.ID], replaced[leaf.ID] = true, leaf
		if !leaf.Deleted {
			liveCount++
		}
	}
	leaves := next.Leaves()
	for _, leaf := range leaves {
		delete(replaced, leaf.ID)
	}
	getKnownPath := sync.OnceValue(func() []revtree.RevisionID {
		if len(previous) == 0 {
			return nil
		}
		return next.Path(previous[0].ID)
	})
	var records []Record
	addReplaced := func(record *Record, leaf *revtree.Leaf, snapshot []byte) {
		record.setReplaced(leaf, snapshot)
		if liveCount == 1 && !leaf.Deleted {
			record.TombstoneHash = tombstoneHash
		}
		delete(replaced, leaf.ID)
	}
	// A delta from a tombstone would repeat the whole body, so the winner is the source for a deleted branch.
	for _, leaf := range leaves {
		if wasLeaf[leaf.ID] {
			continue
		}
		record := Record{Path: next.Path(leaf.ID), Provenance: provenance}
		if index := slices.IndexFunc(record.Path, func(id revtree.RevisionID) bool { return wasLeaf[id] }); index >= 0 {
			record.Path = record.Path[:index+1]
			if ancestor := replaced[record.Path[index]]; ancestor != nil && ancestor.Body != nil && leaf.Body != nil && !leaf.Deleted {
				addReplaced(&record, ancestor, buildSnapshot(leaf))
			}
		} else if len(previous) == 0 {
			record.Path = record.Path[:min(2, len(record.Path))] // This node has the content of no ancestor.
		} else {
			record.Path = trimSharedPath(record.Path, getKnownPath())
		}
		records = append(records, record)
	}
	if len(replaced) == 0 || len(leaves) == 0 || leaves[0].Body == nil {
		return records
	}
	winnerSnapshot := buildSnapshot(leaves[0])
	for _, leaf := range previous {
		if replaced[leaf.ID] != nil && leaf.Body != nil {
			records = append(records, Record{Path: []revtree.RevisionID{leaves[0].ID}})
			addReplaced(&records[len(records)-1], leaf, winnerSnapshot)
		}
	}
	return records
}

// trimSharedPath returns path down to its newest id that knownPath has too.
func trimSharedPath(path, knownPath []revtree.RevisionID) []revtree.RevisionID {
	for index := 0; len(knownPath) > 0 && index < len(path); index++ {
		if offset := knownPath[0].Generation() - path[index].Generation(); offset < uint64(len(knownPath)) && knownPath[offset] == path[index] {
			return path[:index+1]
		}
	}
	return path
}
