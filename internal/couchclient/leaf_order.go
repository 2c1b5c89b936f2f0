package couchclient

import "errors"

var errLiveLeafFailed = errors.New("the tombstone would delete the document, because another revision of it was not replicated")

// A leafSummary holds what decides when a revision is copied.
type leafSummary struct {
	id                        string
	isDeleted, isWrittenAlone bool
}

// copyLiveLeavesFirst calls copyBatch with revisions, which must include each live leaf of their documents that is
// still to be copied. copyBatch writes those without isWrittenAlone together, and then each of the others.
//
// A tombstone that arrives before the winner deletes the document, and the winner then opens a delete conflict. So it waits
// for a second call unless it shares a write with every live leaf. After a failure, copyBatch must withhold it if no live leaf would remain.
// With mayRefuse, the target can refuse one revision of a write and apply the others, so no write counts as shared.
func copyLiveLeavesFirst[T any](revisions []T, summarize func(T) leafSummary, mayRefuse bool, result *pageResult, copyBatch func([]T) error) error {
	hasSeparateWrite := map[string]bool{}
	for id := range result.countFailures() {
		hasSeparateWrite[id] = true
	}
	for _, revision := range revisions {
		if leaf := summarize(revision); leaf.isWrittenAlone || mayRefuse && !leaf.isDeleted {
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
	return copyBatch(tombstones)
}

// countFailures returns the number of failed revisions by document id.
func (r *pageResult) countFailures() map[string]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := make(map[string]int, len(r.failures))
	for _, failure := range r.failures {
		counts[failure.ID]++
	}
	return counts
}
