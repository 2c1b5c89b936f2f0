// Package blob stores attachment content in files named by SHA-256.
//
// A blob is durable, with every directory above it, before Put, Commit or Pin
// reports it. The caller holds the returned pin until the document that
// references the blob has been written. The package knows nothing of references
// or of free space: a Ledger tracks both, and decides what to remove.
//
// With a Bucket, the bytes of a new file go to an object, and a small reference file takes its
// place. So only reading and storing content need the network, and no lock is held across it.
package blob

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// MaxLength is the size limit of one blob, in bytes.
const MaxLength = 1 << 30

var (
	// ErrNotFound reports that the store has no blob with the given digest.
	ErrNotFound = errors.New("blob not found")
	// ErrCorruption reports a damaged blob file.
	ErrCorruption = errors.New("blob is corrupt")
	// ErrBusy reports that another Upload of the same blob is open.
	ErrBusy = errors.New("blob is already being uploaded")
	// ErrInterrupted reports that another Upload continues the file of this one.
	ErrInterrupted = errors.New("another upload has taken over the blob")
	// ErrPinned reports that Remove found the blob in use.
	ErrPinned = errors.New("blob is pinned")
	// ErrTooLarge reports content beyond MaxLength or beyond an Upload's declared length.
	ErrTooLarge = errors.New("blob is too large")
	// ErrDigestMismatch reports uploaded content that does not have the declared digest.
	ErrDigestMismatch = errors.New("blob content does not match its digest")
)

const (
	incomingDirectory = "incoming"
	temporarySuffix   = ".tmp"
	partialSuffix     = ".partial"
	quarantineSuffix  = ".corrupt"
)

// Info describes a blob. Only Put sets MD5.
type Info struct {
	SHA256 [32]byte
	MD5    [16]byte
	Length int64
}

// A Ledger accounts for the files of a Store. Its methods are called without any lock of the Store.
type Ledger interface {
	// CheckSpace precedes each write of byteCount bytes. An error fails the write.
	CheckSpace(byteCount int64) error
	// RecordBlob precedes the publication of a blob, which is pinned. The record must be durable on
	// return, so that a crash leaves no file that the Ledger does not know.
	RecordBlob(sha [32]byte, fileBytes int64) error
	// NotifyUnpinned reports the release of a blob for which Remove returned ErrPinned. It must not block.
	NotifyUnpinned()
}

// Store is a directory of blobs. It is safe for concurrent use. At most one
// Store may use a directory at a time.
type Store struct {
	// OnDamage, if set before the first use, is called when a reader finds a damaged file.
	OnDamage func(sha [32]byte, isRepaired bool)

	fs        *fencedFS
	directory string
	ledger    Ledger
	bucket    *Bucket // may be nil

	temporaryCount atomic.Uint64
	incomingBytes  atomic.Int64
	shards         [256]shard // by the first byte of the digest

	mutex          sync.Mutex                // guards the fields below
	isCreated      bool                      // the root and incoming directories are durable
	incoming       map[string]*incomingEntry // by file name
	remainingBytes map[string]int64          // of the open uploads, by owner
}

// shard guards one subdirectory. Its mutex is held across each publication in the
// directory and the following sync, so Pin never reports an entry that is not durable.
type shard struct {
	mutex      sync.Mutex
	isDurable  bool   // the subdirectory and its entries have been synced by this process
	generation uint64 // incremented by each publication

	hasUnsyncedRemoval atomic.Bool
	pins               pinTable
}

// Open returns the store in directory. The first write creates directory and its
// parent; the grandparent must already be durable.
func Open(fs vfs.FS, directory string, ledger Ledger) (*Store, error) {
	if directory == "" {
		return nil, errors.New("open blob store: directory is empty")
	}
	return &Store{fs: newFencedFS(fs), directory: directory, ledger: ledger, incoming: map[string]*incomingEntry{}, remainingBytes: map[string]int64{}}, nil
}

// Close makes every later change of the directory fail with cause, so that another Store may use it. It does
// not wait for the content of a running Put. Open Readers stay usable.
func (s *Store) Close(cause error) { s.fs.close(cause) }

// Put stores the content of source durably and pins it until release is called.
// It replaces an existing copy, which repairs a damaged one. With ErrUnavailable, info is zero only if source is unread.
func (s *Store) Put(source io.Reader) (info Info, release func(), err error) {
	if err := s.bucket.CheckAvailable(); err != nil {
		return Info{}, nil, fmt.Errorf("store blob: %w", err)
	}
	file, err := s.createTemporaryFile()
	if err != nil {
		return Info{}, nil, fmt.Errorf("store blob: %w", err)
	}
	defer file.release(false)
	if info, err = writeContent(file, source); err == nil {
		release, err = s.publish(file, info)
	} else {
		_ = file.Close() // the content is discarded
	}
	if err != nil {
		return info, nil, fmt.Errorf("store blob: %w", err)
	}
	return info, release, nil
}

func writeContent(file vfs.File, source io.Reader) (info Info, err error) {
	writer := &chunkWriter{file: file}
	if info, err = HashContent(io.TeeReader(source, writer)); err != nil {
		return Info{}, err
	}
	return info, writer.finish(info.SHA256)
}

// HashContent reads source to its end, and returns its digests and length.
func HashContent(source io.Reader) (info Info, err error) {
	shaHash, md5Hash := sha256.New(), &backgroundHash{hash: md5.New()}
	info.Length, err = io.Copy(io.MultiWriter(shaHash, md5Hash), io.LimitReader(source, MaxLength+1))
	if err != nil {
		return Info{}, err
	}
	if info.Length > MaxLength {
		return Info{}, fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, MaxLength)
	}
	shaHash.Sum(info.SHA256[:0])
	md5Hash.appendSum(info.MD5[:0])
	return info, nil
}

// Pin reports whether the blob is present and, if so, protects it from Remove
// until release is called. A blob whose trailer cannot be read counts as absent.
func (s *Store) Pin(sha [32]byte) (info Info, release func(), ok bool) {
	info, release, _ = s.PinIfPresent(sha)
	return info, release, release != nil
}

// PinIfPresent is Pin for a caller that must not take a read error for absence. release is nil for an absent or damaged blob.
func (s *Store) PinIfPresent(sha [32]byte) (info Info, release func(), err error) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	file, length, _, err := s.openFile(sha)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorruption) {
		return Info{}, nil, nil
	} else if err != nil {
		return Info{}, nil, err
	}
	_ = file.Close()
	// A previous process may have been killed between its rename and its sync.
	if !shard.isDurable {
		if err := s.syncShard(sha[0]); err != nil {
			return Info{}, nil, err
		}
	}
	return Info{SHA256: sha, Length: length}, s.Protect(sha), nil
}

// publish closes a finished file, makes it durable under its content address and pins it.
func (s *Store) publish(file *incomingFile, info Info) (release func(), err error) {
	release = s.Protect(info.SHA256)
	if s.bucket != nil {
		err = errors.Join(s.uploadObject(file, info), file.Close())
	} else {
		err = s.publishFile(file, info)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (s *Store) publishFile(file *incomingFile, info Info) error {
	// The two fsyncs overlap, so that of the ledger adds no latency.
	var recording errgroup.Group
	recording.Go(func() error { return s.ledger.RecordBlob(info.SHA256, computeTrailerOffset(info.Length)+trailerBytes) })
	if err := errors.Join(file.Sync(), file.Close(), recording.Wait()); err != nil {
		return err
	}
	return s.renameDurably(file.path, info.SHA256)
}

func (s *Store) renameDurably(path string, sha [32]byte) error {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if err := s.fs.MkdirAll(s.getShardPath(sha[0]), 0o700); err != nil {
		return err
	}
	if err := s.retireReplaced(sha); err != nil {
		return err
	}
	shard.generation++
	if err := s.fs.Rename(path, s.getBlobPath(sha)); err != nil {
		return err
	}
	if err := s.syncShard(sha[0]); err != nil {
		return err
	}
	// The rename has to be durable on both sides: a surviving partial name would
	// let a later Upload write into the published file.
	return s.syncDirectory(s.fs.PathDir(path))
}

// syncShard makes a subdirectory and its entries durable. It requires the shard's mutex.
func (s *Store) syncShard(index byte) error {
	shard := &s.shards[index]
	wasDurable := shard.isDurable
	shard.isDurable = false
	if !wasDurable {
		if err := s.syncDirectory(s.directory); err != nil {
			return err
		}
	}
	if err := s.syncDirectory(s.getShardPath(index)); err != nil {
		return err
	}
	shard.isDurable = true
	return nil
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s *Store) getShardPath(index byte) string {
	return s.fs.PathJoin(s.directory, hex.EncodeToString([]byte{index}))
}

func (s *Store) getBlobPath(sha [32]byte) string {
	return s.fs.PathJoin(s.getShardPath(sha[0]), hex.EncodeToString(sha[:]))
}

// IsLost reports whether err means that the content of a blob is absent or damaged.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorruption) }
