package replicate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	incomingGroup                 = "incoming"
	stateItemName, bodiesItemName = "state", "bodies"

	haveSetPartBytes = 8 << 10
	// maxUnstoredBytes bounds the memory of a staged transfer while it arrives.
	maxUnstoredBytes = 512 << 10
	// The number of bodies that one fetch asks for.
	fetchRevisionCount, resumedFetchRevisionCount = 2048, 64
)

var errStagedTransferDamaged = &senderError{"the content does not match its SHA-256"}

// incomingStagedTransfer is a staged transfer of which the first storedBytes are staged under key.
type incomingStagedTransfer struct {
	name        string
	key         store.StagedKey
	header      itemHeader
	storedBytes int
	unstored    []byte

	haveSet []byte
	// haveSetOffset is how much of a large have set the sender holds. It is -1 until the sender has told.
	haveSetOffset int
}

func (r *receiver) buildPeerKey(id, name string) store.StagedKey {
	return store.StagedKey{Group: incomingGroup, ID: id, Name: formatKey(name+"/", r.peerID)}
}

// findStagedTransfer describes the staged transfer that is staged for the peer. Only that peer's sessions write or
// delete its key, so concurrent downloads of one document are independent.
func (r *receiver) findStagedTransfer(id, name string) (store.StagedKey, stagedItem) {
	key := r.buildPeerKey(id, name)
	return key, readStagedItem(r.options.Handle, key, 0)
}

func (r *receiver) openStagedTransfer(id, name string) *incomingStagedTransfer {
	key, item := r.findStagedTransfer(id, name)
	return &incomingStagedTransfer{name: name, key: key, header: item.itemHeader, storedBytes: item.storedBytes, haveSetOffset: -1}
}

// adoptStagedTransfer copies what another peer has sent of the state of id, if that is more of the same
// bytes or isFirstAttempt. A later attempt could bring back a state that was merged already.
// Hubs with equal states produce equal staged transfers, so a download continues after a failover. If they
// differ, the first chunk restarts it.
func (r *receiver) adoptStagedTransfer(id string, isFirstAttempt bool) {
	ownKey, own := r.findStagedTransfer(id, stateItemName)
	keys, _ := r.options.Handle.ListStagedDocument(id) // The download starts at 0 if this fails.
	for _, key := range keys {
		if key == ownKey || key.Group != incomingGroup || !strings.HasPrefix(key.Name, stateItemName) {
			continue
		}
		other := r.readItem(key)
		isLonger := other.storedBytes > own.storedBytes && (isFirstAttempt || other.SHA256 == own.SHA256)
		if isLonger && r.writeItem(ownKey, &other.itemHeader, 0, other.content) == nil {
			own = other
		}
	}
}

// restartStagedTransfer makes staged transfer receive other content from its start.
func (r *receiver) restartStagedTransfer(stagedTransfer *incomingStagedTransfer, sha [32]byte, length uint64) {
	stagedTransfer.header = itemHeader{SHA256: sha, Length: length, PeerID: r.peerID, Epoch: r.peer.GetCurrentEpochID(), FeedEnd: r.checkpoint.delivery.feedEnd}
	stagedTransfer.storedBytes, stagedTransfer.unstored = 0, nil
}

func (r *receiver) flushStagedTransfer(stagedTransfer *incomingStagedTransfer) error {
	if len(stagedTransfer.unstored) == 0 {
		return nil
	}
	if length := int64(stagedTransfer.header.Length); stagedTransfer.storedBytes == 0 && length > firstSegmentBytes {
		// The staged copy and the merged one exist together.
		if err := r.database.CheckDocumentSpace(2 * length); err != nil {
			return err
		}
	}
	err := r.writeItem(stagedTransfer.key, &stagedTransfer.header, stagedTransfer.storedBytes, stagedTransfer.unstored)
	stagedTransfer.storedBytes, stagedTransfer.unstored = stagedTransfer.storedBytes+len(stagedTransfer.unstored), stagedTransfer.unstored[:0]
	return err
}

// stageTransfer stores a reply as if it had arrived in a staged transfer.
func (r *receiver) stageTransfer(incoming *store.Incoming) error {
	document := protocol.Document{Kind: protocol.KindTransfer, Data: incoming.Transfer}
	item, err := r.encodeStagedTransfer(false, new(protocol.Attestations), &protocol.Documents{Documents: []protocol.Document{document}})
	if err != nil {
		return err
	}
	stagedTransfer := r.openStagedTransfer(incoming.ID, stateItemName)
	r.restartStagedTransfer(stagedTransfer, item.SHA256, item.Length)
	r.checkpoint.setStagedState(incoming.ID, item.getDigest())
	stagedTransfer.unstored = item.content
	return r.flushStagedTransfer(stagedTransfer)
}

// queueStateFetch records the request, so that a later session continues without a round trip.
// The record includes a large have set, whose parts must stay the same while the document changes here.
func (r *receiver) queueStateFetch(d *download, haveSet []byte, length int64) {
	key, request := r.buildPeerKey(d.id, haveSetItemName), stagedItem{itemHeader: itemHeader{Length: uint64(max(length, int64(len(haveSet)), 1))}}
	if len(haveSet) > maxInlineHaveSetBytes || r.attempts[d.id].staged != nil {
		request.content = haveSet
	}
	if stored := r.readItem(key); stored.Length != request.Length || len(stored.content) < len(request.content) {
		_ = r.writeItem(key, &request.itemHeader, 0, request.content) // The document is requested again if this fails.
	}
	r.adoptStagedTransfer(d.id, d.isFirstAttempt)
	f := &fetch{download: d, stagedTransfer: r.openStagedTransfer(d.id, stateItemName)}
	f.stagedTransfer.haveSet = haveSet
	r.queueFetch(f, length)
	if f.stagedTransfer.storedBytes > 0 {
		r.fetches.setRemainingBytes(f, int64(f.stagedTransfer.header.Length)-int64(f.stagedTransfer.storedBytes))
	}
}

// queueBodyFetch asks for the next of the missing bodies of d, if any.
func (r *receiver) queueBodyFetch(d *download) {
	count := min(len(d.missingBodies), fetchRevisionCount)
	if count == 0 {
		return
	} else if r.isResumed {
		count = min(count, resumedFetchRevisionCount)
	}
	f, length := &fetch{download: d, revisions: d.missingBodies[:count:count]}, max(store.MaxTransferBodyBytes, len(d.missingBodies)*documentWorkBytes)
	d.missingBodies = d.missingBodies[count:]
	if r.canResume() {
		f.stagedTransfer = r.openStagedTransfer(d.id, bodiesItemName)
	}
	r.queueFetch(f, int64(length))
}

func (s *incomingStagedTransfer) describeFetch(message *protocol.Fetch, splitsHaveSet bool) {
	message.SHA256, message.Offset = s.header.SHA256, uint64(s.storedBytes)
	message.IsState, message.HaveSet = s.name == stateItemName, s.haveSet
	if !splitsHaveSet || len(s.haveSet) <= maxInlineHaveSetBytes {
		return
	}
	message.HaveSet, message.HaveSetRange = nil, &protocol.ContentRange{SHA256: sha256.Sum256(s.haveSet), Length: uint64(len(s.haveSet))}
	if s.haveSetOffset >= 0 {
		message.HaveSet, message.HaveSetRange.Offset = s.haveSet[s.haveSetOffset:min(s.haveSetOffset+haveSetPartBytes, len(s.haveSet))], uint64(s.haveSetOffset)
	}
}

func (r *receiver) storeStagedTransferChunk(ctx context.Context, f *fetch, chunk *protocol.Chunk) error {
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
			r.restartStagedTransfer(stagedTransfer, content.SHA256, content.Length)
		}
		if stagedTransfer.name == stateItemName {
			f.download.isRestored = chunk.IsRetained
			if !chunk.IsRetained {
				r.checkpoint.setStagedState(f.download.id, stagedTransfer.header.getDigest())
			}
		}
		r.fetches.setRemainingBytes(f, int64(content.Length-content.Offset))
	}
	if length := uint64(stagedTransfer.storedBytes + len(stagedTransfer.unstored) + len(chunk.Data)); length > stagedTransfer.header.Length {
		return fmt.Errorf("%w: %d bytes of a staged transfer of %d", protocol.ErrMalformed, length, stagedTransfer.header.Length)
	}
	stagedTransfer.unstored = append(stagedTransfer.unstored, chunk.Data...)
	if !chunk.Last && !r.isResumed && len(stagedTransfer.unstored) < maxUnstoredBytes {
		return nil
	}
	if err := r.flushStagedTransfer(stagedTransfer); err != nil || !chunk.Last || stagedTransfer.name == stateItemName {
		return err
	}
	return r.stageTransferBodies(ctx, f)
}

// useStagedTransfer passes the two messages of a staged transfer to use. A large one takes one of
// Engine.largeStagedTransfers meanwhile. One that is damaged or malformed is deleted, and is errStagedTransferDamaged.
func useStagedTransfer[A, B protocol.Message](ctx context.Context, r *receiver, id, name string, use func(*itemHeader, A, B) error) error {
	key, item := r.findStagedTransfer(id, name)
	isReserved := false
	defer func() {
		if isReserved {
			r.engine.largeStagedTransfers.Release(1)
		}
	}()
	reserve := func(byteCount int64) (err error) {
		if byteCount > largeFrameBytes && !isReserved {
			err = r.engine.largeStagedTransfers.Acquire(ctx, 1)
			isReserved = err == nil
		}
		return err
	}
	if reserve(int64(item.storedBytes)) == nil {
		item = r.readItem(key)
	}
	if item.isComplete() {
		content := bytes.NewReader(item.content)
		first, firstErr := readStagedTransferFrame[A](&r.engine.framer, content, reserve)
		second, secondErr := readStagedTransferFrame[B](&r.engine.framer, content, reserve)
		if firstErr == nil && secondErr == nil {
			return use(&item.itemHeader, first, second)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	_ = r.options.Handle.DeleteStaged(key)
	return errStagedTransferDamaged
}

// stageTransferBodies returns the revisions that the staged transfer had no room for to the download.
func (r *receiver) stageTransferBodies(ctx context.Context, f *fetch) error {
	d := f.download
	return useStagedTransfer(ctx, r, d.id, bodiesItemName, func(_ *itemHeader, listed *protocol.Fetch, chunk *protocol.Chunk) error {
		isListed := make(map[revtree.RevisionID]bool)
		for _, revision := range listed.Revisions {
			isListed[revision] = true
		}
		d.missingBodies = slices.DeleteFunc(slices.Concat(f.revisions, d.missingBodies), func(revision revtree.RevisionID) bool { return isListed[revision] })
		if err := r.stageBodies(d.id, listed.Revisions, chunk.Bodies); err != nil {
			return err
		}
		return r.options.Handle.DeleteStaged(f.stagedTransfer.key)
	})
}

// mergeStagedState also tells whether that state includes every change that the peer has offered.
func (r *receiver) mergeStagedState(ctx context.Context, id string) (result store.MergeResult, isCurrent bool, err error) {
	err = useStagedTransfer(ctx, r, id, stateItemName, func(header *itemHeader, attestations *protocol.Attestations, message *protocol.Documents) error {
		isCurrent = header.getDigest() == r.checkpoint.stagedStates[id]
		if len(message.Documents) != 1 {
			result.Err = fmt.Errorf("%w: a staged transfer of %d documents", protocol.ErrMalformed, len(message.Documents))
			return nil
		}
		document := &message.Documents[0]
		document.ID = id
		if document.Kind == protocol.KindFailure {
			result.Err = &senderError{string(document.Data)}
		}
		incoming, isMergeable := r.convertDocument(document)
		if !isMergeable {
			return nil
		}
		if len(attestations.Signed) > 0 {
			if err := r.handleAttestations(ctx, attestations); err != nil {
				return err
			}
		}
		return r.schedule(ctx, func() error {
			batch := r.newMergeBatch()
			batch.Origin, batch.Documents = r.options.Handle.Access().DeriveOrigin(header.Epoch), []store.Incoming{incoming}
			results, err := r.options.Handle.Merge(batch)
			if err != nil {
				return err
			}
			result = results[0]
			isOwnPosition := header.PeerID == r.peerID && header.Epoch == r.peer.GetCurrentEpochID()
			if watermark := &r.checkpoint.delivery; result.Err == nil && !result.IsIncomplete && isOwnPosition && watermark.isPending(id) {
				watermark.setPending(id, max(watermark.pending[id], header.FeedEnd))
			}
			return nil
		})
	})
	if errors.Is(err, errStagedTransferDamaged) {
		return store.MergeResult{Err: err}, false, nil
	}
	if err == nil && r.servesSubscriber() && isStaleState(&result) {
		err = r.repeatRemovals([]string{id})
	}
	return result, isCurrent, err
}
