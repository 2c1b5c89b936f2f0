// Package blob stores attachment content in files named by SHA-256.
//
// A blob is durable, with every directory above it, before Put, Commit or Pin
// reports it. The caller holds the returned pin until the document that
// references the blob has been written; Collect removes only blobs that are
// neither referenced nor were pinned at any time while it ran.
package blob

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// Store is a directory of blobs. It is safe for concurrent use. At most one
// Store may use a directory at a time.
type Store struct {
	fs        vfs.FS
	directory string

	temporaryCount atomic.Uint64
	collectMutex   sync.Mutex // serializes Collect
	shards         [256]shard // by the first byte of the digest

	mutex       sync.Mutex      // guards the fields below
	isCreated   bool            // the root and incoming directories are durable
	openUploads map[string]bool // names in the incoming directory that are in use
}

// shard guards one subdirectory. Its mutex is held across each change of the
// directory and the following sync, so no pin is granted on an entry that is not durable.
type shard struct {
	mutex      sync.Mutex
	isDurable  bool   // the subdirectory and its entries have been synced by this process
	generation uint64 // incremented by each publication
	pins       map[[32]byte]int
	protected  map[[32]byte]bool // pinned since the running Collect began; nil if none is running
}

// Open returns the store in directory. The first write creates directory and its
// parent; the grandparent must already be durable.
func Open(fs vfs.FS, directory string) (*Store, error) {
	if directory == "" {
		return nil, errors.New("open blob store: directory is empty")
	}
	return &Store{fs: fs, directory: directory, openUploads: map[string]bool{}}, nil
}

// Put stores the content of source durably and pins it until release is called.
// It replaces an existing copy, which repairs a damaged one.
func (s *Store) Put(source io.Reader) (info Info, release func(), err error) {
	name := strconv.FormatUint(s.temporaryCount.Add(1), 10) + temporarySuffix
	path, err := s.reserveIncoming(name)
	if err != nil {
		return Info{}, nil, fmt.Errorf("store blob: %w", err)
	}
	defer s.releaseIncoming(name)
	if info, err = s.writeFile(path, source); err == nil {
		release, err = s.publish(path, info.SHA256)
	}
	if err != nil {
		_ = s.fs.Remove(path) // Collect removes the file if this fails.
		return Info{}, nil, fmt.Errorf("store blob: %w", err)
	}
	return info, release, nil
}

func (s *Store) writeFile(path string, source io.Reader) (info Info, err error) {
	file, err := s.fs.Create(path, writeCategory)
	if err != nil {
		return Info{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := &chunkWriter{file: file}
	shaHash, md5Hash := sha256.New(), &backgroundHash{hash: md5.New()}
	info.Length, err = io.Copy(io.MultiWriter(shaHash, md5Hash, writer), io.LimitReader(source, MaxLength+1))
	if err != nil {
		return Info{}, err
	}
	if info.Length > MaxLength {
		return Info{}, fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, MaxLength)
	}
	shaHash.Sum(info.SHA256[:0])
	md5Hash.appendSum(info.MD5[:0])
	return info, writer.finish(info.SHA256)
}

// Pin reports whether the blob is present and, if so, protects it from Collect
// until release is called. A blob whose trailer cannot be read counts as absent.
func (s *Store) Pin(sha [32]byte) (info Info, release func(), ok bool) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	file, length, err := s.openFile(sha)
	if err != nil {
		return Info{}, nil, false
	}
	_ = file.Close()
	// A previous process may have been killed between its rename and its sync.
	if !shard.isDurable && s.syncShard(sha[0]) != nil {
		return Info{}, nil, false
	}
	return Info{SHA256: sha, Length: length}, shard.addPin(sha), true
}

// addPin requires the shard's mutex. The returned function is idempotent.
func (h *shard) addPin(sha [32]byte) (release func()) {
	if h.pins == nil {
		h.pins = map[[32]byte]int{}
	}
	h.pins[sha]++
	if h.protected != nil {
		h.protected[sha] = true
	}
	return sync.OnceFunc(func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.pins[sha]--; h.pins[sha] == 0 {
			delete(h.pins, sha)
		}
	})
}

// publish durably renames the synced file at path to its content address and pins it.
func (s *Store) publish(path string, sha [32]byte) (release func(), err error) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if err := s.fs.MkdirAll(s.getShardPath(sha[0]), 0o700); err != nil {
		return nil, err
	}
	shard.generation++
	if err := s.fs.Rename(path, s.getBlobPath(sha)); err != nil {
		return nil, err
	}
	if err := s.syncShard(sha[0]); err != nil {
		return nil, err
	}
	// The rename has to be durable on both sides: a surviving partial name would
	// let a later Upload write into the published file.
	if err := s.syncDirectory(s.fs.PathDir(path)); err != nil {
		return nil, err
	}
	return shard.addPin(sha), nil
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

// reserveIncoming claims a name in the incoming directory and returns its path.
func (s *Store) reserveIncoming(name string) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openUploads[name] {
		return "", ErrBusy
	}
	if !s.isCreated {
		if err := s.createDirectories(); err != nil {
			return "", err
		}
		s.isCreated = true
	}
	s.openUploads[name] = true
	return s.fs.PathJoin(s.directory, incomingDirectory, name), nil
}

func (s *Store) releaseIncoming(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.openUploads, name)
}

// createDirectories creates the incoming directory and syncs the ancestors that may be new.
func (s *Store) createDirectories() error {
	path := s.fs.PathJoin(s.directory, incomingDirectory)
	if err := s.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for range syncedAncestorCount {
		path = s.fs.PathDir(path)
		if err := s.syncDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

// syncedAncestorCount covers the store's directory, its parent and its grandparent.
const syncedAncestorCount = 3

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
