package replicate

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// smallStream carries content below 8 KiB, and each later stream content eight times as large.
	// The sender serves them in turn, so a fetch waits only for others of about its own size.
	smallStream = 1
	// busyPollInterval is the wait for an attachment that another fetch is receiving.
	busyPollInterval = 200 * time.Millisecond
	// uploadSyncInterval bounds what a power loss costs an attachment.
	uploadSyncInterval = time.Second
)

// getFetchWindow returns the limit of unanswered fetches in stream.
func getFetchWindow(stream uint64) int {
	if stream == smallStream {
		return 32
	}
	return 8
}

// fetchQueue holds the fetches of all downloads.
type fetchQueue struct {
	streams [protocol.StreamCount]struct {
		queued []*fetch
		active []*fetch // in the order of their replies
	}
	busy      []*fetch
	busyTimer <-chan time.Time
	// remainingBytes is the sum over all fetches.
	receivedBytes, remainingBytes int64
}

// fetch is for a staged transfer, for revisions in stream 0, or else for an attachment.
type fetch struct {
	download       *download
	stream         uint64
	remainingBytes int64
	failure        error

	stagedTransfer *incomingStagedTransfer
	revisions      []revtree.RevisionID
	attachment     revtree.Attachment
	upload         *blob.Upload
	syncTime       time.Time
}

func (q *fetchQueue) setRemainingBytes(f *fetch, byteCount int64) {
	q.remainingBytes, f.remainingBytes = q.remainingBytes+byteCount-f.remainingBytes, byteCount
}

func (q *fetchQueue) requeueFetch(f *fetch) {
	q.streams[f.stream].queued = slices.Insert(q.streams[f.stream].queued, 0, f)
}

func (q *fetchQueue) requeueBusyFetches() {
	for _, f := range q.busy {
		q.streams[f.stream].queued = append(q.streams[f.stream].queued, f)
	}
	q.busy, q.busyTimer = nil, nil
}

func (r *receiver) queueFetch(f *fetch, length int64) {
	if r.canResume() {
		f.stream = min(smallStream+uint64(bits.Len64(uint64(length)>>13)+2)/3, protocol.StreamCount-1)
	}
	f.download.fetchCount++
	r.fetches.setRemainingBytes(f, length)
	r.fetches.streams[f.stream].queued = append(r.fetches.streams[f.stream].queued, f)
}

func (r *receiver) startFetches() error {
	for index := range r.fetches.streams {
		stream := &r.fetches.streams[index]
		for len(stream.queued) > 0 && len(stream.active) < getFetchWindow(uint64(index)) && (!r.isResumed || measureFetches(stream.active) < resumedControlBytes) {
			f := stream.queued[0]
			stream.queued[0], stream.queued = nil, stream.queued[1:]
			switch message := r.buildFetch(f); {
			case errors.Is(f.failure, blob.ErrBusy):
				f.failure, r.fetches.busy = nil, append(r.fetches.busy, f)
				if r.fetches.busyTimer == nil {
					r.fetches.busyTimer = time.After(busyPollInterval)
				}
			case message == nil:
				r.finishFetch(f)
			default:
				stream.active = append(stream.active, f)
				if err := tryEnqueue(r.outbox, message); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// measureFetches estimates the bytes of the variable fields of the messages for fetches.
func measureFetches(fetches []*fetch) (byteCount int) {
	const encodedRevisionBytes = 18
	for _, f := range fetches {
		byteCount += len(f.download.id) + len(f.revisions)*encodedRevisionBytes
		if f.stagedTransfer != nil {
			byteCount += len(f.stagedTransfer.haveSet)
		}
	}
	return byteCount
}

// buildFetch returns nil if the content is not needed or cannot be stored.
func (r *receiver) buildFetch(f *fetch) *protocol.Fetch {
	message := &protocol.Fetch{ID: f.download.id, Stream: f.stream, Revisions: f.revisions, SHA256: f.attachment.SHA256}
	switch {
	case r.downloads[f.download.id] != f.download || f.download.failure != nil:
		return nil
	case f.stagedTransfer != nil:
		f.stagedTransfer.describeFetch(message, r.isResumed)
	case len(f.revisions) == 0:
		f.upload, f.failure = r.options.Handle.ResumeDownload(f.download.id, f.attachment)
		if f.upload == nil {
			return nil
		}
		message.Offset, f.syncTime = uint64(f.upload.Offset()), time.Now()
		r.fetches.setRemainingBytes(f, f.attachment.Length-f.upload.Offset())
	}
	return message
}

func (r *receiver) handleChunk(ctx context.Context, chunk *protocol.Chunk) error {
	defer r.engine.framer.RecycleChunk(chunk)
	stream := &r.fetches.streams[chunk.Stream]
	if len(stream.active) == 0 || len(chunk.Bodies) > len(stream.active[0].revisions) {
		return fmt.Errorf("%w: a chunk that was not requested", protocol.ErrMalformed)
	}
	f := stream.active[0]
	if f.failure == nil && r.downloads[f.download.id] == f.download {
		f.failure = r.storeChunk(ctx, f, chunk)
		if f.failure == nil {
			r.hasAdvanced.Store(true)
			r.fetches.receivedBytes += int64(len(chunk.Data))
			r.fetches.setRemainingBytes(f, max(0, f.remainingBytes-int64(len(chunk.Data))))
		}
	}
	f.revisions = f.revisions[len(chunk.Bodies):]
	if !chunk.Last {
		return nil
	}
	stream.active = slices.Delete(stream.active, 0, 1)
	if chunk.NeedsHaveSet && f.stagedTransfer != nil && f.failure == nil {
		r.fetches.requeueFetch(f)
		return nil
	}
	r.finishFetch(f)
	r.fetches.requeueBusyFetches() // The finished fetch may be the one that made an attachment busy.
	return nil
}

func (r *receiver) storeChunk(ctx context.Context, f *fetch, chunk *protocol.Chunk) error {
	switch {
	case chunk.Failure != "":
		return &senderError{chunk.Failure}
	case f.stagedTransfer != nil:
		return r.storeStagedTransferChunk(ctx, f, chunk)
	case f.upload == nil:
		return r.stageBodies(f.download.id, f.revisions, chunk.Bodies)
	}
	if _, err := f.upload.Write(chunk.Data); err != nil {
		return err
	}
	if chunk.Last {
		release, err := f.upload.Commit()
		if err == nil {
			release() // The store keeps a download until its document is merged.
		}
		return err
	}
	if time.Since(f.syncTime) < uploadSyncInterval {
		return nil
	}
	f.syncTime = time.Now()
	return f.upload.Sync()
}

func (r *receiver) stageBodies(id string, revisions []revtree.RevisionID, bodies [][]byte) error {
	var staged []store.StagedBody
	for i, body := range bodies[:min(len(bodies), len(revisions))] {
		if body != nil {
			staged = append(staged, store.StagedBody{Revision: revisions[i], Body: body})
		}
	}
	return r.options.Handle.StageBodies(id, staged)
}

func (r *receiver) finishFetch(f *fetch) {
	if f.upload != nil {
		_ = f.upload.Close()
	}
	r.fetches.setRemainingBytes(f, 0)
	d := f.download
	if f.failure != nil {
		d.failure = f.failure
	} else if f.revisions != nil && r.downloads[d.id] == d && d.failure == nil {
		r.queueBodyFetch(d)
	}
	d.fetchCount--
	if d.fetchCount == 0 {
		r.fetchedDownloads = append(r.fetchedDownloads, d)
	}
}

// flushFetches stores the received parts of staged transfers.
func (r *receiver) flushFetches() {
	for _, stream := range r.fetches.streams {
		if len(stream.active) == 0 {
			continue
		}
		if f := stream.active[0]; f.stagedTransfer != nil && f.failure == nil && r.downloads[f.download.id] == f.download {
			f.failure = r.flushStagedTransfer(f.stagedTransfer)
		}
	}
}

func (q *fetchQueue) closeUploads() {
	for _, stream := range q.streams {
		for _, f := range stream.active {
			if f.upload != nil {
				_ = f.upload.Close()
			}
		}
	}
}
