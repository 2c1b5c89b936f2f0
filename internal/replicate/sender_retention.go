package replicate

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// A sender retains the staged transfer of an unfinished fetch, so that an edit does not restart it. Peers
// that fetch the same bytes share one copy, named by its SHA-256. Each has a reference with that
// name, which entitles it to the copy, and whose header names one attachment of the state: its lease
// keeps them all. The last reference deletes the copy.

const contentGroup = "content"

// retentionStore keeps the staged transfers that the peer may continue to fetch in a later session.
type retentionStore struct {
	*session
	// peerGroup names what the store keeps for the peer. It is empty until it is needed.
	peerGroup string
	// sentStagedTransfers maps each stored staged transfer to the position of its last chunk in the connection.
	sentStagedTransfers map[store.StagedKey]int64
}

// getStaging returns the owner of all copies and references, which share store.MaxStagedBytes.
func (r *retentionStore) getStaging() store.Staging {
	return r.database.WithAccess(store.Access{Name: "retained snapshots"}).Staging()
}

func (r *retentionStore) getReferenceGroup() string {
	return fmt.Sprintf("%q/%s", r.options.Handle.Access().Name, r.getPeerGroup())
}

func (r *retentionStore) buildReferenceKey(id string, sha [32]byte) store.StagedKey {
	return store.StagedKey{Group: r.getReferenceGroup(), ID: id, Name: string(sha[:])}
}

func getContentKey(reference store.StagedKey) store.StagedKey {
	reference.Group = contentGroup
	return reference
}

// loadRetainedStagedTransfer fills staged transfer if the peer has a reference to the content that f continues.
func (r *retentionStore) loadRetainedStagedTransfer(f *outgoingFetch, stagedTransfer *outgoingStagedTransfer) {
	staging, key := r.getStaging(), r.buildReferenceKey(f.ID, f.SHA256)
	if keys, _ := staging.ListGroup(key.Group); !slices.Contains(keys, key) {
		return
	}
	if item := readStagedItem(staging, getContentKey(key), store.MaxStagedBytes); item.isComplete() {
		stagedTransfer.stagedItem, stagedTransfer.key, stagedTransfer.isStored = item, key, true
		f.leasedBlob = readStagedItem(staging, key, 0).SHA256
	}
}

// retainStagedTransfer stores the staged transfer of f, if it has one, in place of the peer's earlier one of the
// same document. A full disk must not stop the sender, so it may fail.
func (r *retentionStore) retainStagedTransfer(f *outgoingFetch) {
	stagedTransfer := f.stagedTransfer
	if stagedTransfer == nil || stagedTransfer.isStored {
		return
	}
	staging, key := r.getStaging(), r.buildReferenceKey(f.ID, stagedTransfer.SHA256)
	stagedTransfer.key, stagedTransfer.isStored = key, true
	delete(r.sentStagedTransfers, key)
	keys, _ := staging.ListDocument(f.ID)
	for _, earlier := range keys {
		if earlier.Group == key.Group && earlier != key {
			r.deleteReference(earlier)
		}
	}
	defer r.engine.lockStagedTransferKeys(f.ID)()
	stagedTransfer.storeError = writeStagedItem(staging, key, &itemHeader{SHA256: f.leasedBlob}, 0, nil)
	if stagedTransfer.storeError == nil && readStagedItem(staging, getContentKey(key), 0).storedBytes != len(stagedTransfer.content) {
		stagedTransfer.storeError = writeStagedItem(staging, getContentKey(key), &stagedTransfer.itemHeader, 0, stagedTransfer.content)
	}
}

// deleteReference also deletes the copy, if no other reference remains. Both expire if that fails.
func (r *retentionStore) deleteReference(reference store.StagedKey) {
	defer r.engine.lockStagedTransferKeys(reference.ID)()
	staging := r.getStaging()
	_ = staging.DeleteItems(reference)
	keys, _ := staging.ListDocument(reference.ID)
	if !slices.ContainsFunc(keys, func(key store.StagedKey) bool { return key.Name == reference.Name && key.Group != contentGroup }) {
		_ = staging.DeleteItems(getContentKey(reference))
	}
}

// releaseStagedTransfers releases the retained staged transfers that ended in the first receivedBytes of the connection.
func (r *retentionStore) releaseStagedTransfers(receivedBytes int64) {
	for key, offset := range r.sentStagedTransfers {
		if offset < receivedBytes {
			delete(r.sentStagedTransfers, key)
			r.deleteReference(key)
		}
	}
}

// releasePeerContent frees what was kept for a peer that now has no transfer in progress.
func (r *retentionStore) releasePeerContent() {
	if !r.isResumed && r.peerGroup == "" {
		return
	}
	r.options.Handle.ReleaseServedAttachments(r.getPeerGroup())
	_ = r.options.Handle.Staging().DeleteGroup(r.getPeerGroup()) // They expire if this fails.
	references, _ := r.getStaging().ListGroup(r.getReferenceGroup())
	bodyReferences, _ := r.getStaging().ListGroup(r.getBodyReferenceGroup())
	for _, reference := range slices.Concat(references, bodyReferences) {
		r.deleteReference(reference)
	}
}

func (r *retentionStore) getPeerGroup() string {
	if r.peerGroup == "" {
		r.peerGroup = formatKey("out/", r.computePeerID())
	}
	return r.peerGroup
}
