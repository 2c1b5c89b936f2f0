package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/require"
)

func TestExportWritesStubsForAttachmentsThatAConcurrentWriteRemoves(t *testing.T) {
	hub, tablet := newFixture(t), newFixture(t)
	hub.putAttachments("order", "crew", "first", "second")
	_, err := tablet.Merge(MergeBatch{FromUpstream: true, LeavesAttachments: true, Documents: []Incoming{
		{ID: "order", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "order"}, nil).Data},
	}})
	require.NoError(t, err)
	removeAttachments := sync.OnceFunc(func() { tablet.put("order", "no attachments", "crew") })
	tablet.db.SetAttachmentSource(func(context.Context, *Handle, AttachmentRequest) error {
		removeAttachments()
		return errors.New("the upstream is unreachable")
	})

	var export strings.Builder
	_, err = tablet.ExportLeaves("order", &export)
	require.NoError(t, err)
	requireEqual(t, "stub count", strings.Count(export.String(), `"stub":true`), 2)
}

func TestImportOfExportedLeavesReplacesAPrunedAncestor(t *testing.T) {
	hub, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0)
	hub.put("order", "first", "crew")
	copyDocument(t, hub.Handle, tablet.Handle, "order", true)
	for range 30 {
		tablet.put("order", "moved", "other")
	}
	var export strings.Builder
	_, err := tablet.ExportLeaves("order", &export)
	require.NoError(t, err)
	parsed, err := document.Parse([]byte(strings.Split(export.String(), "\n")[1]))
	require.NoError(t, err)
	edit := Edit{ID: "order", Path: parsed.Path, Body: parsed.Body, Channels: parsed.Channels, Routing: parsed.Routing}
	hub.apply(edit)
	requireEqual(t, "leaves", hub.getLeaves("order"), tablet.getLeaves("order"))
	require.NoError(t, hub.View("order", func(d *Document) error {
		requireEqual(t, "channels", d.State.CurrentChannels(), parsed.Channels)
		return nil
	}))
	_, err = writeEdit(newFixture(t).Database().WithAccess(Access{Name: "user", Read: parsed.Channels, Write: parsed.Channels}), edit)
	require.NoError(t, err)
}

func TestImportOfSeveralExportedLeavesReplacesAPrunedAncestor(t *testing.T) {
	for name, test := range map[string]struct {
		branchCount                   int
		isLive, isUploaded, isDeleted bool
	}{
		"resolved conflict":                  {branchCount: 1, isUploaded: true},
		"resolved on the tablet":             {branchCount: 1},
		"open conflict":                      {branchCount: 1, isLive: true, isUploaded: true},
		"conflict on the tablet":             {branchCount: 1, isLive: true},
		"wide":                               {branchCount: 20, isUploaded: true},
		"wide on the tablet":                 {branchCount: 20},
		"deleted":                            {branchCount: 1, isUploaded: true, isDeleted: true},
		"resolved and deleted on the tablet": {branchCount: 1, isDeleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			hub, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0)
			first := hub.put("a", "first", "crew")
			hub.put("a", "second", "crew")
			hub.put("a", "third", "crew")
			copyDocument(t, hub.Handle, tablet.Handle, "a", true)
			for index := range test.branchCount {
				path := []string{fmt.Sprint("2-b", index), first.String()}
				if tablet.addBranch("a", []string{"crew"}, path...); !test.isLive {
					tablet.apply(newStockEdit(t, nil, append([]string{fmt.Sprint("3-t", index)}, path...)...))
				}
			}
			if test.isUploaded {
				copyDocument(t, tablet.Handle, hub.Handle, "a", false)
			}
			for range 30 {
				tablet.put("a", "moved", "other")
			}
			if test.isDeleted {
				tablet.apply(Edit{ID: "a", Parent: tablet.getLeaves("a")[0], Deleted: true, Body: []byte("{}")})
			}
			var export strings.Builder
			_, err := tablet.ExportLeaves("a", &export)
			require.NoError(t, err)
			lines, ancestor := strings.Split(export.String(), "\n")[1:test.branchCount+2], hub.getLeaves("a")[0]
			if test.isUploaded {
				hub.importLines(t, lines[1:])
				requireEqual(t, "winner without the first line", hub.getLeaves("a")[0], ancestor)
			}
			for range 2 {
				hub.importLines(t, lines)
				requireEqual(t, "leaves", hub.getLeaves("a"), tablet.getLeaves("a"))
				hub.requireCurrentChannels("a", "other")
				hub.requireDeleteConflict("a", false)
			}
		})
	}
}

// importLeavesOf applies the ExportLeaves of the document "a" of source.
func (f *fixture) importLeavesOf(t *testing.T, source *fixture) {
	t.Helper()
	var export strings.Builder
	_, err := source.ExportLeaves("a", &export)
	require.NoError(t, err)
	f.importLines(t, strings.Split(export.String(), "\n")[1:len(source.getLeaves("a"))+1])
}

func (f *fixture) importLines(t *testing.T, lines []string) {
	t.Helper()
	for _, line := range lines {
		parsed, err := document.Parse([]byte(strings.TrimSuffix(line, ",")))
		require.NoError(t, err)
		f.apply(Edit{ID: parsed.ID, Path: parsed.Path, Body: parsed.Body, Deleted: parsed.Deleted, Channels: parsed.Channels, Routing: parsed.Routing})
	}
}

func TestImportOfADiscardedDeletionListsOnlyAConcurrentEdit(t *testing.T) {
	for _, test := range []struct{ isEdited, isPulled bool }{{false, false}, {true, false}, {true, true}} {
		hub, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0)
		hub.put("a", "first", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		for range 30 {
			tablet.put("a", "edited", "crew")
		}
		tablet.apply(Edit{ID: "a", Parent: tablet.getLeaves("a")[0], Deleted: true, Body: []byte("{}")})
		if test.isEdited {
			hub.put("a", "concurrent", "crew")
		}
		if test.isPulled {
			copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		}
		hub.importLeavesOf(t, tablet)
		hub.requireDeleteConflict("a", test.isEdited)
	}
}

func TestImportOfADiscardedResolutionClosesOnlyItsOwnDeleteConflict(t *testing.T) {
	for _, isDeletedAgain := range []bool{false, true} {
		hub, tablet := newFixture(t), newFixture(t)
		first := hub.put("a", "first", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		deletion := Edit{ID: "a", Parent: tablet.put("a", "edited", "crew"), Deleted: true, Body: []byte("{}")}
		hub.apply(Edit{ID: "a", Parent: first, Deleted: true, Body: []byte("{}")})
		copyDocument(t, tablet.Handle, hub.Handle, "a", false)
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		hub.requireDeleteConflict("a", true)
		tablet.apply(deletion)
		tablet.put("a", "recreated", "crew")
		if isDeletedAgain {
			deletion.Parent = hub.put("a", "later", "crew")
			hub.apply(deletion)
		}
		hub.importLeavesOf(t, tablet)
		hub.requireDeleteConflict("a", isDeletedAgain)
	}
}

func TestImportOfADiscardedOppositeResolutionIsNoDeleteConflict(t *testing.T) {
	hub, tablet := newFixture(t), newFixture(t)
	hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
	hub.addBranch("a", []string{"crew"}, "2-c", "1-a")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	leaves := hub.getLeaves("a")
	tablet.apply(Edit{ID: "a", Parent: leaves[0], Deleted: true, Body: []byte("{}")})
	hub.put("a", "resolved", "crew")
	hub.apply(Edit{ID: "a", Parent: leaves[1], Deleted: true, Body: []byte("{}")})
	hub.importLeavesOf(t, tablet)
	hub.requireDeleteConflict("a", false)
}

func TestImportReplacesAPrunedAncestorAfterTheServerPrunedAnotherExportedLeaf(t *testing.T) {
	hub, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0)
	hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
	hub.addBranch("a", []string{"crew"}, "2-c", "1-a")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	hubLeaf := hub.getLeaves("a")[1]
	for range 30 {
		tablet.put("a", "moved", "other")
		hubLeaf = hub.apply(Edit{ID: "a", Parent: hubLeaf, Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}})
	}
	hub.importLeavesOf(t, tablet)
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
}
