package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A blobStore outlives engines, because it holds the pins of running uploads.
type blobStore struct {
	*blob.Store
	ledger blobLedger
}

func (s *Store) openBlobs(space layout.Keyspace) (_ *blobStore, err error) {
	if s.blobStores[space] == nil {
		blobs := new(blobStore)
		if blobs.Store, err = blob.Open(stallAwareFS{s.options.FS, s}, s.joinPath(blobDirectoryName, space.String()), &blobs.ledger); err != nil {
			return nil, kv.ClassifyError(err)
		}
		blobs.OnDamage = func(sha [32]byte, isRepaired bool) {
			s.metrics.CorruptionCount.Add(1)
			s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("attachment %x in %s/%s is damaged", sha, blobDirectoryName, space), IsLossless: isRepaired})
		}
		if s.bucket != nil {
			s.bucket.Attach(blobs.Store)
		}
		s.blobStores[space] = blobs
	}
	return s.blobStores[space], nil
}

// closeBlobs precedes the release of the directory's lock.
func (s *Store) closeBlobs() {
	s.catalogSemaphore <- struct{}{}
	defer func() { <-s.catalogSemaphore }()
	for _, blobs := range s.blobStores {
		blobs.Close(ErrClosed)
	}
	s.waitForAbandonedFiles()
}

// removeBlobs requires catalogSemaphore.
func (s *Store) removeBlobs(space layout.Keyspace) error {
	blobs, err := s.openBlobs(space)
	if err != nil {
		return err
	}
	delete(s.blobStores, space)
	return blobs.RemoveAll()
}

// blobLedger implements blob.Ledger with the current Database. Restore has none: a backup includes the index.
type blobLedger struct{ database atomic.Pointer[Database] }

func (l *blobLedger) CheckSpace(byteCount int64) error {
	d := l.database.Load()
	if d == nil {
		return nil
	}
	return cmp.Or(d.engine.store.checkBlobSpace(byteCount, spaceForBlobs), d.engine.ReadOnlyCause)
}

func (l *blobLedger) RecordBlob(sha [32]byte, fileBytes int64) error {
	d := l.database.Load()
	if d == nil {
		return nil
	}
	if err := d.blobIndex.recordFile(sha, fileBytes, d.blobIndex.newCandidate(time.Now())); err != nil {
		return err
	}
	d.engine.store.adjustBallast()
	return d.WaitUntilDurable()
}

func (l *blobLedger) NotifyUnpinned() {
	if d := l.database.Load(); d != nil {
		notify.Send(d.blobIndex.wake)
	}
}

// Blobs returns the attachment store of the database.
func (d *Database) Blobs() *blob.Store { return d.blobs.Store }

// AttachmentBytes returns the size of the attachment files, partial ones included. It does no I/O.
func (d *Database) AttachmentBytes() uint64 {
	return uint64(d.blobIndex.fileBytes.Load() + d.blobs.IncomingBytes())
}

// EstimateDiskBytes returns the size of the database's tables and attachments. Without ReadAll it
// omits the attachments: their growth after an upload would tell whether another channel has that content.
func (h *Handle) EstimateDiskBytes() uint64 {
	if !h.access.ReadAll {
		return h.database.EstimateDiskBytes()
	}
	return h.database.EstimateDiskBytes() + h.database.AttachmentBytes()
}

// PutBlob stores content durably and pins it until release is called. It returns ErrDiskFull, and
// stores nothing, if the content would take the free space below the reserve.
func (d *Database) PutBlob(content io.Reader) (info blob.Info, release func(), err error) {
	source := sourceReader{Reader: content}
	info, release, err = d.blobs.Put(&source)
	if !source.hasFailed && !errors.Is(err, blob.ErrTooLarge) {
		err = kv.ClassifyError(err)
	}
	return info, release, err
}

// PinDocumentBlob pins content that a leaf of the document id has, without reading it. release is nil if there is none, or if h has
// never been a reader of id: the result must not show which content other documents have.
func (h *Handle) PinDocumentBlob(id string, sha [32]byte) (release func(), err error) {
	var isOwn bool
	err = h.database.readHeaders(1, func(int) string { return id }, func(_ *reader, _ int, pointer *layout.Header) (err error) {
		isOwn, err = h.hasBeenReadable(pointer)
		return err
	})
	if err != nil || !isOwn {
		return nil, err
	}
	err = h.database.WithAccess(FullAccess).View(id, func(d *Document) (err error) {
		if reference, isReferenced := findReference(d.State, sha); isReferenced && !reference.RequiresProof && !h.database.IsContentMissing(id, sha) {
			_, release, err = h.database.blobs.PinIfPresent(sha)
		}
		return kv.ClassifyError(err)
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return release, err
}

// sourceReader records whether its Reader has failed.
type sourceReader struct {
	io.Reader
	hasFailed bool
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	r.hasFailed = err != nil && err != io.EOF
	return length, err
}

// readProtectedDocuments is readDocuments, and keeps the blobs of the documents on disk until releaseAll(releases).
func (h *Handle) readProtectedDocuments(ids []string, needsOnlyRevisions bool) (documents []Document, releases []func(), err error) {
	d := h.database
	for {
		sequence := d.feed.appliedSequence.Load()
		if documents, err = h.readDocuments(ids, needsOnlyRevisions); err != nil || needsOnlyRevisions {
			return documents, nil, err
		}
		for index := range documents {
			if state := documents[index].State; state != nil {
				for sha := range state.CountBlobs() {
					releases = append(releases, d.blobs.Protect(sha))
				}
			}
		}
		// Otherwise the collector has reached a change that the read may have missed.
		if len(releases) == 0 || d.blobIndex.collectedSequence.Load() <= sequence {
			return documents, releases, nil
		}
		releaseAll(releases)
		if releases, err = nil, d.engine.Failure.Err(); err != nil {
			return nil, nil, err
		}
	}
}

func releaseAll(releases []func()) {
	for _, release := range releases {
		release()
	}
}
