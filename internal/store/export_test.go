package store

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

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
