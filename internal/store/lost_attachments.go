package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// lostAttachmentSet holds the documents that may be corrupt or lack the file of an attachment. Its zero value is empty.
type lostAttachmentSet struct {
	mutex sync.Mutex
	// reportCounts lets a removal detect a report that followed its own check.
	reportCounts map[string]int
	added        *notify.Latch
	// recheckCounts holds the documents whose missing content an upstream may have by now. Each new reason increments the count.
	recheckCounts map[string]int
	// withheldIDs holds the candidates for which an upstream has sent no state, so that no merge requests their content.
	withheldIDs map[string]bool
	// replicaLoss is set by AnnounceReplicaLoss.
	replicaLoss atomic.Pointer[notify.Latch]
}

func (s *lostAttachmentSet) addCandidate(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reportCounts == nil {
		s.reportCounts = map[string]int{}
	}
	s.reportCounts[id]++
	if s.reportCounts[id] == 1 {
		s.announceAdditionLocked()
	}
}

// markWithheld does nothing unless id is a candidate.
func (s *lostAttachmentSet) markWithheld(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reportCounts[id] == 0 || s.withheldIDs[id] {
		return
	} else if s.withheldIDs == nil {
		s.withheldIDs = map[string]bool{}
	}
	s.withheldIDs[strings.Clone(id)] = true
	s.announceAdditionLocked()
}

func (s *lostAttachmentSet) listWithheld() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.withheldIDs))
}

func (s *lostAttachmentSet) addRecheck(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recheckCounts == nil {
		s.recheckCounts = map[string]int{}
	}
	s.recheckCounts[strings.Clone(id)]++
}

func (s *lostAttachmentSet) copyRechecks() map[string]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.recheckCounts)
}

// removeRechecks takes a result of copyRechecks, and spares the documents that have had a new reason since.
func (s *lostAttachmentSet) removeRechecks(counts map[string]int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.recheckCounts, func(id string, count int) bool { return counts[id] == count })
}

// announceAddition sets the latch of watchCandidates.
func (s *lostAttachmentSet) announceAddition() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announceAdditionLocked()
}

func (s *lostAttachmentSet) announceAdditionLocked() {
	if s.added != nil {
		s.added.Set(ErrCorruption)
		s.added = nil
	}
}

func (s *lostAttachmentSet) getReportCount(id string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportCounts[id]
}

func (s *lostAttachmentSet) removeCandidate(id string, reportCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reportCounts[id] == reportCount {
		delete(s.reportCounts, id)
		delete(s.withheldIDs, id)
	}
}

// watchCandidates returns the ids, and a latch that is set when one is added.
func (s *lostAttachmentSet) watchCandidates() (ids []string, added *notify.Latch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.added == nil {
		s.added = notify.NewLatch()
	}
	return slices.Sorted(maps.Keys(s.reportCounts)), s.added
}

// reportLostAttachment is reportCorruptDocument for a document whose attachment is absent or quarantined.
func (d *Database) reportLostAttachment(id string, err error) error {
	d.noteDamagedDocument(id)
	return d.reportCorruptDocument(id, err)
}

func (d *Database) noteDamagedDocument(id string) {
	isNew := d.refetches.lost.getReportCount(id) == 0
	d.refetches.lost.addCandidate(strings.Clone(id))
	if isNew {
		d.AnnounceReplicaLoss()
	}
}

// ListDamagedDocuments returns up to limit sorted ids of the documents that this node may not hold whole. It does no I/O.
func (d *Database) ListDamagedDocuments(limit int) []string {
	s := &d.refetches.lost
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ids []string
	for id := range s.reportCounts {
		if ids = append(ids, id); len(ids) == limit {
			break
		}
	}
	slices.Sort(ids)
	return ids
}

// SelectAccessibleDocuments returns, sorted, those of ids whose channel history meets the write grants or the present or former read grants of h.
func (h *Handle) SelectAccessibleDocuments(ids []string) (selected []string, err error) {
	err = h.database.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, pointer *layout.Header) error {
		isReader, err := h.hasBeenReadable(pointer)
		if isReader || h.access.ReadAll || pointer.Exists() && h.write.MeetsHistory(pointer.Channels) {
			selected = append(selected, ids[index])
		}
		return err
	})
	slices.Sort(selected)
	return selected, err
}

// WatchReplicaLoss returns a latch that the next AnnounceReplicaLoss sets.
func (d *Database) WatchReplicaLoss() *notify.Latch {
	for current := &d.refetches.lost.replicaLoss; ; current.CompareAndSwap(nil, notify.NewLatch()) {
		if latch := current.Load(); latch != nil {
			return latch
		}
	}
}

// AnnounceReplicaLoss tells the sessions that the hubs may hold less than this node has reported.
func (d *Database) AnnounceReplicaLoss() {
	if latch := d.refetches.lost.replicaLoss.Swap(nil); latch != nil {
		latch.Set(errReplicaLoss)
	}
}

var errReplicaLoss = errors.New("the hubs may hold less than was reported")

// openBlob is Open with watchDamage.
func (d *Database) openBlob(sha [32]byte) (*blob.Reader, error) {
	content, err := d.blobs.Open(sha)
	return d.watchDamage(sha, content, err)
}

// watchDamage returns the result of opening a blob. Damage that the opening or a later read finds starts the repair of every document that has it.
func (d *Database) watchDamage(sha [32]byte, content *blob.Reader, err error) (*blob.Reader, error) {
	if err == nil {
		content.SectionReader = io.NewSectionReader(damageReporter{content.SectionReader, d, sha}, 0, content.Size())
	} else if errors.Is(err, ErrCorruption) {
		d.reportLostBlob(sha, err)
	}
	return content, err
}

type damageReporter struct {
	source   io.ReaderAt
	database *Database
	sha      [32]byte
}

func (r damageReporter) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if blob.IsLost(err) {
		r.database.reportLostBlob(r.sha, err)
	} else if errors.Is(err, blob.ErrUnavailable) {
		err = kv.ClassifyError(err)
	}
	return count, err
}

func (d *Database) reportLostBlob(sha [32]byte, cause error) {
	var lostIDs []string
	// After a failed read, the next opening of the attachment reports it.
	_ = d.read(func(r *reader) error {
		ids, err := r.listReferences(sha, math.MaxInt)
		for _, id := range ids {
			if d.MayLackContent(id) {
				continue
			} else if length, err := r.readUpstreamMarker(sha, id); length < 0 && err == nil {
				lostIDs = append(lostIDs, id)
			}
		}
		return err
	})
	for _, id := range lostIDs {
		if d.blobs.IsAbsent(sha) {
			_ = d.reportLostAttachment(id, fmt.Errorf("%w: attachment %x: %w", ErrCorruption, sha, cause))
		}
	}
}

// findLostAttachments also returns the digest of the state that has them. It finds none after a
// failed read, which has its own repair, and forgets a candidate that proves to be complete.
// includesMissing adds the attachments that have a missing marker.
func (h *Handle) findLostAttachments(id string, includesMissing bool) (lost []revtree.Attachment, digest revtree.Digest) {
	d := h.database
	reportCount, isComplete := d.refetches.lost.getReportCount(id), false
	if reportCount == 0 {
		return nil, digest
	}
	err := d.readLocked(id, func(r *reader, pointer *layout.Header) error {
		if isComplete = !pointer.IsHeld(); isComplete || !h.read.MeetsHistory(pointer.Channels) {
			return nil
		}
		state, err := r.loadState(id, pointer)
		if err != nil {
			return err
		}
		isListed, hasMissingContent := map[[32]byte]bool{}, false
		for _, leaf := range state.Leaves() {
			for _, attachment := range leaf.Attachments {
				if isListed[attachment.SHA256] {
					continue
				}
				isMissing, err := r.hasMissingMarker(attachment.SHA256, id)
				if err != nil {
					return err
				} else if isMissing && includesMissing {
					isListed[attachment.SHA256], lost = true, append(lost, attachment)
				}
				if hasMissingContent = hasMissingContent || isMissing; isMissing || pointer.IsHidden() || !d.blobs.IsAbsent(attachment.SHA256) {
					continue
				}
				if length, err := r.readUpstreamMarker(attachment.SHA256, id); err != nil {
					return err
				} else if length < 0 {
					isListed[attachment.SHA256], lost = true, append(lost, attachment)
				}
			}
		}
		isComplete, digest = len(lost) == 0 && !hasMissingContent, state.Digest()
		return nil
	})
	if isComplete && err == nil {
		d.refetches.lost.removeCandidate(id, reportCount)
	}
	return lost, digest
}

// requestLostAttachments marks as incomplete each merged document that lacks content which an upstream or peer holds.
// A client is asked by a search instead, whose failure defers nothing.
func (h *Handle) requestLostAttachments(batch MergeBatch, results []MergeResult) {
	for index, incoming := range batch.Documents {
		result := &results[index]
		if result.Err != nil || result.IsIncomplete || incoming.Removal != nil {
			continue
		}
		if lost, digest := h.findLostAttachments(incoming.ID, false); len(lost) > 0 {
			// An upstream that lacks or refuses a local edit may still have the content. A recovery must not wait for that guess.
			asksAnyUpstream := !h.database.isHub() && !h.database.NeedsRecovery()
			if transfer, err := revtree.DecodeTransfer(incoming.Transfer); err == nil && (transfer.Digest() == digest || asksAnyUpstream) && batch.FromUpstream {
				result.IsIncomplete, result.MissingBlobs, result.VersionVector = true, lost, transfer.VersionVector()
			}
		}
	}
}

// isBlobLost reports whether the file of a blob of id is absent without a marker that explains it.
func (r *reader) isBlobLost(sha [32]byte, id string) (bool, error) {
	if !r.database.blobs.IsAbsent(sha) {
		return false, nil
	}
	for _, prefix := range []string{layout.UpstreamMarkerPrefix, layout.MissingMarkerPrefix} {
		if hasMarker, err := r.containsKey(r.database.space.BuildAttachmentKey(prefix, sha, id)); hasMarker || err != nil {
			return false, err
		}
	}
	return true, nil
}

// keepsLostBlob reports whether the merged document c may still refer to a blob that it had lost. omitted gets missing markers in t.
func (t *transaction) keepsLostBlob(c *change, omitted []revtree.Attachment) bool {
	for sha := range c.state.CountBlobs() {
		if c.blobs.previous[sha] == 0 || containsBlob(c.blobs.leftUpstream, sha) || containsBlob(omitted, sha) {
			continue
		}
		if isLost, err := t.reader.isBlobLost(sha, c.id); isLost || err != nil {
			return true
		}
	}
	return false
}
