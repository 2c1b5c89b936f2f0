package couchclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// newBranchEdit returns a replicated revision of the order in channel. Each byte of hashes stands for a revision of its path, newest first.
func newBranchEdit(hashes, channel string) store.Edit {
	edit := newChannelEdit(revtree.RevisionID{}, channel)
	for index := range len(hashes) {
		edit.Path = append(edit.Path, revtree.NewHashedRevisionID(uint64(len(hashes)-index), [16]byte{hashes[index]}))
	}
	return edit
}

// requireOrderRouting checks the current channel of the order, that its history has both crews, and that it has no channel conflict.
func requireOrderRouting(t *testing.T, handle *store.Handle, channel string) {
	t.Helper()
	require.NoError(t, handle.View("order", func(d *store.Document) error {
		channels, history := d.State.CurrentChannels(), d.State.Routing().History
		if !slices.Equal(channels, []string{channel}) || !slices.Equal(history, []string{"crew", "other"}) || d.State.Conflicts().HasChannelConflict {
			t.Errorf("the order has the channels %q, the history %q and %+v, expected [%s], [crew other] and no channel conflict", channels, history, d.State.Conflicts(), channel)
		}
		return nil
	}))
}

// Bug 1635.
func TestCopiedConflictHasTheSameChannelsForEveryOrderOfItsLeaves(t *testing.T) {
	for _, test := range []struct {
		name, winnerChannel, loserChannel, expectedChannel string
		// hasAncestorBody makes the source tell that the common ancestor names crew.
		hasAncestorBody bool
	}{
		{"compacted ancestor", "crew", "other", "crew", false},
		{"winning reassignment", "other", "crew", "other", true},
		{"losing reassignment", "crew", "other", "other", true},
	} {
		for _, order := range []string{"one batch", "two batches", "winner first", "loser first"} {
			t.Run(test.name+"/"+order, func(t *testing.T) {
				f := newFixture(t, false)
				edits := []store.Edit{newBranchEdit("zcba", test.winnerChannel), newBranchEdit("feba", test.loserChannel)}
				ancestor := edits[0].Path[2]
				f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					return test.hasAncestorBody && answerWithCrewRevision(w, r, ancestor)
				})
				switch order {
				case "two batches":
					edits[0].Body = fmt.Appendf(nil, `{"channels":[%q],"padding":%q}`, test.winnerChannel, strings.Repeat("x", 4<<20))
				case "loser first":
					slices.Reverse(edits)
					fallthrough
				case "winner first":
					writeEdits(t, f.source, edits[0])
					f.replicate()
				}
				writeEdits(t, f.source, edits...)
				f.replicate()
				f.requireConverged()
				requireOrderRouting(t, f.target, test.expectedChannel)
			})
		}
	}
}

func TestCopiedLeafHoldsIfTheSourceHasResolvedTheConflictForIt(t *testing.T) {
	f := newFixture(t, false)
	writeEdits(t, f.source, newBranchEdit("cba", "crew"))
	f.replicate()
	writeEdits(t, f.source, newBranchEdit("ea", "other"), store.Edit{ID: "order", Path: newBranchEdit("dcba", "").Path, Deleted: true})
	f.replicate()
	requireOrderRouting(t, f.target, "other")
}

func TestCopiedLeafIsSetAsideWhileTheCommonAncestorIsUnreadable(t *testing.T) {
	f := newFixture(t, false)
	loser := newBranchEdit("ea", "other")
	writeEdits(t, f.source, newBranchEdit("cba", "crew"), loser)
	for _, isDown := range []bool{true, false} {
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if isDown && strings.HasSuffix(r.URL.Path, "/_bulk_get") && bytes.Contains(readRequestBody(r), []byte(loser.Path[1].String())) {
				w.WriteHeader(http.StatusInternalServerError)
				return true
			}
			return answerWithCrewRevision(w, r, loser.Path[1])
		})
		if failureCount := f.replicate().WriteFailures; (failureCount > 0) != isDown {
			t.Errorf("WriteFailures = %d with isDown = %v", failureCount, isDown)
		}
	}
	requireOrderRouting(t, f.target, "other")
}

// The source has compacted revision b, which has moved the order to other. The winner has moved it back, and the loser is an edit of b.
func TestCopiedWinnerHoldsAfterACompactedMoveAndItsReversal(t *testing.T) {
	knownbug.ExpectFailure(t, 1940, `the order has the channels ["other"]`)
	f := newFixture(t, false)
	writeEdits(t, f.source, newBranchEdit("a", "crew"))
	f.replicate()
	writeEdits(t, f.source, newBranchEdit("dcba", "crew"), newBranchEdit("eba", "other"))
	f.replicate()
	requireCrewChannel(t, f.target)
}

// A copy into a sharded fleet ends with such a push.
func TestPushedReassignmentHoldsBesideAFormerCrewsLosingEdit(t *testing.T) {
	knownbug.ExpectFailure(t, 1941, `the order has the channels ["former"]`)
	f := newFixture(t, true)
	writeEdits(t, f.source, newBranchEdit("cba", "crew"))
	f.replicate()
	writeEdits(t, f.source, newBranchEdit("da", "former"))
	f.replicate()
	requireCrewChannel(t, f.target)
}
