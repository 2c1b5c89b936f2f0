package couchclient_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestPullPassesAnAttachmentThatDoesNotFit(t *testing.T) {
	f, disk := newFixture(t, false), vfs.NewMem()
	local, err := store.Open(store.Options{Directory: "/data", FS: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Close()) })
	database, err := local.CreateDatabase(databaseName)
	require.NoError(t, err)
	f.local = database.WithAccess(store.FullAccess)
	f.target = f.local
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 21 << 20})
	for name, length := range map[string]int{"video": 4 << 20, "photo": 1000} {
		writeEdits(t, f.source, store.Edit{ID: name, Body: []byte(`{}`), Attachments: []revtree.Attachment{storeAttachment(t, f.source, name, make([]byte, length))}})
	}
	writeDocuments(t, f.source, "order/", 600)

	statistics := f.replicate()
	if statistics.DocumentsWritten != 601 || len(statistics.Failures) != 1 || !strings.Contains(statistics.Failures[0].Reason, `"video" of 4194304 bytes`) {
		t.Fatalf("statistics = %+v, expected 601 revisions written and a failure that names the video", statistics)
	}
	if count := f.takeRequestCount("/video/video"); count != 0 {
		t.Errorf("the video was requested %d times, expected 0", count)
	}

	writeDocuments(t, f.source, "before/", 1)
	f.startContinuous()
	require.WaitUntil(t, "a checkpoint of the continuous pull", func() bool { return f.takeRequestCount("PUT ") > 0 })
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 40 << 20})
	// The checkpoint after this change examines the free space; an idle session would take 30 s.
	writeDocuments(t, f.source, "after/", 1)
	require.WaitUntil(t, "convergence", f.isConverged)
}
