package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Partial identifies the file of a resumable upload.
type Partial struct {
	// Owner separates the files of senders that must not continue each other's content.
	Owner  string
	SHA256 [32]byte
	Length int64
}

func (p Partial) getName() string {
	owner := sha256.Sum256([]byte(p.Owner))
	return fmt.Sprintf("%x-%d-%x%s", p.SHA256, p.Length, owner[:16], partialSuffix)
}

// incomingEntry describes a file in the incoming directory. Store.mutex guards it.
type incomingEntry struct {
	size int64
	// isDiscarded removes an open file when it is released.
	isOpen, isDiscarded bool
	// holder is the Upload of an open partial file.
	holder *Upload
}

// An incomingFile asks the Ledger before it grows, and keeps Store.incomingBytes current.
type incomingFile struct {
	vfs.File
	store      *Store
	name, path string
}

func (f *incomingFile) WriteAt(content []byte, offset int64) (int, error) {
	if err := f.store.ledger.CheckSpace(int64(len(content))); err != nil {
		return 0, err
	}
	count, err := f.File.WriteAt(content, offset)
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	f.store.raiseIncomingSize(f.name, offset+int64(count))
	return count, err
}

// release ends the use of the name, after Close. Unless isKept is set, it removes the file if that was not published.
func (f *incomingFile) release(isKept bool) {
	s := f.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.incoming[f.name]
	entry.isOpen, entry.holder = false, nil
	if !isKept || entry.isDiscarded {
		_ = s.discardIncoming(f.name) // RetainPartials removes the file if this fails.
	}
}

func (s *Store) createTemporaryFile() (*incomingFile, error) {
	name := strconv.FormatUint(s.temporaryCount.Add(1), 10) + temporarySuffix
	return s.openIncoming(name, nil, func(path string) (vfs.File, error) { return s.fs.Create(path, writeCategory) })
}

// openIncoming opens a file of the incoming directory exclusively for holder, or returns a BusyError.
func (s *Store) openIncoming(name string, holder *Upload, open func(path string) (vfs.File, error)) (_ *incomingFile, err error) {
	if err := s.reserveName(name, holder); err != nil {
		return nil, err
	}
	file := &incomingFile{store: s, name: name, path: s.getIncomingPath(name)}
	if file.File, err = open(file.path); err != nil {
		file.release(false)
		return nil, err
	}
	return file, nil
}

func (s *Store) reserveName(name string, holder *Upload) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isCreated {
		if err := s.createDirectories(); err != nil {
			return err
		}
		s.isCreated = true
	}
	entry := s.raiseIncomingSize(name, 0)
	if entry.isOpen {
		return &BusyError{entry.holder}
	}
	entry.isOpen, entry.holder = true, holder
	return nil
}

// raiseIncomingSize creates the entry of name if necessary. It requires s.mutex.
func (s *Store) raiseIncomingSize(name string, size int64) *incomingEntry {
	entry := s.incoming[name]
	if entry == nil {
		entry = new(incomingEntry)
		s.incoming[name] = entry
	}
	growth := max(0, size-entry.size)
	entry.size += growth
	s.incomingBytes.Add(growth)
	return entry
}

// discardIncoming requires s.mutex.
func (s *Store) discardIncoming(name string) error {
	entry := s.incoming[name]
	if entry == nil {
		return nil
	}
	entry.isDiscarded = true
	if entry.isOpen {
		return nil
	}
	s.incomingBytes.Add(-entry.size)
	delete(s.incoming, name)
	return ignoreNotExist(s.fs.Remove(s.getIncomingPath(name)))
}

// DiscardPartial removes the file of an upload, or does so when that upload is closed.
func (s *Store) DiscardPartial(partial Partial) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.discardIncoming(partial.getName())
}

// RetainPartials takes over the files of retained from an earlier process, and removes every other
// partial or temporary file that is not open.
func (s *Store) RetainPartials(retained []Partial) error {
	isRetained := make(map[string]bool, len(retained))
	for _, partial := range retained {
		isRetained[partial.getName()] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names, err := s.listDirectory(s.fs.PathJoin(s.directory, incomingDirectory))
	for _, name := range names {
		info, fileError := s.fs.Stat(s.getIncomingPath(name))
		if fileError == nil && !s.raiseIncomingSize(name, info.Size()).isOpen && !isRetained[name] {
			fileError = s.discardIncoming(name)
		}
		err = errors.Join(err, ignoreNotExist(fileError))
	}
	return err
}

// IncomingBytes returns the size of the partial and temporary files.
func (s *Store) IncomingBytes() int64 { return s.incomingBytes.Load() }

// EstimateGrowth returns the bytes that remain to be written for the open uploads of owner, and
// for those of partials that are not open.
func (s *Store) EstimateGrowth(owner string, partials []Partial) (openBytes, additionalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, partial := range partials {
		if entry := s.incoming[partial.getName()]; entry == nil {
			additionalBytes += partial.Length
		} else if !entry.isOpen {
			additionalBytes += max(0, partial.Length-entry.size)
		}
	}
	return s.remainingBytes[owner], additionalBytes
}

func (s *Store) addRemainingBytes(owner string, delta int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingBytes[owner] += delta
	if s.remainingBytes[owner] == 0 {
		delete(s.remainingBytes, owner)
	}
}

// syncedAncestorCount covers the store's directory, its parent and its grandparent.
const syncedAncestorCount = 3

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

func (s *Store) getIncomingPath(name string) string {
	return s.fs.PathJoin(s.directory, incomingDirectory, name)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
