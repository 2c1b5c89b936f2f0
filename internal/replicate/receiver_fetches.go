package replicate

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	// uploadSyncInterval bounds what a power loss costs an attachment.
	uploadSyncInterval = time.Second
)

// fetchQueue sends the fetches of all downloads, and stores the chunks that answer them.
type fetchQueue struct {
	*session
	checkpoint *checkpointer
	staging    *stagingArea

	streams [protocol.StreamCount]struct {
		queued []*fetch
		active []*fetch // in the order of their replies
		// backgroundCount counts the answered fetches that wait for another server or the disk. They stay in the window.
		backgroundCount int
	}
	// completions receives those fetches. It is nil until the first.
	completions chan *fetch
	waits       fetchWaits
	// retriedIDs holds the documents that are requested again after an abandoned download, and have queued no attachment yet.
	retriedIDs map[string]bool
	// remainingBytes is the sum over all fetches.
	receivedBytes, remainingBytes int64
	// fetchedDownloads lists the downloads that have no fetch left.
	fetchedDownloads []*download
}

// getFetchWindow returns the limit of unanswered fetches in stream.
func getFetchWindow(stream uint64) int {
	if stream == smallStream {
		return 32
	}
	return 8
}

// fetch is for a staged transfer or for an attachment.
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

	// isRetry tells that the document has waited for its turn once.
	isRetry bool
	// followers lists the fetches of the same content, which wait until this one has ended.
	followers []*fetch
	// takesOver lets the fetch interrupt the download of another session. interruptionCount counts how often
	// it was interrupted itself, and isCancelled tells that the sender has been told of the last time.
	takesOver, isCancelled bool
	interruptionCount      int
}

func (q *fetchQueue) setRemainingBytes(f *fetch, byteCount int64) {
	q.remainingBytes, f.remainingBytes = q.remainingBytes+byteCount-f.remainingBytes, byteCount
}

func (q *fetchQueue) requeueFetch(f *fetch) {
	q.streams[f.stream].queued = slices.Insert(q.streams[f.stream].queued, 0, f)
}

// requeueFollowers lets the first of the followers of f lead the others.
func (q *fetchQueue) requeueFollowers(f *fetch) {
	if len(f.followers) == 0 {
		return
	}
	next, rest := f.followers[0], f.followers[1:]
	next.followers, f.followers = append(rest, next.followers...), nil
	q.requeueFetch(next)
}

func (q *fetchQueue) queueFetch(f *fetch, length int64) {
	f.stream = min(smallStream+uint64(bits.Len64(uint64(length)>>13)+2)/3, protocol.StreamCount-1)
	f.download.fetchCount++
	q.setRemainingBytes(f, length)
	queued := q.streams[f.stream].queued
	index := len(queued)
	if f.isRetry = f.download.isRetry; f.isRetry {
		for index = 0; index < len(queued) && queued[index].isRetry; {
			index++
		}
	}
	q.streams[f.stream].queued = slices.Insert(queued, index, f)
}

// canStartFetch leaves half of the window to the documents of retriedIDs. The sender renews the lease of an
// attachment only once its fetch has arrived, so a wait for the window could outlast each new attachment.
func (q *fetchQueue) canStartFetch(index uint64) bool {
	stream, window := &q.streams[index], getFetchWindow(index)
	if len(stream.queued) == 0 {
		return false
	} else if len(q.retriedIDs) > 0 && !stream.queued[0].isRetry {
		window /= 2
	}
	return len(stream.active)+stream.backgroundCount < window && (!q.isResumed || measureFetches(stream.active) < resumedControlBytes)
}

func (q *fetchQueue) startFetches() error {
	maps.DeleteFunc(q.retriedIDs, func(id string, _ bool) bool { return !q.checkpoint.delivery.isPending(id) })
	for index := range q.streams {
		stream := &q.streams[index]
		for q.canStartFetch(uint64(index)) {
			f := stream.queued[0]
			stream.queued[0], stream.queued = nil, stream.queued[1:]
			message := q.buildFetch(f)
			if busy, isBusy := errors.AsType[*blob.BusyError](f.failure); isBusy {
				q.waitForHolder(f, busy.Holder)
			} else if message == nil {
				q.finishFetch(f)
			} else {
				q.recordFetchStart(f)
				stream.active = append(stream.active, f)
				if err := tryEnqueue(q.outbox, message); err != nil {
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
func (q *fetchQueue) buildFetch(f *fetch) *protocol.Fetch {
	message := &protocol.Fetch{ID: f.download.id, Stream: f.stream, Revisions: f.revisions, SHA256: f.attachment.SHA256}
	switch {
	case f.download.isRemoved || f.download.failure != nil:
		return nil
	case f.stagedTransfer != nil:
		f.stagedTransfer.describeFetch(message, q.isResumed)
	case len(f.revisions) == 0 && q.areAttachmentsPaused():
		f.failure = ErrAttachmentsPaused
		return nil
	case len(f.revisions) == 0:
		if sought := f.download.sought; sought != nil {
			f.upload, f.failure = q.options.Handle.ResumeSearchDownload(*sought)
			message.SoughtLength = uint64(sought.Length)
		} else {
			f.upload, f.failure = q.options.Handle.ResumeDownload(f.download.id, f.attachment)
			q.options.Handle.SetAwaitedVersion(f.download.id, f.attachment, f.download.version)
			message.IsOptional = q.options.OnDemand && !f.attachment.RequiresProof
		}
		if f.upload == nil {
			return nil
		}
		message.Offset, f.syncTime = uint64(f.upload.Offset()), time.Now()
		q.setRemainingBytes(f, f.attachment.Length-f.upload.Offset())
	}
	return message
}

func (q *fetchQueue) handleChunk(ctx context.Context, chunk *protocol.Chunk) error {
	defer q.engine.framer.RecycleChunk(chunk)
	stream := &q.streams[chunk.Stream]
	if len(stream.active) == 0 || len(chunk.Bodies) > 0 {
		return fmt.Errorf("%w: a chunk that was not requested", protocol.ErrMalformed)
	}
	f := stream.active[0]
	q.waits.recordChunk(len(chunk.Data))
	if f.upload != nil && q.areAttachmentsPaused() {
		return ErrAttachmentsPaused // Only the end of the session stops the sender.
	}
	if f.failure == nil && !f.download.isRemoved {
		f.failure = q.storeChunk(ctx, f, chunk)
		if f.failure == nil {
			q.hasAdvanced.Store(true)
			q.receivedBytes += int64(len(chunk.Data))
			q.setRemainingBytes(f, max(0, f.remainingBytes-int64(len(chunk.Data))))
		}
	}
	if !chunk.Last {
		return nil
	}
	stream.active = slices.Delete(stream.active, 0, 1)
	if chunk.NeedsHaveSet && f.stagedTransfer != nil && f.failure == nil {
		q.requeueFetch(f)
		return nil
	}
	if f.isInterrupted() {
		q.finishFetch(f)
		return nil
	}
	isMissingUpstream := errors.Is(f.failure, store.ErrContentMissing) && q.hasUpstreamPeer()
	if f.upload != nil && errors.Is(f.failure, store.ErrNotDownloaded) && !isMissingUpstream && q.replaceUndownloadedContent(ctx, f) {
		return nil
	}
	if f.upload != nil && q.replaceLostContent(ctx, f) {
		return nil
	}
	if f.upload != nil && f.failure == nil && !f.download.isRemoved {
		// A session between hubs carries the attachments of all their clients, so its fsyncs must overlap as theirs do.
		if q.local.Peer || q.database.Blobs().HasBucket() {
			q.startBackgroundFetch(ctx, f, f.commitUpload)
			return nil
		}
		f.failure = f.commitUpload()
	}
	q.finishFetch(f)
	return nil
}

func (f *fetch) commitUpload() error {
	release, err := f.upload.Commit()
	if err == nil {
		release() // The store keeps a download until its document is merged.
	}
	return err
}

// startBackgroundFetch completes f with work, which waits for another server or the disk, while documents continue to arrive.
func (q *fetchQueue) startBackgroundFetch(ctx context.Context, f *fetch, work func() error) {
	if q.completions == nil {
		q.completions = make(chan *fetch)
	}
	q.streams[f.stream].backgroundCount++
	go func() {
		f.failure = work()
		select {
		case q.completions <- f:
		case <-ctx.Done():
		}
	}()
}

func (q *fetchQueue) hasBackgroundFetches() bool {
	for index := range q.streams {
		if q.streams[index].backgroundCount > 0 {
			return true
		}
	}
	return false
}

func (q *fetchQueue) finishBackgroundFetch(f *fetch) {
	q.streams[f.stream].backgroundCount--
	q.finishFetch(f)
}

func (q *fetchQueue) storeChunk(ctx context.Context, f *fetch, chunk *protocol.Chunk) error {
	switch {
	case chunk.Failure != "":
		return convertChunkFailure(chunk)
	case f.stagedTransfer != nil:
		return q.storeStagedTransferChunk(ctx, f, chunk)
	}
	if _, err := f.upload.Write(chunk.Data); err != nil {
		return err
	}
	if sought := f.download.sought; sought != nil {
		q.database.RecordSearchProgress(*sought)
	}
	if chunk.Last || time.Since(f.syncTime) < uploadSyncInterval {
		return nil
	}
	f.syncTime = time.Now()
	return f.upload.Sync()
}

func (q *fetchQueue) stageBodies(id string, revisions []revtree.RevisionID, bodies [][]byte) error {
	var staged []store.StagedBody
	for i, body := range bodies[:min(len(bodies), len(revisions))] {
		if body != nil {
			staged = append(staged, store.StagedBody{Revision: revisions[i], Body: body})
		}
	}
	return q.options.Handle.StageBodies(id, staged)
}

func (q *fetchQueue) finishFetch(f *fetch) {
	if f.upload != nil {
		_ = f.upload.Close()
	}
	if f.isInterrupted() {
		f.upload, f.failure, f.isCancelled = nil, nil, false
		f.interruptionCount++
		q.requeueFetch(f)
		return
	}
	q.requeueFollowers(f)
	q.setRemainingBytes(f, 0)
	d := f.download
	if errors.Is(f.failure, store.ErrAbsentInFleet) && d.sought == nil {
		d.unobtainable = append(d.unobtainable, store.SoughtAttachment{ID: d.id, SHA256: f.attachment.SHA256, Length: f.attachment.Length})
		d.isAbsenceUnconfirmed = d.isAbsenceUnconfirmed || errors.Is(f.failure, store.ErrAbsenceUnconfirmed)
	} else if errors.Is(f.failure, errHeldByHub) {
		d.uploadedBlobs = append(d.uploadedBlobs, f.attachment.SHA256)
	} else if f.failure != nil {
		d.failure = f.failure
	} else if f.revisions != nil && !d.isRemoved && d.failure == nil {
		q.queueBodyFetch(d)
	}
	d.fetchCount--
	if d.fetchCount == 0 {
		q.fetchedDownloads = append(q.fetchedDownloads, d)
	}
}

// flushFetches stores the received parts of staged transfers.
func (q *fetchQueue) flushFetches() {
	for _, stream := range q.streams {
		if len(stream.active) == 0 {
			continue
		}
		if f := stream.active[0]; f.stagedTransfer != nil && f.failure == nil && !f.download.isRemoved {
			f.failure = q.staging.flushStagedTransfer(f.stagedTransfer)
		}
	}
}

func (q *fetchQueue) closeUploads() {
	for _, wait := range q.waits.entries {
		wait.stopWake()
	}
	for _, stream := range q.streams {
		for _, f := range stream.active {
			if f.upload != nil {
				_ = f.upload.Close()
			}
		}
	}
}

// queueBodyFetch asks for the next of the missing bodies of d, if any.
func (q *fetchQueue) queueBodyFetch(d *download) {
	count := min(len(d.missingBodies), fetchRevisionCount)
	if count == 0 {
		return
	} else if q.isResumed {
		count = min(count, resumedFetchRevisionCount)
	}
	f, length := &fetch{download: d, revisions: d.missingBodies[:count:count]}, max(store.MaxTransferBodyBytes, len(d.missingBodies)*documentWorkBytes)
	d.missingBodies = d.missingBodies[count:]
	f.stagedTransfer = q.staging.openStagedTransfer(d.id, bodiesItemName)
	q.queueFetch(f, int64(length))
}

func (q *fetchQueue) storeStagedTransferChunk(ctx context.Context, f *fetch, chunk *protocol.Chunk) error {
	stagedTransfer := f.stagedTransfer
	if chunk.NeedsHaveSet {
		if chunk.HaveSetOffset >= uint64(len(stagedTransfer.haveSet)) || int(chunk.HaveSetOffset) == stagedTransfer.haveSetOffset {
			return fmt.Errorf("%w: offset %d in a have set of %d bytes", protocol.ErrMalformed, chunk.HaveSetOffset, len(stagedTransfer.haveSet))
		}
		stagedTransfer.haveSetOffset = int(chunk.HaveSetOffset)
		return nil
	}
	if content := chunk.StagedTransfer; content != nil {
		if !stagedTransfer.header.matchesRange(content) || content.Offset == 0 {
			q.staging.restartStagedTransfer(stagedTransfer, content.SHA256, content.Length)
		}
		if stagedTransfer.name == stateItemName {
			f.download.isRestored = chunk.IsRetained
			if !chunk.IsRetained {
				q.checkpoint.setStagedState(f.download.id, stagedTransfer.header.getDigest())
			}
		}
		q.setRemainingBytes(f, int64(content.Length-content.Offset))
	}
	if length := uint64(stagedTransfer.storedBytes + len(stagedTransfer.unstored) + len(chunk.Data)); length > stagedTransfer.header.Length {
		return fmt.Errorf("%w: %d bytes of a staged transfer of %d", protocol.ErrMalformed, length, stagedTransfer.header.Length)
	}
	stagedTransfer.unstored = append(stagedTransfer.unstored, chunk.Data...)
	if !chunk.Last && !q.isResumed && len(stagedTransfer.unstored) < maxUnstoredBytes {
		return nil
	}
	if err := q.staging.flushStagedTransfer(stagedTransfer); err != nil || !chunk.Last || stagedTransfer.name == stateItemName {
		return err
	}
	return q.stageTransferBodies(ctx, f)
}

// stageTransferBodies returns the revisions that the staged transfer had no room for to the download.
func (q *fetchQueue) stageTransferBodies(ctx context.Context, f *fetch) error {
	d := f.download
	return useStagedTransfer(ctx, q.staging, d.id, bodiesItemName, func(_ *itemHeader, listed *protocol.Fetch, chunk *protocol.Chunk) error {
		isListed := make(map[revtree.RevisionID]bool)
		for _, revision := range listed.Revisions {
			isListed[revision] = true
		}
		d.missingBodies = slices.DeleteFunc(slices.Concat(f.revisions, d.missingBodies), func(revision revtree.RevisionID) bool { return isListed[revision] })
		if err := q.stageBodies(d.id, listed.Revisions, chunk.Bodies); err != nil {
			return err
		}
		return q.options.Handle.Staging().DeleteItems(f.stagedTransfer.key)
	})
}
