package blob

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/require"
)

// fakeLedger accepts everything, unless it has a spaceError.
type fakeLedger struct {
	spaceError        error
	notificationCount atomic.Int64
}

func (l *fakeLedger) CheckSpace(int64) error           { return l.spaceError }
func (l *fakeLedger) RecordBlob([32]byte, int64) error { return nil }
func (l *fakeLedger) NotifyUnpinned()                  { l.notificationCount.Add(1) }

func openStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	store, err := Open(fs, "/blobs/1", new(fakeLedger))
	require.NoError(t, err)
	return store
}

func generateContent(seed byte, length int) ([]byte, [32]byte) {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content, sha256.Sum256(content)
}

func putContent(t *testing.T, store *Store, content []byte) (release func()) {
	t.Helper()
	_, release, err := store.Put(bytes.NewReader(content))
	require.NoError(t, err)
	return release
}

func readContent(store *Store, sha [32]byte) ([]byte, error) {
	reader, err := store.Open(sha)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	return io.ReadAll(reader)
}

func requireContent(t *testing.T, store *Store, expected []byte) {
	t.Helper()
	actual, err := readContent(store, sha256.Sum256(expected))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d bytes stored", len(actual), err, len(expected))
	}
}

// uploadContent resumes an upload and completes it in small writes.
func uploadContent(store *Store, content []byte) error {
	upload, err := store.ResumePartial(Partial{SHA256: sha256.Sum256(content), Length: int64(len(content))})
	if err != nil {
		return err
	}
	defer func() { _ = upload.Close() }()
	if _, err := io.Copy(upload, iotest.HalfReader(bytes.NewReader(content[upload.Offset():]))); err != nil {
		return err
	}
	_, err = upload.Commit()
	return err
}

func TestPutRoundTripsAtChunkBoundaries(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir()+"/blobs/1", new(fakeLedger))
	require.NoError(t, err)
	for _, length := range []int{0, 1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 2*chunkBytes + 17} {
		content, sha := generateContent(1, length)
		info, _, err := store.Put(bytes.NewReader(content))
		require.NoError(t, err)
		if expected := (Info{sha, md5.Sum(content), int64(length)}); info != expected {
			t.Fatalf("Put() = %v, expected %v", info, expected)
		}
		reader, err := store.Open(sha)
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(reader, content))
		require.NoError(t, reader.Close())
		require.NoError(t, uploadContent(store, content))
		_, err = store.Verify(sha)
		require.NoError(t, err)
	}
	_, err = store.Open([32]byte{1})
	require.ErrorIs(t, err, ErrNotFound)
}

func TestCorruptBytesAreNeverReturnedAndPutRepairs(t *testing.T) {
	content, sha := generateContent(2, 2*chunkBytes+100)
	trailerOffset := int(computeTrailerOffset(int64(len(content))))
	for _, offset := range []int{0, chunkBytes, storedChunkBytes + 5, trailerOffset - 1, trailerOffset + 7, trailerOffset + 20} {
		fs := vfs.NewMem()
		store := openStore(t, fs)
		putContent(t, store, content)
		stored, err := fs.UnsafeGetFileDataBuffer(store.getBlobPath(sha))
		require.NoError(t, err)
		stored[offset] ^= 3 // one bit would be corrected

		_, err = store.Verify(sha)
		require.ErrorIs(t, err, ErrCorruption)
		if isInContent := offset%storedChunkBytes < chunkBytes && offset < trailerOffset-checksumBytes; !isInContent {
			requireContent(t, store, content)
			continue
		}
		for range 2 { // before and after the quarantine
			prefix, err := readContent(store, sha)
			require.ErrorIs(t, err, ErrCorruption)
			if !bytes.HasPrefix(content, prefix) {
				t.Fatalf("offset %d: a read returned damaged bytes", offset)
			}
		}
		if _, _, ok := store.Pin(sha); ok {
			t.Fatalf("offset %d: Pin() reports a quarantined blob as present", offset)
		}
		putContent(t, store, content)
		requireContent(t, store, content)
	}
}

func TestUploadResumesAtExactOffsetAfterPowerLoss(t *testing.T) {
	content, sha := generateContent(3, 3*chunkBytes+9)
	fs := vfs.NewCrashableMem()
	for offset := 0; offset < len(content); offset += 30_000 {
		store := openStore(t, fs)
		upload, err := store.ResumePartial(Partial{SHA256: sha, Length: int64(len(content))})
		require.NoError(t, err)
		if upload.Offset() != int64(offset) {
			t.Fatalf("Offset() = %d, expected %d", upload.Offset(), offset)
		}
		_, err = store.ResumePartial(Partial{SHA256: sha, Length: int64(len(content))})
		require.ErrorIs(t, err, ErrBusy)
		_, err = upload.Write(content[offset:min(len(content), offset+30_000)])
		require.NoError(t, err)
		require.NoError(t, upload.Close())
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
	store := openStore(t, fs)
	require.NoError(t, uploadContent(store, content))
	requireContent(t, store, content)
}

func TestUploadInShortStepsAdvancesAfterATornWrite(t *testing.T) {
	const stepBytes = 20_000
	content, sha := generateContent(8, 3*chunkBytes+9)
	partial := Partial{SHA256: sha, Length: int64(len(content))}
	for _, tornBytes := range []int{50_000, storedChunkBytes, 2*storedChunkBytes + 50_000} {
		store := openStore(t, vfs.NewMem())
		file, err := store.openIncoming(partial.getName(), nil, func(path string) (vfs.File, error) { return store.fs.Create(path, writeCategory) })
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, tornBytes), 0)
		require.NoError(t, errors.Join(err, file.Close()))
		file.release(true)
		for offset := 0; offset < len(content); offset += stepBytes {
			upload, err := store.ResumePartial(partial)
			require.NoError(t, err)
			if upload.Offset() != int64(offset) {
				t.Fatalf("after %d torn bytes, Offset() = %d, expected %d", tornBytes, upload.Offset(), offset)
			}
			_, err = upload.Write(content[offset:min(len(content), offset+stepBytes)])
			require.NoError(t, errors.Join(err, upload.Close()))
		}
		require.NoError(t, uploadContent(store, content))
		requireContent(t, store, content)
	}
}

func TestUploadRefusesWrongContent(t *testing.T) {
	content, sha := generateContent(4, 1000)
	store := openStore(t, vfs.NewMem())
	_, err := store.ResumePartial(Partial{SHA256: sha, Length: MaxLength + 1})
	require.ErrorIs(t, err, ErrTooLarge)
	upload, err := store.ResumePartial(Partial{SHA256: sha, Length: 1000})
	require.NoError(t, err)
	_, err = upload.Write(make([]byte, 1001))
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = upload.Write(make([]byte, 1000))
	require.NoError(t, err)
	_, err = upload.Commit()
	require.ErrorIs(t, err, ErrDigestMismatch)
	_, err = store.Open(sha)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, uploadContent(store, content))
	requireContent(t, store, content)
}

var writeMethods = map[string]func(*Store, []byte) error{
	"Upload": uploadContent,
	"Put": func(store *Store, content []byte) error {
		_, _, err := store.Put(bytes.NewReader(content))
		return err
	},
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	content, sha := generateContent(5, 2*chunkBytes+500)
	for name, write := range writeMethods {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			random := rand.New(rand.NewPCG(1, 2))
			var clones []*vfs.MemFS
			recordClones := errorfs.InjectorFunc(func(errorfs.Op) error {
				for _, percent := range []int{0, 50, 90, 100} {
					clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
				return nil
			})
			require.NoError(t, write(openStore(t, errorfs.Wrap(fs, recordClones)), content))
			requireContent(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})), content)
			for _, clone := range clones {
				store := openStore(t, clone)
				if _, _, ok := store.Pin(sha); !ok {
					require.NoError(t, write(store, content))
				}
				requireContent(t, openStore(t, clone.CrashClone(vfs.CrashCloneCfg{})), content)
			}
		})
	}
}

func TestFullDiskAtEveryOperation(t *testing.T) {
	content, sha := generateContent(6, chunkBytes+500)
	for name, write := range writeMethods {
		t.Run(name, func(t *testing.T) {
			for failingIndex := 0; ; failingIndex++ {
				fs, operationCount := vfs.NewCrashableMem(), 0
				store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
					operationCount++
					if operationCount-1 == failingIndex {
						return syscall.ENOSPC
					}
					return nil
				})))
				if err := write(store, content); err != nil {
					require.ErrorIs(t, err, syscall.ENOSPC)
					if _, _, ok := store.Pin(sha); !ok {
						require.NoError(t, write(store, content))
					}
				}
				requireContent(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})), content)
				if operationCount <= failingIndex {
					return
				}
			}
		})
	}
}

func TestRemoveSkipsPinnedBlobAndReportsItsRelease(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	content, sha := generateContent(1, 100)
	release := putContent(t, store, content)
	_, err := store.Remove(sha, func() (bool, error) { return true, nil })
	require.ErrorIs(t, err, ErrPinned)
	release()
	if count := store.ledger.(*fakeLedger).notificationCount.Load(); count != 1 {
		t.Errorf("NotifyUnpinned was called %d times, expected 1", count)
	}
	_, err = store.Remove(sha, func() (bool, error) { return true, io.ErrUnexpectedEOF })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	for _, isGarbage := range []bool{false, true} {
		requireContent(t, store, content)
		if isRemoved, err := store.Remove(sha, func() (bool, error) { return isGarbage, nil }); err != nil || isRemoved != isGarbage {
			t.Fatalf("Remove() = %t, %v, expected %t", isRemoved, err, isGarbage)
		}
	}
	require.NoError(t, store.SyncRemovals())
	_, err = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).Open(sha)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestRemoveUnderConcurrentWrites(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	var mutex sync.Mutex
	references := map[byte][32]byte{} // by writer
	ctx, cancel := context.WithCancel(t.Context())
	var collector, writers sync.WaitGroup
	collector.Go(func() {
		for ctx.Err() == nil {
			err := store.List(func(sha [32]byte, _ int64) error {
				_, err := store.Remove(sha, func() (bool, error) {
					mutex.Lock()
					defer mutex.Unlock()
					return !slices.Contains(slices.Collect(maps.Values(references)), sha), nil
				})
				if errors.Is(err, ErrPinned) {
					return nil
				}
				return err
			})
			if err != nil {
				t.Error(err)
			}
		}
	})
	for writer := range byte(4) {
		writers.Go(func() {
			for round := range 2000 {
				content, sha := generateContent(byte(round%11)+writer, 50)
				_, release, ok := store.Pin(sha)
				var err error
				if !ok {
					if _, release, err = store.Put(bytes.NewReader(content)); err != nil {
						t.Error(err)
						return
					}
				}
				mutex.Lock()
				references[writer] = sha
				mutex.Unlock()
				release()
				if _, err := store.Verify(sha); err != nil {
					t.Errorf("referenced blob: %v", err)
					return
				}
			}
		})
	}
	writers.Wait()
	cancel()
	collector.Wait()
}

// appendToPartial writes content to the file of partial, and returns the offset at which it resumed.
func appendToPartial(t *testing.T, store *Store, partial Partial, content []byte) int64 {
	t.Helper()
	upload, err := store.ResumePartial(partial)
	require.NoError(t, err)
	offset := upload.Offset()
	_, err = upload.Write(content)
	require.NoError(t, errors.Join(err, upload.Close()))
	return offset
}

func TestPartialFilesAreSeparateForEachOwner(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	retained, discarded, abandoned := Partial{Owner: "a", Length: 1000}, Partial{Owner: "b", Length: 1000}, Partial{Owner: "c", Length: 1000}
	for _, partial := range []Partial{retained, discarded, abandoned} {
		if offset := appendToPartial(t, store, partial, make([]byte, 10)); offset != 0 {
			t.Errorf("owner %s resumed at offset %d, expected 0", partial.Owner, offset)
		}
	}
	store = openStore(t, fs)
	require.NoError(t, store.RetainPartials([]Partial{retained, discarded}))
	require.NoError(t, store.DiscardPartial(discarded))
	if actual := store.IncomingBytes(); actual != 10+checksumBytes {
		t.Errorf("IncomingBytes() = %d, expected %d", actual, 10+checksumBytes)
	}
	for partial, expected := range map[Partial]int64{retained: 10, discarded: 0, abandoned: 0} {
		if offset := appendToPartial(t, store, partial, nil); offset != expected {
			t.Errorf("owner %s resumed at offset %d, expected %d", partial.Owner, offset, expected)
		}
	}
}

func TestUploadResumesAtExactOffsetWithoutClose(t *testing.T) {
	content, sha := generateContent(7, 2*chunkBytes+9)
	fs := vfs.NewMem()
	for offset := 0; offset < len(content); offset += 7000 {
		upload, err := openStore(t, fs).ResumePartial(Partial{SHA256: sha, Length: int64(len(content))})
		require.NoError(t, err)
		if upload.Offset() != int64(offset) {
			t.Fatalf("Offset() = %d, expected %d", upload.Offset(), offset)
		}
		_, err = upload.Write(content[offset:min(len(content), offset+7000)])
		require.NoError(t, err)
	}
	require.NoError(t, uploadContent(openStore(t, fs), content))
}

func TestWriteWithoutSpaceLeavesNoFile(t *testing.T) {
	methods := maps.Clone(writeMethods)
	methods["Spool"] = func(store *Store, content []byte) error {
		return store.Spool(bytes.NewReader(content), func(io.Reader) error { return nil })
	}
	for name, write := range methods {
		store, err := Open(vfs.NewMem(), "/blobs/1", &fakeLedger{spaceError: syscall.ENOSPC})
		require.NoError(t, err)
		require.ErrorIs(t, write(store, []byte("photo")), syscall.ENOSPC)
		if names, err := store.listDirectory("/blobs/1/" + incomingDirectory); err != nil || len(names) > 0 {
			t.Errorf("%s left the files %q with error %v, expected none", name, names, err)
		}
	}
}
