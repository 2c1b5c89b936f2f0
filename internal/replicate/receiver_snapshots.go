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

	basisPartBytes = 8 << 10
	// maxUnstoredBytes bounds the memory of a snapshot while it arrives.
	maxUnstoredBytes = 512 << 10
	// The number of bodies that one fetch asks for.
	fetchRevisionCount, resumedFetchRevisionCount = 2048, 64
)

var errSnapshotDamaged = &senderError{"the content does not match its SHA-256"}

// incomingSnapshot is a snapshot of which the first storedBytes are staged under key.
type incomingSnapshot struct {
	name        string
	key         store.StagedKey
	header      itemHeader
	storedBytes int
	unstored    []byte

	basis []byte
	// basisOffset is how much of a large basis the sender holds. It is -1 until the sender has told.
	basisOffset int
}

func (r *receiver) buildPeerKey(id, name string) store.StagedKey {
	return store.StagedKey{Group: incomingGroup, ID: id, Name: formatKey(name+"/", r.peerID)}
}

// findSnapshot describes the snapshot that is staged for the peer. Only that peer's sessions write or
// delete its key, so concurrent downloads of one document are independent.
func (r *receiver) findSnapshot(id, name string) (store.StagedKey, stagedItem) {
	key := r.buildPeerKey(id, name)
	return key, readStagedItem(r.options.Handle, key, 0)
}

func (r *receiver) openSnapshot(id, name string) *incomingSnapshot {
	key, item := r.findSnapshot(id, name)
	return &incomingSnapshot{name: name, key: key, header: item.itemHeader, storedBytes: item.storedBytes, basisOffset: -1}
}

// adoptSnapshot copies what another peer has sent of the state of id, if that is more of the same
// bytes or isFirstAttempt. A later attempt could bring back a state that was merged already.
// Hubs with equal states produce equal snapshots, so a download continues after a failover. If they
// differ, the first chunk restarts it.
func (r *receiver) adoptSnapshot(id string, isFirstAttempt bool) {
	ownKey, own := r.findSnapshot(id, stateItemName)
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

// restartSnapshot makes snapshot receive other content from its start.
func (r *receiver) restartSnapshot(snapshot *incomingSnapshot, sha [32]byte, length uint64) {
	snapshot.header = itemHeader{SHA256: sha, Length: length, PeerID: r.peerID, Epoch: getCurrentEpoch(r.peer), FeedEnd: r.checkpoint.delivery.feedEnd}
	snapshot.storedBytes, snapshot.unstored = 0, nil
}

func (r *receiver) flushSnapshot(snapshot *incomingSnapshot) error {
	if len(snapshot.unstored) == 0 {
		return nil
	}
	if length := int64(snapshot.header.Length); snapshot.storedBytes == 0 && length > firstSegmentBytes {
		// The staged copy and the merged one exist together.
		if err := r.database.CheckDocumentSpace(2 * length); err != nil {
			return err
		}
	}
	err := r.writeItem(snapshot.key, &snapshot.header, snapshot.storedBytes, snapshot.unstored)
	snapshot.storedBytes, snapshot.unstored = snapshot.storedBytes+len(snapshot.unstored), snapshot.unstored[:0]
	return err
}

// stageTransfer stores a reply as if it had arrived in a snapshot.
func (r *receiver) stageTransfer(incoming *store.Incoming) error {
	document := protocol.Document{Kind: protocol.KindTransfer, Data: incoming.Transfer}
	item, err := r.encodeSnapshot(false, new(protocol.Attestations), &protocol.Documents{Documents: []protocol.Document{document}})
	if err != nil {
		return err
	}
	snapshot := r.openSnapshot(incoming.ID, stateItemName)
	r.restartSnapshot(snapshot, item.SHA256, item.Length)
	r.checkpoint.setStagedState(incoming.ID, item.getDigest())
	snapshot.unstored = item.content
	return r.flushSnapshot(snapshot)
}

// queueStateFetch records the request, so that a later session continues without a round trip.
// The record includes a large basis, whose parts must stay the same while the document changes here.
func (r *receiver) queueStateFetch(d *download, basis []byte, length int64) {
	key, request := r.buildPeerKey(d.id, basisItemName), stagedItem{itemHeader: itemHeader{Length: uint64(max(length, int64(len(basis)), 1))}}
	if len(basis) > maxInlineBasisBytes || r.attempts[d.id].staged != nil {
		request.content = basis
	}
	if stored := r.readItem(key); stored.Length != request.Length || len(stored.content) < len(request.content) {
		_ = r.writeItem(key, &request.itemHeader, 0, request.content) // The document is requested again if this fails.
	}
	r.adoptSnapshot(d.id, d.isFirstAttempt)
	f := &fetch{download: d, snapshot: r.openSnapshot(d.id, stateItemName)}
	f.snapshot.basis = basis
	r.queueFetch(f, length)
	if f.snapshot.storedBytes > 0 {
		r.fetches.setRemainingBytes(f, int64(f.snapshot.header.Length)-int64(f.snapshot.storedBytes))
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
		f.snapshot = r.openSnapshot(d.id, bodiesItemName)
	}
	r.queueFetch(f, int64(length))
}

func (s *incomingSnapshot) describeFetch(message *protocol.Fetch, splitsBasis bool) {
	message.SHA256, message.Offset = s.header.SHA256, uint64(s.storedBytes)
	message.IsState, message.Basis = s.name == stateItemName, s.basis
	if !splitsBasis || len(s.basis) <= maxInlineBasisBytes {
		return
	}
	message.Basis, message.BasisRange = nil, &protocol.ContentRange{SHA256: sha256.Sum256(s.basis), Length: uint64(len(s.basis))}
	if s.basisOffset >= 0 {
		message.Basis, message.BasisRange.Offset = s.basis[s.basisOffset:min(s.basisOffset+basisPartBytes, len(s.basis))], uint64(s.basisOffset)
	}
}

func (r *receiver) storeSnapshotChunk(ctx context.Context, f *fetch, chunk *protocol.Chunk) error {
	snapshot := f.snapshot
	if chunk.NeedsBasis {
		if chunk.BasisOffset >= uint64(len(snapshot.basis)) || int(chunk.BasisOffset) == snapshot.basisOffset {
			return fmt.Errorf("%w: offset %d in a basis of %d bytes", protocol.ErrMalformed, chunk.BasisOffset, len(snapshot.basis))
		}
		snapshot.basisOffset = int(chunk.BasisOffset)
		return nil
	}
	if content := chunk.Snapshot; content != nil {
		if !snapshot.header.matchesRange(content) || content.Offset == 0 {
			r.restartSnapshot(snapshot, content.SHA256, content.Length)
		}
		if snapshot.name == stateItemName {
			f.download.isRestored = chunk.IsRetained
			if !chunk.IsRetained {
				r.checkpoint.setStagedState(f.download.id, snapshot.header.getDigest())
			}
		}
		r.fetches.setRemainingBytes(f, int64(content.Length-content.Offset))
	}
	if length := uint64(snapshot.storedBytes + len(snapshot.unstored) + len(chunk.Data)); length > snapshot.header.Length {
		return fmt.Errorf("%w: %d bytes of a snapshot of %d", protocol.ErrMalformed, length, snapshot.header.Length)
	}
	snapshot.unstored = append(snapshot.unstored, chunk.Data...)
	if !chunk.Last && !r.isResumed && len(snapshot.unstored) < maxUnstoredBytes {
		return nil
	}
	if err := r.flushSnapshot(snapshot); err != nil || !chunk.Last || snapshot.name == stateItemName {
		return err
	}
	return r.stageSnapshotBodies(ctx, f)
}

// useSnapshot passes the two messages of a staged snapshot to use. A large one takes one of
// Engine.largeSnapshots meanwhile. One that is damaged or malformed is deleted, and is errSnapshotDamaged.
func useSnapshot[A, B protocol.Message](ctx context.Context, r *receiver, id, name string, use func(*itemHeader, A, B) error) error {
	key, item := r.findSnapshot(id, name)
	isReserved := false
	defer func() {
		if isReserved {
			r.engine.largeSnapshots.Release(1)
		}
	}()
	reserve := func(byteCount int64) (err error) {
		if byteCount > largeFrameBytes && !isReserved {
			err = r.engine.largeSnapshots.Acquire(ctx, 1)
			isReserved = err == nil
		}
		return err
	}
	if reserve(int64(item.storedBytes)) == nil {
		item = r.readItem(key)
	}
	if item.isComplete() {
		content := bytes.NewReader(item.content)
		first, firstErr := readSnapshotFrame[A](&r.engine.framer, content, reserve)
		second, secondErr := readSnapshotFrame[B](&r.engine.framer, content, reserve)
		if firstErr == nil && secondErr == nil {
			return use(&item.itemHeader, first, second)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	_ = r.options.Handle.DeleteStaged(key)
	return errSnapshotDamaged
}

// stageSnapshotBodies returns the revisions that the snapshot had no room for to the download.
func (r *receiver) stageSnapshotBodies(ctx context.Context, f *fetch) error {
	d := f.download
	return useSnapshot(ctx, r, d.id, bodiesItemName, func(_ *itemHeader, listed *protocol.Fetch, chunk *protocol.Chunk) error {
		isListed := make(map[revtree.RevisionID]bool)
		for _, revision := range listed.Revisions {
			isListed[revision] = true
		}
		d.missingBodies = slices.DeleteFunc(slices.Concat(f.revisions, d.missingBodies), func(revision revtree.RevisionID) bool { return isListed[revision] })
		if err := r.stageBodies(d.id, listed.Revisions, chunk.Bodies); err != nil {
			return err
		}
		return r.options.Handle.DeleteStaged(f.snapshot.key)
	})
}

// mergeStagedState also tells whether that state includes every change that the peer has offered.
func (r *receiver) mergeStagedState(ctx context.Context, id string) (result store.MergeResult, isCurrent bool, err error) {
	err = useSnapshot(ctx, r, id, stateItemName, func(header *itemHeader, attestations *protocol.Attestations, message *protocol.Documents) error {
		isCurrent = header.getDigest() == r.checkpoint.stagedStates[id]
		if len(message.Documents) != 1 {
			result.Err = fmt.Errorf("%w: a snapshot of %d documents", protocol.ErrMalformed, len(message.Documents))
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
			isOwnPosition := header.PeerID == r.peerID && header.Epoch == getCurrentEpoch(r.peer)
			if watermark := &r.checkpoint.delivery; result.Err == nil && !result.IsIncomplete && isOwnPosition && watermark.isPending(id) {
				watermark.setPending(id, max(watermark.pending[id], header.FeedEnd))
			}
			return nil
		})
	})
	if errors.Is(err, errSnapshotDamaged) {
		return store.MergeResult{Err: err}, false, nil
	}
	if err == nil && r.servesSubscriber() && isStaleState(&result) {
		err = r.repeatRemovals([]string{id})
	}
	return result, isCurrent, err
}
