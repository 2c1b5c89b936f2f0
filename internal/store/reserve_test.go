package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

// openFilledServer returns a store with 6 MB of incompressible documents, of which over 1 MiB is only in its log.
func openFilledServer(t *testing.T, profile Profile) (*fixture, *disktest.FS) {
	disk := disktest.NewFS(vfs.NewCrashableMem(), 128<<20)
	f, random := openFixture(t, Options{FS: disk, Directory: fixtureDirectory, Profile: profile}), rand.NewChaCha8([32]byte{})
	for index := range 20 {
		text := make([]byte, 150_000)
		_, _ = random.Read(text) // never fails
		f.put(fmt.Sprint(index), fmt.Sprintf("%x", text))
	}
	time.Sleep(time.Second)
	return f, disk
}

func (f *fixture) requireDeletions(count int) {
	f.t.Helper()
	_, err := writeEdit(f.Handle, newEdit("new", revtree.RevisionID{}, ""))
	require.ErrorIs(f.t, err, ErrDiskFull)
	for index := range count {
		id := fmt.Sprint(index)
		f.apply(Edit{ID: id, Parent: f.getLeaves(id)[0], Deleted: true})
	}
}

func TestSmallCommitsDoNotZeroFillANearlyFullDisk(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, disk := openFilledServer(t, ProfileServer)
		disk.Fill(800 << 10)
		f.requireDeletions(20)
		requireEqual(t, "at least 700 KiB are free", disk.AvailableBytes() >= 700<<10, true)
		requireEqual(t, "ReopenCount", f.store.Statistics().ReopenCount, 0)
	})
}

func TestServerRestartsWritableWithLessSpaceThanItsLog(t *testing.T) {
	for _, profile := range []Profile{ProfileServer, ProfileDepot} {
		bubbletest.Run(t, func(t *testing.T) {
			f, disk := openFilledServer(t, profile)
			disk.Fill(100 << 10)
			f.reopen()
			f.requireDeletions(1)
		})
	}
}
