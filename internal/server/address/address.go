// Package address tells commands at which URL the server of a data directory listens.
//
// A killed server and a copy of a directory both leave a URL behind, at which another node may answer.
// So a URL counts only while its server holds a lock on lockFileName.
package address

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/portmere/coppice/internal/privatefile"
)

const (
	// URLFileName holds the URL for scripts. A clean stop removes it.
	URLFileName = "server-url"
	// lockFileName holds the URL too. It outlives the server and is overwritten in place, which needs no free space.
	lockFileName = "server-lock"
	// urlNamePrefix, followed by the escaped URL, names an empty file. It stands in for the content of a new
	// lockFileName on a full disk, because it needs no data block.
	urlNamePrefix = "server-at-"
)

// ErrNotRunning reports a data directory that no process serves.
var ErrNotRunning = errors.New("no node is running")

// A Publisher announces a server. Its owner must hold the lock of the data directory until Close.
type Publisher struct {
	Directory, URL string
	lockFile       *os.File
}

// Publish may be repeated after an error.
func (p *Publisher) Publish() error {
	content, urlPath := []byte(p.URL+"\n"), filepath.Join(p.Directory, URLFileName)
	err := errors.Join(p.acquireLock(content), privatefile.Write(urlPath, content))
	if stored, _ := os.ReadFile(urlPath); err != nil && string(stored) != string(content) {
		_ = os.Remove(urlPath) // It is absent, or names an earlier server.
	}
	return err
}

func (p *Publisher) acquireLock(content []byte) error {
	if p.lockFile != nil {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(p.Directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = p.storeURL(file, content); err == nil {
		err = lockExclusively(file)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	p.lockFile = file
	return nil
}

// writeContent is replaced by tests.
var writeContent = (*os.File).Write

func (p *Publisher) storeURL(lockFile *os.File, content []byte) error {
	names, err := listURLNames(p.Directory)
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(p.Directory, name)))
	}
	if _, writeError := writeContent(lockFile, content); writeError == nil {
		return lockFile.Truncate(int64(len(content)))
	} else if err != nil {
		return errors.Join(writeError, err)
	}
	return errors.Join(lockFile.Truncate(0), os.WriteFile(filepath.Join(p.Directory, urlNamePrefix+url.QueryEscape(p.URL)), nil, 0o600))
}

func listURLNames(directory string) ([]string, error) {
	return fs.Glob(os.DirFS(directory), urlNamePrefix+"*")
}

// Close withdraws the URL.
func (p *Publisher) Close() {
	_ = os.Remove(filepath.Join(p.Directory, URLFileName)) // Without the lock it counts for nothing.
	if p.lockFile != nil {
		unlock(p.lockFile)
		_ = p.lockFile.Close()
	}
}

// Find returns the URL of the process that serves directory, or ErrNotRunning.
func Find(directory string) (string, error) {
	path := filepath.Join(directory, lockFileName)
	isRunning, err := isLocked(path)
	var content []byte
	if isRunning {
		content, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !isRunning {
		return "", ErrNotRunning
	}
	if names, _ := listURLNames(directory); err == nil && len(content) == 0 && len(names) == 1 {
		return url.QueryUnescape(strings.TrimPrefix(names[0], urlNamePrefix))
	}
	return strings.TrimSpace(string(content)), err
}

func isLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	defer unlock(file)
	return testLock(file)
}
