package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The cost of a hub's edit should not depend on the document's other leaves.
func BenchmarkEditBesideBranches(b *testing.B) {
	for _, branchCount := range []int{20, 2000} {
		for _, shape := range []string{"plain", "moved", "deleted"} {
			b.Run(fmt.Sprint(shape, "/", branchCount), func(b *testing.B) {
				hub := openFixture(b, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileServer})
				hub.addBranches("a", branchCount)
				channel := "crew"
				switch shape {
				case "moved":
					channel = "other"
				case "deleted":
					tombstone := newPathEdit(b, "a", "deletion", 1, 1)
					tombstone.Deleted, tombstone.IsDeletedAtSource = true, true
					hub.apply(tombstone)
				}
				parent := hub.put("a", "first", channel)
				for b.Loop() {
					parent = hub.apply(newEdit("a", parent, "next", channel))
				}
			})
		}
	}
}

// An edit of a document that is wide through its tombstones also rewrites its window.
func BenchmarkEditBesideTombstones(b *testing.B) {
	hub, text := openFixture(b, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileServer}), buildIncompressibleText(1, 2000)
	hub.addAgedDocument("a")
	for index := range 700 {
		tombstone := newPathEdit(b, "a", fmt.Sprint("conflict", index), 12, 10, "crew")
		tombstone.Deleted = true
		hub.apply(tombstone)
	}
	parent := hub.put("a", text, "crew")
	for b.Loop() {
		parent = hub.apply(newEdit("a", parent, fmt.Sprint(text, parent.Generation()), "crew"))
	}
}
