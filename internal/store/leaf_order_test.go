package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/require"
)

// A stock device of the new crew writes the merged body on the former crew's winner, and deletes the other leaf.
func TestStockResolutionHasOneResultInAnyOrder(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		hub.addBranch("a", []string{"crew"}, "1-root")
		hub.addBranch("a", []string{"other"}, "2-moved", "1-root")
		hub.addBranch("a", []string{"crew"}, "3-stale", "2-stale", "1-root")
		edits := []Edit{newEdit("a", noParent, "merged", "other"), {ID: "a", Deleted: true, Path: parsePath(t, "3-deleted", "2-moved")}}
		edits[0].Path = parsePath(t, "4-merged", "3-stale")
		if isReversed {
			slices.Reverse(edits)
		}
		results, err := hub.Write(edits)
		require.NoError(t, err)
		for index, result := range results {
			requireEqual(t, "result", result, WriteResult{Revision: edits[index].Path[0]})
		}
		hub.requireCurrentChannels("a", "other")
		hub.requireDeleteConflict("a", false)
	}
}

func TestStockDeleteConflictIsFoundAcrossCommits(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		if !isNew {
			hub.addBranch("a", []string{"crew"}, "1-root")
		}
		edits := []Edit{newEdit("a", noParent, "edited", "crew")}
		edits[0].Path = parsePath(t, "2-edited", "1-root")
		for index := range maxBatchDocuments {
			edits = append(edits, Edit{ID: fmt.Sprint("other-", index)})
		}
		_, err := hub.Write(append(edits, Edit{ID: "a", Deleted: true, Path: parsePath(t, "2-deleted", "1-root")}))
		require.NoError(t, err)
		hub.requireDeleteConflict("a", true)
	}
}

func TestStockResolutionHasOneResultAcrossRequests(t *testing.T) {
	for name, test := range map[string]struct {
		hasStaleLeaf, isOfferedAlone bool
		channel                      string
		path                         []string
		hasDeleteConflict            bool
	}{
		"the winner extends a stale leaf":    {true, false, "other", []string{"4-merged", "3-stale"}, false},
		"the winner is a new branch":         {false, false, "other", []string{"3-merged", "2-stale", "1-root"}, false},
		"the edit has the former channel":    {true, false, "crew", []string{"4-edit", "3-stale"}, false},
		"the edit extends the deleted leaf":  {false, false, "other", []string{"3-edit", "2-moved", "1-root"}, true},
		"the edit came after the other push": {false, true, "other", []string{"3-edit", "2-stale", "1-root"}, true},
	} {
		for _, interruption := range []string{"none", "restart", "second server", "merge of the winner", "merge of the tombstone"} {
			isConcurrent := strings.HasPrefix(interruption, "merge")
			t.Run(name+"/"+interruption, func(t *testing.T) {
				hub, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
				copyState := func(source, target *fixture) {
					require.NoError(t, copyDocument(t, source.Handle, target.Handle, "a", true).Err)
				}
				push := func(server *fixture, edit Edit) {
					_, err := writeEdit(server.db.WithAccess(buildAccess("other")), edit)
					require.NoError(t, err)
				}
				hub.addBranch("a", []string{"crew"}, "1-root")
				hub.addBranch("a", []string{"other"}, "2-moved", "1-root")
				if test.hasStaleLeaf {
					hub.addBranch("a", []string{"crew"}, "3-stale", "2-stale", "1-root")
				}
				copyState(hub, second)
				tombstone, winner := newStockEdit(t, nil, "3-deleted", "2-moved"), newStockEdit(t, []string{test.channel}, test.path...)
				offered := []revtree.RevisionID{tombstone.Path[0], winner.Path[0]}
				if test.isOfferedAlone {
					offered = offered[:1]
				}
				_, err := hub.db.WithAccess(buildAccess("other")).DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: offered}})
				require.NoError(t, err)
				push(hub, tombstone)
				if !isConcurrent {
					copyState(hub, second)
				}
				if interruption == "restart" {
					hub.reopen()
				} else if interruption != "none" {
					hub, second = second, hub
				}
				if isConcurrent { // The replicator starts anew at a server that lacks both leaves.
					_, err := hub.db.WithAccess(buildAccess("other")).DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: offered}})
					require.NoError(t, err)
					push(hub, tombstone)
				}
				push(hub, winner)
				if interruption == "merge of the tombstone" {
					copyState(second, hub)
				}
				copyState(hub, second)
				copyState(second, hub)
				for _, server := range []*fixture{hub, second} {
					server.requireCurrentChannels("a", "other")
					require.NoError(t, server.View("a", func(d *Document) error {
						requireEqual(t, "conflicts", d.State.Conflicts(), routing.Conflicts{HasDeleteConflict: test.hasDeleteConflict, HasChannelConflict: test.channel != "other"})
						return nil
					}))
				}
			})
		}
	}
}

func TestOfferedWinnerClosesNoOtherConflict(t *testing.T) {
	for name, interveningEdits := range map[string][]Edit{
		"another edit":     {newStockEdit(t, []string{"crew"}, "2-edit", "1-root")},
		"another deletion": {newStockEdit(t, []string{"crew"}, "4-created", "3-deleted"), newStockEdit(t, nil, "5-deleted", "4-created")},
	} {
		t.Run(name, func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			hub.addBranch("a", []string{"crew"}, "1-root")
			hub.addBranch("a", []string{"crew"}, "2-loser", "1-root")
			tombstone, winner := newStockEdit(t, nil, "3-deleted", "2-loser"), newStockEdit(t, []string{"crew"}, "2-winner", "1-root")
			_, err := hub.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: []revtree.RevisionID{tombstone.Path[0], winner.Path[0]}}})
			require.NoError(t, err)
			hub.apply(tombstone)
			hub.reopen()
			for _, edit := range append(interveningEdits, winner) {
				hub.apply(edit)
			}
			hub.requireDeleteConflict("a", name == "another deletion")
			require.NoError(t, hub.View("a", func(d *Document) error {
				requireEqual(t, "IsConflicted", d.State.IsConflicted(), true)
				return nil
			}))
		})
	}
}
