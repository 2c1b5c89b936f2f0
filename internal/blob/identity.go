package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/integrity"
)

const (
	identityFileName = "identity"
	tokenPrefix      = "uploaders/"
	maxTokenBytes    = 64
)

// identity is the content of identityFileName.
type identity struct {
	Uploader [8]byte `json:"uploader"`
	// DirectoryID is 0 until BindDirectory.
	DirectoryID int64 `json:"directory_id"`
	// The uploader's token object holds one of Tokens, unless a copy of the directory has run since. ConfirmIdentity
	// replaces it, which reveals a block-level clone or a rollback.
	Tokens []string `json:"tokens"`
	// HasHold tells that the objects of other uploaders, if there are any, are in a hold.
	HasHold bool `json:"has_hold"`
	// Path is the absolute path with which the directory last ran. The host name does not count, because a container gets a new one at each start.
	Path string `json:"path,omitzero"`
	// BackupTime is when the latest confirmed backup began.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// isBound is set by BindDirectory.
	isBound bool
}

func generateIdentity() (generated identity) {
	rand.Read(generated.Uploader[:])
	generated.Tokens = []string{""}
	return generated
}

// BindDirectory makes the Bucket a new uploader if directoryID shows that its files were copied. It must
// precede the first upload of a node, and every collection. After an error the binding lasts until Close.
func (b *Bucket) BindDirectory(directoryID int64) error {
	path, _ := filepath.Abs(b.directory.Path) // After an error, the next start does not compare it.
	b.mutex.Lock()
	// A directory at another path may be a snapshot, whose original need never reach the bucket again.
	mayBeSnapshot := b.identity.Path != "" && b.identity.Path != path
	if b.identity.DirectoryID != 0 && b.identity.DirectoryID != directoryID || mayBeSnapshot {
		b.identity = generateIdentity()
	}
	b.identity.DirectoryID, b.identity.isBound, b.identity.Path = directoryID, true, path
	b.startProbesLocked()
	b.mutex.Unlock()
	return b.SaveIdentity()
}

// IsBound tells that BindDirectory has been called.
func (b *Bucket) IsBound() bool { return b.getIdentity().isBound }

// RecordBackup takes the start time of a backup that is complete and durable.
func (b *Bucket) RecordBackup(startTime time.Time) error {
	return b.updateIdentity(func(id *identity) { id.BackupTime = startTime })
}

// SaveIdentity durably stores the uploader's id.
func (b *Bucket) SaveIdentity() error {
	b.identityWrite <- struct{}{}
	defer func() { <-b.identityWrite }()
	content, err := json.Marshal(b.getIdentity())
	if err == nil {
		err = b.directory.FS.MkdirAll(b.getRetiredPath(""), 0o700)
	}
	if err != nil {
		return err
	}
	return errors.Join(b.directory.ReplaceFile(identityFileName, content), integrity.SyncDirectory(b.directory.FS, b.directory.FS.PathDir(b.directory.Path)))
}

func (b *Bucket) getIdentity() identity {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.identity
}

// GetUploader returns the id that follows "objects/" in the names of this directory's uploads.
func (b *Bucket) GetUploader() string { return fmt.Sprintf("%x", b.getIdentity().Uploader) }

// loadIdentity returns a new identity after any error, because a new uploader deletes nothing that exists.
func loadIdentity(directory integrity.Directory) (loaded identity) {
	file, err := directory.FS.Open(directory.FS.PathJoin(directory.Path, identityFileName))
	if err != nil || errors.Join(json.UnmarshalRead(file, &loaded), file.Close()) != nil {
		return generateIdentity()
	}
	return loaded
}

func (b *Bucket) updateIdentity(update func(*identity)) error {
	b.mutex.Lock()
	update(&b.identity)
	b.mutex.Unlock()
	return b.SaveIdentity()
}

func (b *Bucket) getTokenName() string { return tokenPrefix + b.GetUploader() }

// readToken returns "" if there is none.
func (b *Bucket) readToken(ctx context.Context) (string, error) {
	var token []byte
	err := b.runRequest(func() error {
		body, err := b.client.GetObject(ctx, b.getTokenName(), 0)
		if err != nil {
			return err
		}
		defer body.Close()
		token, err = io.ReadAll(io.LimitReader(body, maxTokenBytes))
		return err
	})
	if errors.Is(err, ErrNotFound) {
		return "", nil
	} else if err == nil && !slices.Contains(b.getIdentity().Tokens, string(token)) {
		err = b.runRequest(b.checkProbeAbsent) // The text may be a proxy's.
	}
	return string(token), err
}

// ConfirmIdentity makes the Bucket a new uploader if another directory has used its id. It must precede
// each collection, and not overlap one.
func (b *Bucket) ConfirmIdentity(ctx context.Context) error {
	current, err := b.readToken(ctx)
	if err != nil {
		return err
	}
	next := rand.Text()
	// Both tokens are durable before the write, whose outcome may stay unknown.
	if err := b.updateIdentity(func(id *identity) {
		if !slices.Contains(id.Tokens, current) {
			previous := *id
			*id, current = generateIdentity(), ""
			id.DirectoryID, id.isBound, id.Path = previous.DirectoryID, previous.isBound, previous.Path
			b.logger.Warn("this data directory was copied or rolled back; it becomes a new uploader of objects")
		}
		id.Tokens = []string{current, next}
	}); err != nil {
		return err
	}
	if err := b.putVerified(ctx, b.getTokenName(), io.NewSectionReader(strings.NewReader(next), 0, int64(len(next)))); err != nil {
		return err
	}
	return b.updateIdentity(func(id *identity) { id.Tokens = []string{next} })
}
