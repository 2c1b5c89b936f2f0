package store

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) getBlobPath(attachment revtree.Attachment) string {
	return f.store.joinPath(blobDirectoryName, f.db.space.String(), fmt.Sprintf("%x", attachment.SHA256[:1]), fmt.Sprintf("%x", attachment.SHA256))
}

func TestFailedBackupReportsEveryDamagedAttachment(t *testing.T) {
	f := newFixture(t)
	photos := map[string]revtree.Attachment{}
	for _, id := range []string{"intact", "modified", "removed", "repairable"} {
		photos[id] = f.putBlob("photo", strings.Repeat(id, 1000))
		f.apply(Edit{ID: id, Attachments: []revtree.Attachment{photos[id]}})
	}
	modifyFile(t, f.options.FS, f.getBlobPath(photos["modified"]), 0.5)
	modifyFile(t, f.options.FS, f.getBlobPath(photos["repairable"]), 1)
	require.NoError(t, f.options.FS.Remove(f.getBlobPath(photos["removed"])))
	if err := f.store.Backup(t.Context(), io.Discard); err == nil || f.store.Damage() == nil {
		t.Fatalf("Backup() = %v with the alarm %v, expected an error and an alarm", err, f.store.Damage())
	}
	f.reopen()
	lost, _ := f.WatchSoughtAttachments()
	requireEqual(t, "documents with lost attachments", lost, []SoughtAttachment{{"modified", photos["modified"].SHA256, 8000}, {"removed", photos["removed"].SHA256, 7000}})
	unreadable, _ := f.db.WithAccess(Access{Name: "tablet", Read: []string{"other"}}).WatchSoughtAttachments()
	requireEqual(t, "count for a client that cannot read them", len(unreadable), 0)
	for _, sought := range lost {
		f.putBlob("photo", strings.Repeat(sought.ID, 1000))
	}
	require.NoError(t, f.store.Backup(t.Context(), io.Discard))
	lost, _ = f.WatchSoughtAttachments()
	requireEqual(t, "count after the repair", len(lost), 0)
}

func TestUnreadableFileRaisesNoAlarm(t *testing.T) {
	sample := readCompressedSample(t)
	deniedNames := []string{blobDirectoryName, codebookDirectoryName, catalogFileName, "MANIFEST", "OPTIONS", "marker", "watermark", ".log", ".sst"}
	for _, deniedName := range deniedNames {
		bubbletest.Run(t, func(t *testing.T) {
			var isDenied atomic.Bool
			f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				opensFile := slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpStat}, operation.Kind)
				if isDenied.Load() && opensFile && strings.Contains(strings.ToLower(operation.Path), strings.ToLower(deniedName)) {
					return syscall.EACCES
				}
				return nil
			}))})
			f.storeCodebook(sample)
			f.storeCompressedDocument(sample)
			f.apply(Edit{ID: "a", Attachments: []revtree.Attachment{f.putBlob("photo", "pixels")}})
			f.reopen()
			require.NoError(t, f.store.Close())

			isDenied.Store(true)
			if s, err := Open(f.options); err == nil {
				synctest.Wait()
				_ = s.scrubDatabases() // It fails for some names.
				_ = s.Close()
			}
			isDenied.Store(false)
			f.open()
			if damage := f.store.Damage(); damage != nil {
				t.Errorf("alarm after EACCES for %q: %v, expected none", deniedName, damage)
			}
		})
	}
}
