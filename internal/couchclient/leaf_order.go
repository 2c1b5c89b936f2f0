package couchclient

import (
	"errors"
	"slices"
)

var errLiveLeafFailed = errors.New("the tombstone is withheld, because another revision of the document was not replicated")

// A leafSummary holds what decides when a revision is copied.
type leafSummary struct {
	id, revision              string
	isDeleted, hasAttachments bool
}

// copyLiveLeavesFirst calls copyBatch with revisions, which must include each live leaf of their documents that is
// still to be copied. copyBatch writes those without attachments together, and then each of the others.
//
// A tombstone that arrives before the winner deletes the document, and the winner then opens a delete conflict. So it waits
// for a second call unless it shares a write with every live leaf, and it fails with any other revision of its document.
// With mayRefuse, the target can refuse one revision of a write and apply the others, so no write counts as shared.
func copyLiveLeavesFirst[T any](revisions []T, summarize func(T) leafSummary, mayRefuse bool, result *pageResult, copyBatch func([]T) error) error {
	hasSeparateWrite := result.listFailedIDs()
	for _, revision := range revisions {
		if leaf := summarize(revision); leaf.hasAttachments || mayRefuse && !leaf.isDeleted {
			hasSeparateWrite[leaf.id] = true
		}
	}
	var first, tombstones []T
	for _, revision := range revisions {
		if leaf := summarize(revision); leaf.isDeleted && hasSeparateWrite[leaf.id] {
			tombstones = append(tombstones, revision)
		} else {
			first = append(first, revision)
		}
	}
	if err := copyBatch(first); err != nil {
		return err
	}
	hasFailed := result.listFailedIDs()
	return copyBatch(slices.DeleteFunc(tombstones, func(revision T) bool {
		leaf := summarize(revision)
		if hasFailed[leaf.id] {
			result.addFailure(leaf.id, leaf.revision, errLiveLeafFailed)
		}
		return hasFailed[leaf.id]
	}))
}

func (r *pageResult) listFailedIDs() map[string]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasFailed := make(map[string]bool, len(r.failures))
	for _, failure := range r.failures {
		hasFailed[failure.ID] = true
	}
	return hasFailed
}
