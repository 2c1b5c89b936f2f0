package store

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestAcknowledgementCoversNoLaterLoss(t *testing.T) {
	for _, laterID := range []string{"b", "a"} {
		t.Run(fmt.Sprint("laterID=", laterID), func(t *testing.T) {
			f := newFixture(t)
			f.isDamaged = true
			removeBlob := func(sha [32]byte) {
				for _, path := range readDiskImage(t, f.options.FS).listPaths(blobDirectoryName) {
					if strings.Contains(path, fmt.Sprintf("%x", sha[4:])) {
						require.NoError(t, f.options.FS.Remove(f.store.joinPath(path)))
						return
					}
				}
				t.Fatalf("no file has the digest %x", sha)
			}
			photos := f.putAttachments("a", "crew", "first", "second")
			later := map[string][32]byte{"a": photos[1].SHA256, "b": f.replaceAttachment("b", "third").SHA256}[laterID]
			for _, sha := range [][32]byte{photos[0].SHA256, later} {
				removeBlob(sha)
				requireEqual(t, "the backup fails", f.store.Backup(t.Context(), io.Discard) != nil, true)
				requireEqual(t, "the alarm is raised", f.store.Damage() != nil, true)
				require.NoError(t, f.store.AcknowledgeDamage())
				require.NoError(t, f.store.Backup(t.Context(), io.Discard))
			}
		})
	}
}
