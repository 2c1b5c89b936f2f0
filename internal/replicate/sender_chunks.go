package replicate

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// leaseRenewalInterval is well below the time for which the store keeps a served attachment.
const leaseRenewalInterval = time.Minute

var errFetchCancelled = errors.New("the receiver has cancelled the fetch")

// fetchServer answers fetches with chunks, serving the streams in turn.
type fetchServer struct {
	*session
	writer     *bulkWriter
	pages      *pageQueue
	feed       *feedScanner
	encoder    *documentEncoder
	retention  *retentionStore
	streams    [protocol.StreamCount][]*outgoingFetch
	lastStream uint64
}

// outgoingFetch is a fetch that is not fully answered.
type outgoingFetch struct {
	*protocol.Fetch
	// queuedBytes is its share of session.queuedBytes.
	queuedBytes int64
	attachment  io.ReadSeekCloser
	// opening is set if the attachment's content comes over the network.
	opening        *attachmentOpening
	stagedTransfer *outgoingStagedTransfer
	// leasedBlob, unless zero, is an attachment of the state that the peer is fetching.
	leasedBlob [32]byte
	leaseTime  time.Time
	// isCancelled tells that the peer gets the attachment in another session.
	isCancelled bool
}

func measureFetch(m *protocol.Fetch) int64 {
	return int64(len(m.Revisions)*revisionBytes + len(m.HaveSet))
}

func (s *fetchServer) handleFetch(m *protocol.Fetch) error {
	if m.Stream == 0 {
		return newUnexpectedError(m)
	}
	if m.IsCancellation {
		s.cancelFetch(m)
		return nil
	}
	if len(s.streams[m.Stream]) >= getFetchWindow(m.Stream) {
		return errWindow
	}
	f := &outgoingFetch{Fetch: m, queuedBytes: measureFetch(m)}
	if !m.IsState && len(m.Revisions) == 0 {
		f.leasedBlob = m.SHA256
		s.leaseAttachment(f) // The document may change before the fetches ahead of f are answered.
	}
	s.streams[m.Stream] = append(s.streams[m.Stream], f)
	s.startOpenings(m.Stream)
	return nil
}

func (s *fetchServer) cancelFetch(m *protocol.Fetch) {
	s.queuedBytes.Add(-measureFetch(m))
	for _, f := range s.streams[m.Stream] {
		if !f.isCancelled && f.ID == m.ID && f.leasedBlob == m.SHA256 {
			f.isCancelled = true
			if f.opening != nil {
				f.opening.cancel()
			}
			return
		}
	}
}

// selectStream returns the stream whose turn it is, or false if none is ready.
func (s *fetchServer) selectStream() (uint64, bool) {
	for step := range uint64(protocol.StreamCount) {
		if stream := (s.lastStream + 1 + step) % protocol.StreamCount; s.isStreamReady(stream) {
			return stream, true
		}
	}
	return 0, false
}

// sendChunk sends the next part of the reply to the oldest fetch of stream.
func (s *fetchServer) sendChunk(ctx context.Context, stream uint64) error {
	f, chunk := s.streams[stream][0], &protocol.Chunk{Stream: stream}
	var frame *protocol.Buffer
	encodeChunk := func() (err error) {
		buffer := s.engine.framer.GetBuffer()
		defer s.engine.framer.PutBuffer(buffer)
		if err := s.readChunk(f, chunk, buffer); err != nil {
			if errors.Is(err, store.ErrContentMissing) {
				err = store.ErrContentMissing // A receiver of release 0.4.0 compares its text.
			}
			*chunk = protocol.Chunk{Stream: stream, Last: true, Failure: err.Error(), FailureCode: describeError(err, chunkErrors).code}
		}
		frame, err = s.connection.encodeFrame(chunk)
		return err
	}
	var err error
	if f.opening == nil {
		err = s.schedule(ctx, encodeChunk)
	} else {
		err = encodeChunk() // A wait for the object store must not hold a slot that other sessions need.
	}
	// As in encodeDocuments, nothing that was read after a cancellation may be sent.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	s.renewLeases(stream)
	if s.isResumed && !chunk.Last || f.stagedTransfer != nil && time.Since(f.stagedTransfer.startTime) > retentionDelay {
		s.retention.retainStagedTransfer(f)
	}
	if chunk.Last {
		s.finishFetch(f)
		s.startOpenings(stream)
	}
	if stream != smallStream {
		s.lastStream, s.writer.chunkCredit = stream, max(0, s.writer.chunkCredit)-len(frame.Data)
	}
	return s.writer.writeBulkFrame(frame, true)
}

func (s *fetchServer) readChunk(f *outgoingFetch, chunk *protocol.Chunk, buffer *protocol.Buffer) (err error) {
	switch {
	case !f.IsState && len(f.Revisions) == 0:
		return s.readAttachmentChunk(f, chunk, buffer)
	case f.stagedTransfer == nil:
		if err := s.openStagedTransfer(f, chunk); err != nil || chunk.NeedsHaveSet {
			chunk.Last = true
			return err
		}
	}
	return s.readStagedTransferChunk(f.stagedTransfer, chunk)
}

// readBodies returns the bodies of the leading revisions of fetch, with nil for each that is neither a leaf nor retained.
func (s *fetchServer) readBodies(fetch *protocol.Fetch, buffer *protocol.Buffer, maxBytes int) (bodies [][]byte, err error) {
	appendBody := func(body []byte) (hasRoom bool) {
		buffer.Data = append(buffer.Data, body...)
		bodies = append(bodies, buffer.Data[len(buffer.Data)-len(body):])
		return len(buffer.Data) < maxBytes
	}
	for hasRoom := true; hasRoom && err == nil && len(bodies) < len(fetch.Revisions); {
		isSuperseded := false
		hasRoom = false
		err = s.options.Handle.ReadBodies(fetch.ID, fetch.Revisions[len(bodies):], func(_ revtree.RevisionID, body []byte) bool {
			isSuperseded = body == nil
			return !isSuperseded && appendBody(body)
		})
		if isSuperseded && s.canReadDocument(fetch.ID) {
			hasRoom = appendBody(s.retention.readRetainedBody(fetch.ID, fetch.Revisions[len(bodies)]))
		} else if isSuperseded {
			return append(bodies, make([][]byte, len(fetch.Revisions)-len(bodies))...), err
		}
	}
	return bodies, err
}

func (s *fetchServer) readAttachmentChunk(f *outgoingFetch, chunk *protocol.Chunk, buffer *protocol.Buffer) error {
	if f.isCancelled {
		return errFetchCancelled
	}
	if f.attachment == nil {
		attachment, err := s.openAttachment(f)
		if err != nil {
			return err
		}
		f.attachment = attachment
		if _, err := attachment.Seek(int64(min(f.Offset, math.MaxInt64)), io.SeekStart); err != nil {
			return err
		}
	}
	// This follows the opening, because content that is not here need not cross the link.
	if s.areAttachmentsPaused() {
		return ErrAttachmentsPaused
	}
	size := s.writer.computeChunkBytes()
	buffer.Data = slices.Grow(buffer.Data, size)[:size]
	count, err := io.ReadFull(f.attachment, buffer.Data)
	chunk.Data = buffer.Data[:count]
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		chunk.Last, err = true, nil
	}
	return err
}

// leaseAttachment keeps the attachments of the state that f belongs to, even if they are superseded.
func (s *fetchServer) leaseAttachment(f *outgoingFetch) {
	f.leaseTime = time.Now()
	_ = s.options.Handle.LeaseAttachment(s.retention.getPeerGroup(), f.ID, f.leasedBlob) // The opening of the attachment reports the error.
}

func (s *fetchServer) renewLeases(stream uint64) {
	for _, f := range s.streams[stream] {
		if f.leasedBlob != [32]byte{} && time.Since(f.leaseTime) >= leaseRenewalInterval {
			s.leaseAttachment(f)
		}
	}
}

// finishFetch precedes the write of the last chunk of f.
func (s *fetchServer) finishFetch(f *outgoingFetch) {
	if f.opening != nil {
		f.opening.cancel()
	} else if f.attachment != nil {
		_ = f.attachment.Close()
	}
	if f.stagedTransfer != nil {
		s.engine.heldStagedTransfers.Release(f.stagedTransfer.heldBytes)
		if f.stagedTransfer.unpin != nil {
			f.stagedTransfer.unpin()
		}
	}
	switch {
	case f.stagedTransfer == nil || !f.stagedTransfer.isStored:
	case s.pages.isPeerSettled():
		s.retention.deleteReference(f.stagedTransfer.key) // The peer has merged a later state, and sends no further acknowledgement.
	default:
		if s.retention.sentStagedTransfers == nil {
			s.retention.sentStagedTransfers = make(map[store.StagedKey]int64)
		}
		s.retention.sentStagedTransfers[f.stagedTransfer.key] = s.connection.bytesWritten.Load()
	}
	s.queuedBytes.Add(-f.queuedBytes)
	s.streams[f.Stream] = slices.Delete(s.streams[f.Stream], 0, 1)
}

// abandonFetches retains what the peer has begun to receive.
func (s *fetchServer) abandonFetches() {
	for _, fetches := range s.streams {
		for _, f := range fetches {
			if f.opening != nil {
				f.opening.cancel()
			}
		}
		if len(fetches) > 0 {
			s.retention.retainStagedTransfer(fetches[0])
			s.finishFetch(fetches[0])
		}
	}
}
