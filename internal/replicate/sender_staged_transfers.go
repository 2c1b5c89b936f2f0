package replicate

import (
	"context"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxStagedTransferBodyBytes holds two bodies of the largest size. The bodies of a state that needs
	// more are staged first, in staged transfers of store.MaxTransferBodyBytes.
	maxStagedTransferBodyBytes = 16 << 20
	// A session that is not resumed stores a staged transfer only if it takes this long to send.
	retentionDelay = time.Second

	haveSetItemName = "basis"
)

// outgoingStagedTransfer is the reply to a fetch of a state or of bodies. A later session rebuilds the
// same bytes if the document is unchanged, and otherwise needs the stored copy.
type outgoingStagedTransfer struct {
	stagedItem
	// key is the peer's reference to the retained copy.
	key       store.StagedKey
	startTime time.Time
	// isStored tells that retainStagedTransfer has run, with the result storeError.
	isStored   bool
	storeError error
	// heldBytes is the share of Engine.heldStagedTransfers. Without one, content is nil.
	heldBytes int64
	// unpin is set if the content is read from the stored copy.
	unpin func()
	// unsent is the part of the content from sentBytes on that is in memory.
	unsent    []byte
	sentBytes int
}

func (s *session) canReadDocument(id string) bool {
	return s.options.Handle.View(id, func(*store.Document) error { return nil }) == nil
}

// openStagedTransfer sets the content of f and describes it in chunk, unless chunk must ask for the have set.
func (s *fetchServer) openStagedTransfer(f *outgoingFetch, chunk *protocol.Chunk) (err error) {
	stagedTransfer := &outgoingStagedTransfer{startTime: time.Now()}
	if f.Offset > 0 && s.canReadDocument(f.ID) {
		s.retention.loadRetainedStagedTransfer(f, stagedTransfer)
	}
	chunk.IsRetained = stagedTransfer.isStored && !s.isCurrentRemoval(f.Fetch)
	switch {
	case stagedTransfer.isStored:
		delete(s.retention.sentStagedTransfers, stagedTransfer.key)
	case len(f.Revisions) > 0:
		stagedTransfer.stagedItem, err = s.buildBodyStagedTransfer(f.Fetch)
	default:
		haveSet := s.assembleHaveSet(f.Fetch, chunk)
		if chunk.NeedsHaveSet {
			return nil
		}
		stagedTransfer.stagedItem, err = s.buildStateStagedTransfer(f, haveSet)
	}
	if err != nil {
		return err
	}
	chunk.StagedTransfer = &protocol.ContentRange{SHA256: stagedTransfer.SHA256, Length: stagedTransfer.Length}
	if stagedTransfer.SHA256 == f.SHA256 {
		chunk.StagedTransfer.Offset = min(f.Offset, stagedTransfer.Length)
	}
	f.stagedTransfer, stagedTransfer.sentBytes = stagedTransfer, int(chunk.StagedTransfer.Offset)
	if byteCount := int64(min(len(stagedTransfer.content), heldStagedTransferFrameCount*s.engine.tuning.FrameBytes)); s.engine.heldStagedTransfers.TryAcquire(byteCount) {
		stagedTransfer.heldBytes, stagedTransfer.unsent = byteCount, stagedTransfer.content[stagedTransfer.sentBytes:]
		return nil
	}
	key := s.retention.buildReferenceKey(f.ID, stagedTransfer.SHA256)
	stagedTransfer.unpin = s.retention.getStaging().PinItems(s.options.Handle, len(stagedTransfer.content), key, getContentKey(key))
	s.retention.retainStagedTransfer(f)
	stagedTransfer.content = nil
	return stagedTransfer.storeError
}

// isCurrentRemoval tells that fetch continues a removal that would have the same bytes now. The peer requests a retained
// copy again after its merge. That brings a small state, because the have set has changed, but the same removal.
func (s *fetchServer) isCurrentRemoval(fetch *protocol.Fetch) bool {
	isRemoved := false
	_ = s.options.Handle.View(fetch.ID, func(current *store.Document) error {
		isRemoved = s.isOutsideSubscription(current.State.CurrentChannels())
		return nil
	})
	if !fetch.IsState || !isRemoved {
		return false
	}
	var haveSetRequest protocol.Chunk
	haveSet := s.assembleHaveSet(fetch, &haveSetRequest)
	if haveSetRequest.NeedsHaveSet {
		return false
	}
	current, err := s.buildStateStagedTransfer(&outgoingFetch{Fetch: fetch}, haveSet)
	return err == nil && current.SHA256 == fetch.SHA256
}

// readStagedTransferChunk sets the data of chunk to the next bytes of stagedTransfer.
func (s *fetchServer) readStagedTransferChunk(stagedTransfer *outgoingStagedTransfer, chunk *protocol.Chunk) (err error) {
	if len(stagedTransfer.unsent) == 0 && uint64(stagedTransfer.sentBytes) < stagedTransfer.Length {
		stagedTransfer.unsent, err = s.retention.getStaging().ReadItemFrom(getContentKey(stagedTransfer.key), itemHeaderBytes+stagedTransfer.sentBytes)
	}
	size := min(len(stagedTransfer.unsent), s.writer.computeChunkBytes(), int(stagedTransfer.Length)-stagedTransfer.sentBytes)
	chunk.Data, stagedTransfer.unsent, stagedTransfer.sentBytes = stagedTransfer.unsent[:size], stagedTransfer.unsent[size:], stagedTransfer.sentBytes+size
	chunk.Last = uint64(stagedTransfer.sentBytes) == stagedTransfer.Length
	return err
}

// assembleHaveSet returns the have set of a fetch, or asks in chunk for its next part. It also serves a
// document that the peer may not read: after a lost grant, only the have set entitles it to a removal.
func (s *fetchServer) assembleHaveSet(fetch *protocol.Fetch, chunk *protocol.Chunk) []byte {
	if fetch.HaveSetRange == nil {
		return fetch.HaveSet
	}
	if part := fetch.HaveSetRange; part.Length > maxHaveSetBytes || part.Offset+uint64(len(fetch.HaveSet)) > part.Length {
		return nil
	}
	key := store.StagedKey{Group: s.retention.getPeerGroup(), ID: fetch.ID, Name: haveSetItemName}
	haveSet := s.readItem(key)
	if !haveSet.matchesRange(fetch.HaveSetRange) {
		haveSet = stagedItem{itemHeader: itemHeader{SHA256: fetch.HaveSetRange.SHA256, Length: fetch.HaveSetRange.Length}}
	}
	if offset := len(haveSet.content); uint64(offset) == fetch.HaveSetRange.Offset && len(fetch.HaveSet) > 0 {
		if s.writeItem(key, &haveSet.itemHeader, offset, fetch.HaveSet) != nil {
			return nil
		}
		s.hasAdvanced.Store(true)
		haveSet.content = append(haveSet.content, fetch.HaveSet...)
	}
	if haveSet.isComplete() {
		return haveSet.content
	}
	chunk.HaveSetOffset = uint64(len(haveSet.content))
	chunk.NeedsHaveSet = chunk.HaveSetOffset < haveSet.Length
	return nil
}

func (s *fetchServer) buildStateStagedTransfer(f *outgoingFetch, haveSet []byte) (stagedItem, error) {
	requests := []store.TransferRequest{{ID: f.ID, HaveSet: haveSet, MaxBodyBytes: maxStagedTransferBodyBytes, AbbreviatesTombstones: len(haveSet) == 0 && s.abbreviatesPaths()}}
	if err := s.filterRequest(context.Background(), &requests[0]); err != nil {
		return stagedItem{}, err
	}
	batch, err := s.readRetainedState(requests)
	defer batch.releaseBuffers(&s.engine.framer)
	if err != nil {
		return stagedItem{}, err
	}
	if document := &batch.documents[0]; document.Kind == protocol.KindTransfer {
		_ = s.options.Handle.View(f.ID, func(current *store.Document) error {
			for _, leaf := range current.State.Leaves() {
				if len(leaf.Attachments) > 0 {
					f.leasedBlob = leaf.Attachments[0].SHA256
				}
			}
			return nil
		})
	}
	return s.encodeStagedTransfer(s.connection.compress, new(protocol.Attestations), &protocol.Documents{Documents: batch.documents})
}

// readRetainedState answers the only one of requests, and retains the bodies that the answer omits. The caller releases batch, also after an error.
func (s *fetchServer) readRetainedState(requests []store.TransferRequest) (batch *documentBatch, err error) {
	const maxReadCount = 4
	for readCount := 1; ; readCount++ {
		batch = s.encoder.newDocumentBatch(maxTransferBytes)
		if err := s.encoder.readDocuments(batch, requests, 0); err != nil || batch.documents[0].Kind != protocol.KindTransfer {
			return batch, err
		}
		omitted, err := revtree.ListOmittedBodies(batch.documents[0].Data, requests[0].HaveSet)
		if err != nil || len(omitted) < 2 || !s.retention.retainBodies(requests[0].ID, omitted) || readCount == maxReadCount {
			return batch, err
		}
		batch.releaseBuffers(&s.engine.framer)
	}
}

func (s *fetchServer) buildBodyStagedTransfer(fetch *protocol.Fetch) (stagedItem, error) {
	bodies, err := s.readBodies(fetch, new(protocol.Buffer), store.MaxTransferBodyBytes)
	if err != nil {
		return stagedItem{}, err
	}
	return s.encodeStagedTransfer(s.connection.compress, &protocol.Fetch{Revisions: fetch.Revisions[:len(bodies)]}, &protocol.Chunk{Bodies: bodies})
}
