package replicate

import (
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxSnapshotBodyBytes holds two bodies of the largest size. The bodies of a state that needs
	// more are staged first, in snapshots of store.MaxTransferBodyBytes.
	maxSnapshotBodyBytes = 16 << 20
	// A session that is not resumed stores a snapshot only if it takes this long to send.
	retentionDelay = time.Second

	basisItemName = "basis"
)

// outgoingSnapshot is the reply to a fetch of a state or of bodies. A later session rebuilds the
// same bytes if the document is unchanged, and otherwise needs the stored copy.
type outgoingSnapshot struct {
	stagedItem
	// key is the peer's reference to the retained copy.
	key       store.StagedKey
	startTime time.Time
	// isStored tells that retainSnapshot has run, with the result storeError.
	isStored   bool
	storeError error
	// heldBytes is the share of Engine.heldSnapshots. Without one, content is nil.
	heldBytes int64
	// unsent is the part of the content from sentBytes on that is in memory.
	unsent    []byte
	sentBytes int
}

func (s *sender) getPeerGroup() string {
	if s.peerGroup == "" {
		s.peerGroup = formatKey("out/", s.computePeerID())
	}
	return s.peerGroup
}

func (s *sender) canReadDocument(id string) bool {
	return s.options.Handle.View(id, func(*store.Document) error { return nil }) == nil
}

// openSnapshot sets the content of f and describes it in chunk, unless chunk must ask for the basis.
func (s *sender) openSnapshot(f *outgoingFetch, chunk *protocol.Chunk) (err error) {
	snapshot := &outgoingSnapshot{startTime: time.Now()}
	if f.Offset > 0 && s.canReadDocument(f.ID) {
		s.loadRetainedSnapshot(f, snapshot)
	}
	chunk.IsRetained = snapshot.isStored
	switch {
	case snapshot.isStored:
		delete(s.sentSnapshots, snapshot.key)
	case len(f.Revisions) > 0:
		snapshot.stagedItem, err = s.buildBodySnapshot(f.Fetch)
	default:
		basis := s.assembleBasis(f.Fetch, chunk)
		if chunk.NeedsBasis {
			return nil
		}
		snapshot.stagedItem, err = s.buildStateSnapshot(f, basis)
	}
	if err != nil {
		return err
	}
	chunk.Snapshot = &protocol.ContentRange{SHA256: snapshot.SHA256, Length: snapshot.Length}
	if snapshot.SHA256 == f.SHA256 {
		chunk.Snapshot.Offset = min(f.Offset, snapshot.Length)
	}
	f.snapshot, snapshot.sentBytes = snapshot, int(chunk.Snapshot.Offset)
	if byteCount := int64(min(len(snapshot.content), heldSnapshotFrameCount*s.engine.tuning.FrameBytes)); s.engine.heldSnapshots.TryAcquire(byteCount) {
		snapshot.heldBytes, snapshot.unsent = byteCount, snapshot.content[snapshot.sentBytes:]
		return nil
	}
	s.retainSnapshot(f)
	snapshot.content = nil
	return snapshot.storeError
}

// readSnapshotChunk sets the data of chunk to the next bytes of snapshot.
func (s *sender) readSnapshotChunk(snapshot *outgoingSnapshot, chunk *protocol.Chunk) (err error) {
	if len(snapshot.unsent) == 0 && uint64(snapshot.sentBytes) < snapshot.Length {
		snapshot.unsent, err = s.getRetentionHandle().ReadStagedFrom(getContentKey(snapshot.key), itemHeaderBytes+snapshot.sentBytes)
	}
	size := min(len(snapshot.unsent), s.computeChunkBytes(), int(snapshot.Length)-snapshot.sentBytes)
	chunk.Data, snapshot.unsent, snapshot.sentBytes = snapshot.unsent[:size], snapshot.unsent[size:], snapshot.sentBytes+size
	chunk.Last = uint64(snapshot.sentBytes) == snapshot.Length
	return err
}

// assembleBasis returns the basis of a fetch, or asks in chunk for its next part. It also serves a
// document that the peer may not read: after a lost grant, only the basis entitles it to a removal.
func (s *sender) assembleBasis(fetch *protocol.Fetch, chunk *protocol.Chunk) []byte {
	if fetch.BasisRange == nil {
		return fetch.Basis
	}
	if part := fetch.BasisRange; part.Length > maxBasisBytes || part.Offset+uint64(len(fetch.Basis)) > part.Length {
		return nil
	}
	key := store.StagedKey{Group: s.getPeerGroup(), ID: fetch.ID, Name: basisItemName}
	basis := s.readItem(key)
	if !basis.matchesRange(fetch.BasisRange) {
		basis = stagedItem{itemHeader: itemHeader{SHA256: fetch.BasisRange.SHA256, Length: fetch.BasisRange.Length}}
	}
	if offset := len(basis.content); uint64(offset) == fetch.BasisRange.Offset && len(fetch.Basis) > 0 {
		if s.writeItem(key, &basis.itemHeader, offset, fetch.Basis) != nil {
			return nil
		}
		s.hasAdvanced.Store(true)
		basis.content = append(basis.content, fetch.Basis...)
	}
	if basis.isComplete() {
		return basis.content
	}
	chunk.BasisOffset = uint64(len(basis.content))
	chunk.NeedsBasis = chunk.BasisOffset < basis.Length
	return nil
}

func (s *sender) buildStateSnapshot(f *outgoingFetch, basis []byte) (stagedItem, error) {
	requests := []store.TransferRequest{{ID: f.ID, Basis: basis, MaxBodyBytes: maxSnapshotBodyBytes, OmitsPaths: s.omitsPaths()}}
	batch := s.newDocumentBatch(maxTransferBytes)
	defer batch.releaseBuffers(&s.engine.framer)
	if err := s.readDocuments(batch, requests, 0); err != nil {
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
	attestations, err := s.listAttestations(batch.sent)
	if err != nil {
		return stagedItem{}, err
	}
	return s.encodeSnapshot(s.connection.compress, attestations, &protocol.Documents{Documents: batch.documents})
}

func (s *sender) buildBodySnapshot(fetch *protocol.Fetch) (stagedItem, error) {
	bodies, err := s.readBodies(fetch, new(protocol.Buffer), store.MaxTransferBodyBytes)
	if err != nil {
		return stagedItem{}, err
	}
	return s.encodeSnapshot(s.connection.compress, &protocol.Fetch{Revisions: fetch.Revisions[:len(bodies)]}, &protocol.Chunk{Bodies: bodies})
}
