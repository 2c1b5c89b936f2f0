package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestCodebookFileIsDurableForEachConcurrentCaller(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		require.NoError(t, disk.MkdirAll("/data", kv.DirectoryMode))
		require.NoError(t, integrity.SyncDirectory(disk, "/"))
		slowDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				time.Sleep(time.Second)
			}
			return nil
		}))
		s := &Store{options: Options{Directory: "/data", FS: slowDisk}}
		encodings := [][]byte{[]byte(rand.Text()), []byte(rand.Text())}
		var group errgroup.Group
		for index := range 4 {
			time.Sleep(time.Millisecond)
			group.Go(func() error {
				expected := encodings[index%2]
				if err := s.ensureCodebookFile(1, expected); err != nil {
					return err
				}
				crashed := &Store{options: Options{Directory: "/data", FS: disk.CrashClone(vfs.CrashCloneCfg{})}}
				if actual, _ := crashed.readCodebookFile(codebookKey{1, codebook.ComputeID(expected)}); !bytes.Equal(actual, expected) {
					return fmt.Errorf("call %d: the file has %q after a power loss, expected %q", index, actual, expected)
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestCodebookFileIsDurableAfterFailedAttempt(t *testing.T) {
	for firstFailedIndex := range 8 {
		disk := vfs.NewCrashableMem()
		require.NoError(t, disk.MkdirAll("/data", kv.DirectoryMode))
		require.NoError(t, integrity.SyncDirectory(disk, "/"))
		writeCount := 0
		failingDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				writeCount++
				if writeCount > firstFailedIndex {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))
		newStoreOn := func(fs vfs.FS) *Store { return &Store{options: Options{Directory: "/data", FS: fs}} }
		expected := []byte("codebook")
		require.ErrorIs(t, newStoreOn(failingDisk).ensureCodebookFile(1, expected), errorfs.ErrInjected)
		require.NoError(t, newStoreOn(disk).ensureCodebookFile(1, expected))
		actual, _ := newStoreOn(disk.CrashClone(vfs.CrashCloneCfg{})).readCodebookFile(codebookKey{1, codebook.ComputeID(expected)})
		requireEqual(t, "file after a power loss", actual, expected)
	}
}

// A failed fsync leaves an intact file that has no key and is not durable.
func TestCompactionSyncsACodebookFileBeforeItRestoresTheKey(t *testing.T) {
	f, sample := newFixture(t), readCompressedSample(t)
	f.storeCompressedDocument(sample)
	fs, encoding := f.options.FS, sample.codebook
	require.NoError(t, fs.MkdirAll(f.store.getCodebookDirectory(f.db.space), kv.DirectoryMode))
	file, err := fs.Create(f.store.getCodebookPath(codebookKey{f.db.space, codebook.ComputeID(encoding)}), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(encoding)
	require.NoError(t, errors.Join(err, file.Close(), f.db.Compact(t.Context())))
	f.crash(vfs.CrashCloneCfg{})
	f.checkInvariants()
}
