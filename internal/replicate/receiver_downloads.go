package replicate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// Above maxQueuedDownloads documents, the receiver stops taking offers until they drain.
	maxQueuedDownloads = 2048
	// busyPollInterval is the wait for an attachment that another session is receiving.
	busyPollInterval = 200 * time.Millisecond
)

// downloads fetches the attachments and bodies without which a state cannot be merged. They
// are stored as they arrive, so a later session resumes. The document stays set aside meanwhile,
// and is requested again when they are complete.
type downloads struct {
	downloadsByID map[string]*download
	queuedFetches []*fetch
	activeFetches []*fetch // in the order of their replies
	busyTimer     <-chan time.Time
	// pins keeps attachments from being collected until their document is merged.
	pins map[string][]func()
}

type download struct {
	id         string
	fetchCount int
	staged     revtree.Summary
	failure    error
}

// fetch is either for revisions or for an attachment.
type fetch struct {
	download   *download
	revisions  []revtree.RevisionID
	attachment revtree.Attachment
	upload     *blob.Upload
	failure    error
}

func (r *receiver) queueDownload(id string, result *store.MergeResult) {
	if r.downloadsByID == nil {
		r.downloadsByID, r.pins = make(map[string]*download), make(map[string][]func())
	}
	if r.downloadsByID[id] != nil {
		return
	}
	if err := r.options.Handle.PrepareDownloads(id, result.MissingBlobs); err != nil {
		r.setAside(id, err.Error())
		r.releasePins(id)
		return
	}
	d := &download{id: id, staged: result.Summary}
	r.downloadsByID[id] = d
	queued := len(r.queuedFetches)
	for revisions := range slices.Chunk(result.MissingBodies, protocol.MaxFetchRevisions) {
		r.queuedFetches = append(r.queuedFetches, &fetch{download: d, revisions: revisions})
	}
	for _, attachment := range result.MissingBlobs {
		r.queuedFetches = append(r.queuedFetches, &fetch{download: d, attachment: attachment})
	}
	if d.fetchCount = len(r.queuedFetches) - queued; d.fetchCount == 0 {
		r.finishDownload(d)
	}
}

func (r *receiver) startFetches() error {
	for len(r.queuedFetches) > 0 && len(r.activeFetches) < fetchWindow && r.busyTimer == nil {
		f := r.queuedFetches[0]
		message := &protocol.Fetch{ID: f.download.id, Revisions: f.revisions, SHA256: f.attachment.SHA256}
		needed := len(f.revisions) > 0 || r.openUpload(f)
		if errors.Is(f.failure, blob.ErrBusy) {
			f.failure, r.busyTimer = nil, time.After(busyPollInterval)
			break
		}
		r.queuedFetches[0], r.queuedFetches = nil, r.queuedFetches[1:]
		if !needed {
			r.finishFetch(f)
			continue
		}
		if f.upload != nil {
			message.Offset = uint64(f.upload.Offset())
		}
		r.activeFetches = append(r.activeFetches, f)
		if err := post(r.outbox, message); err != nil {
			return err
		}
	}
	return nil
}

// openUpload returns false if the attachment is present already or cannot be stored.
func (r *receiver) openUpload(f *fetch) bool {
	f.upload, f.failure = r.options.Handle.ResumeDownload(f.download.id, f.attachment)
	return f.upload != nil
}

func (r *receiver) handleChunk(chunk *protocol.Chunk) error {
	defer r.engine.framer.RecycleChunk(chunk)
	if len(r.activeFetches) == 0 || len(chunk.Bodies) > len(r.activeFetches[0].revisions) {
		return fmt.Errorf("%w: a chunk that was not requested", protocol.ErrMalformed)
	}
	f := r.activeFetches[0]
	if f.failure == nil {
		f.failure = r.storeChunk(f, chunk)
	}
	f.revisions = f.revisions[len(chunk.Bodies):]
	if chunk.Last {
		r.activeFetches[0], r.activeFetches = nil, r.activeFetches[1:]
		r.finishFetch(f)
		// The finished fetch may be the one that made an attachment busy.
		r.busyTimer = nil
	}
	r.updateProgress(func(*Progress) {})
	return nil
}

func (r *receiver) storeChunk(f *fetch, chunk *protocol.Chunk) error {
	if chunk.Failure != "" {
		return &senderError{chunk.Failure}
	}
	if f.upload == nil {
		var bodies []store.StagedBody
		for i, body := range chunk.Bodies {
			if body != nil {
				bodies = append(bodies, store.StagedBody{Revision: f.revisions[i], Body: body})
			}
		}
		return r.options.Handle.StageBodies(f.download.id, bodies)
	}
	if _, err := f.upload.Write(chunk.Data); err != nil || !chunk.Last {
		return err
	}
	release, err := f.upload.Commit()
	if err == nil {
		r.pins[f.download.id] = append(r.pins[f.download.id], release)
	}
	return err
}

// senderError is usually transient: the document changed after it was offered.
type senderError struct{ reason string }

func (e *senderError) Error() string { return "the sender cannot read it: " + e.reason }

func (r *receiver) finishFetch(f *fetch) {
	if f.upload != nil {
		_ = f.upload.Close()
	}
	d := f.download
	if f.failure != nil {
		d.failure = f.failure
	}
	if d.fetchCount--; d.fetchCount == 0 {
		r.finishDownload(d)
	}
}

func (r *receiver) finishDownload(d *download) {
	delete(r.downloadsByID, d.id)
	if _, outstanding := r.checkpoint.setAside[d.id]; !outstanding {
		r.releasePins(d.id)
		return
	}
	if d.failure == nil {
		r.retryNow(d.id, func(a *attempt) { a.staged = d.staged })
		return
	}
	r.setAside(d.id, "transfer of an attachment or body failed: "+d.failure.Error())
	if transient := new(senderError); errors.As(d.failure, &transient) {
		r.retryNow(d.id, func(a *attempt) { a.count += maxAttempts / 4 })
	}
}

func (r *receiver) releasePins(id string) {
	for _, release := range r.pins[id] {
		release()
	}
	delete(r.pins, id)
}

func (r *receiver) releaseDownloads() {
	for _, f := range r.activeFetches {
		if f.upload != nil {
			_ = f.upload.Close()
		}
	}
	for id := range r.pins {
		r.releasePins(id)
	}
}
