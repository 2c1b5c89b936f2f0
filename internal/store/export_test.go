package store

import (
	"context"
	"errors"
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
