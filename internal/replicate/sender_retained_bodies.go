package replicate

import (
	"bytes"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// The bodies that do not fit in the staged transfer of a state are fetched after it, when they may no longer be leaves.
// The sender therefore retains them like staged transfers: one copy, named by its revision, and a reference for each peer.

// maxRetainedBodyBytes leaves half of the shared budget to other documents.
const maxRetainedBodyBytes = store.MaxStagedBytes / 2

func (r *retentionStore) getBodyReferenceGroup() string { return r.getReferenceGroup() + "/bodies" }

func (r *retentionStore) buildBodyReferenceKey(id string, revision revtree.RevisionID) store.StagedKey {
	return store.StagedKey{Group: r.getBodyReferenceGroup(), ID: id, Name: revision.String()}
}

// retainBodies replaces the bodies of id that are retained for the peer. It reports whether a revision is no longer a leaf.
// After any other failure the remaining bodies are served only while they are leaves.
func (r *retentionStore) retainBodies(id string, revisions []revtree.RevisionID) (isOutdated bool) {
	staging := r.getStaging()
	keys, _ := staging.ListDocument(id)
	isNeeded := make(map[store.StagedKey]bool, len(revisions))
	for _, revision := range revisions {
		isNeeded[r.buildBodyReferenceKey(id, revision)] = true
	}
	for _, key := range keys {
		if key.Group == r.getBodyReferenceGroup() && !isNeeded[key] {
			r.deleteReference(key)
		}
	}
	defer r.engine.lockStagedTransferKeys(id)()
	// Another session may have deleted a copy since the first listing.
	keys, _ = staging.ListDocument(id)
	isStored := make(map[store.StagedKey]bool, len(keys))
	for _, key := range keys {
		isStored[key] = true
	}
	for _, revision := range revisions {
		if key := r.buildBodyReferenceKey(id, revision); !isStored[key] && writeStagedItem(staging, key, new(itemHeader), 0, nil) != nil {
			return false
		}
	}
	revisions = slices.DeleteFunc(slices.Clone(revisions), func(revision revtree.RevisionID) bool {
		return isStored[getContentKey(r.buildBodyReferenceKey(id, revision))]
	})
	for totalBytes := 0; len(revisions) > 0 && totalBytes < maxRetainedBodyBytes; {
		// A write needs the document's lock, which the read may hold.
		var bodies [][]byte
		endBytes := totalBytes + 2*maxStagedTransferBodyBytes
		if r.options.Handle.ReadBodies(id, revisions, func(_ revtree.RevisionID, body []byte) bool {
			bodies, totalBytes = append(bodies, bytes.Clone(body)), totalBytes+len(body)
			return totalBytes < endBytes
		}) != nil || len(bodies) == 0 {
			break
		}
		for index, body := range bodies {
			item := newStagedItem(body)
			if body == nil {
				isOutdated = true
			} else if writeStagedItem(staging, getContentKey(r.buildBodyReferenceKey(id, revisions[index])), &item.itemHeader, 0, body) != nil {
				return false
			}
		}
		revisions = revisions[len(bodies):]
	}
	return isOutdated
}

// readRetainedBody returns nil unless the body of revision is retained for the peer.
func (r *retentionStore) readRetainedBody(id string, revision revtree.RevisionID) []byte {
	staging, key := r.getStaging(), r.buildBodyReferenceKey(id, revision)
	if _, length, _ := staging.ReadItem(key, 0); length == 0 {
		return nil
	}
	if item := readStagedItem(staging, getContentKey(key), store.MaxStagedBytes); item.isComplete() {
		return item.content
	}
	return nil
}
