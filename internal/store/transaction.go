package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// maxBatchDocuments bounds how long one commit holds its locks and the commit lock.
const maxBatchDocuments = 256

// maxLoadedBatchCount is high enough that edits of ordinary documents fill their batches.
const maxLoadedBatchCount = 4

// A transaction changes a set of locked documents in one atomic commit.
type transaction struct {
	database *Database
	reader   *reader
	// batch receives additional keys that commit with the documents.
	batch   kv.Batch
	changes []change
	byID    map[string]*change
	// unpins release the blobs that new leaves refer to.
	unpins []func()
	// obsoletePartials are the downloads whose leases the commit ended.
	obsoletePartials []blob.Partial
	// endedMarkers lists the missing markers that the commit deletes.
	endedMarkers []MissingAttachment
	// mayUseReserve exempts the commit from the reserve of disk space.
	mayUseReserve bool
	// estimatedBytes, unless 0, is the expected size of all records.
	estimatedBytes int
	// keepsHistory is read from the policy once, so that it holds for the whole transaction.
	keepsHistory bool
	history      historyCommit
}

// A change is the working copy of one document.
type change struct {
	id             string
	previous, next layout.Header
	// isRepeated is set if the transaction was given the id more than once.
	isRepeated bool
	// loadError is set if the stored record is corrupt. state is then empty, until salvageLeaves.
	loadError error
	// state is nil until transaction.load. It is empty for an absent document and for an eviction marker.
	state *revtree.State
	// previousPayload is set if state was loaded from a narrow record.
	previousPayload []byte
	// inheritedStamps, if not nil, are the stamps of state on the server that has sent it.
	inheritedStamps []byte
	// previousWinner is the winner of state when it was loaded.
	previousWinner revtree.Leaf
	// acknowledgedVersion is the version vector of state when it was loaded, if that has a tablet's own edits and all are acknowledged.
	acknowledgedVersion revtree.VersionVector
	// evictedVersion is the version vector of an eviction marker.
	evictedVersion revtree.VersionVector
	// hubEpochID is Database.GetHubEpochID as of the confirmation of evictedVersion.
	hubEpochID uint64
	// removedHistory is the channel history that an upstream has sent with a removal.
	removedHistory []string
	// isHidden and isEvictedVersionReplicated are layout.FlagHidden and layout.FlagReplicated. hasOwnEdit is set by a
	// change that did not come from an upstream.
	isHidden, isEvictedVersionReplicated, hasOwnEdit bool
	// spellings is nil until respellPath.
	spellings *revtree.Spellings
	// awaitedLeafIndex is where awaitsOfferedLeaf has last found one.
	awaitedLeafIndex int
	// judgedTombstones are those of the latest edit that inferStockDeletions has judged.
	judgedTombstones []revtree.RevisionID
	// hasNewPathGap sets layout.FlagPathGap.
	hasNewPathGap bool

	// isModified gives the document a new sequence. isRewritten only replaces its record,
	// for a change of paths that leaves the digest as it was.
	isModified, isRewritten bool
	// isReplaced is set if the stored state is discarded instead of extended.
	isReplaced bool
	origin     uint64
	refetch    refetchUpdate
	// record is the encoded result, and payload is its end.
	record, payload []byte
	pruned          prunedRevisions
	blobs           blobChanges
	// recent, if not nil, is the copy of the result for recentChanges.
	recent *recentChange
	// mergedBy is the Handle whose Merge changed the state, if one did.
	mergedBy *Handle
	// history is nil unless the transaction keeps history, and has loaded state.
	history *pendingHistory
}

// getHistory returns the stored channel history together with that of the working copy.
func (c *change) getHistory() []string {
	return layout.ExtendHistory(c.previous.Channels.GetHistory(), c.state)
}

// A durabilityPoint is what a caller must wait for before it reveals the result of a transaction.
type durabilityPoint struct{ commitIndex, seenSequence uint64 }

func (d *Database) waitForPoint(point durabilityPoint) error {
	if err := d.engine.WaitForCommitIndex(point.commitIndex); err != nil {
		return err
	}
	if point.seenSequence > d.DurableSequence() {
		return d.WaitUntilDurable()
	}
	return nil
}

// update locks ids, runs mutate and applies its changes without waiting for an fsync.
// If mutate fails, nothing is stored. update raises point to cover what it saw and wrote.
func (d *Database) update(ids []string, point *durabilityPoint, mutate func(*transaction) error) error {
	keys := d.locks.lock(ids)
	defer d.locks.unlock(keys)
	return d.read(func(r *reader) (err error) {
		t := &transaction{database: d, reader: r, batch: d.engine.NewBatch(), keepsHistory: d.KeepsHistory()}
		defer func() { t.finish(err == nil) }()
		if err := t.readHeaders(ids, point); err != nil {
			return err
		}
		if err := mutate(t); err != nil {
			return err
		}
		return t.commit(point)
	})
}

// updateInBatches calls mutate for each index below count, in transactions of bounded size.
// describe returns the id and the approximate size of an item. A small item, such as a removal, may rewrite a large
// record, so a transaction also ends once it has loaded maxLoadedBatchCount times the bytes of a batch.
func (d *Database) updateInBatches(
	count int, point *durabilityPoint, describe func(index int) (id string, size int), mutate func(t *transaction, index int) error,
) error {
	return d.updateInGroups(count, point, describe, func(int) bool { return false }, mutate)
}

// updateInGroups is updateInBatches, except that an item for which continuesGroup is true shares the transaction of its predecessor.
func (d *Database) updateInGroups(
	count int, point *durabilityPoint, describe func(index int) (id string, size int), continuesGroup func(index int) bool, mutate func(t *transaction, index int) error,
) error {
	ids := make([]string, 0, min(count, maxBatchDocuments))
	for start := 0; start < count; start += len(ids) {
		ids = ids[:0]
		total := 0
		for start+len(ids) < count && (len(ids) < maxBatchDocuments && total < d.engine.store.tuning.maxBatchBytes || continuesGroup(start+len(ids))) {
			id, size := describe(start + len(ids))
			ids, total = append(ids, id), total+size
		}
		if err := d.update(ids, point, func(t *transaction) error {
			const recordOverheadBytes = 256
			t.estimatedBytes = min(total, d.engine.store.tuning.maxBatchBytes) + recordOverheadBytes*len(ids) // A large item may be refused.
			for offset := range ids {
				if offset > 0 && ids[offset] != ids[offset-1] && t.reader.loadedBytes >= maxLoadedBatchCount*d.engine.store.tuning.maxBatchBytes {
					ids = ids[:offset]
					break
				}
				if err := mutate(t, start+offset); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return d.closed.Err()
}

// readHeaders creates one change per distinct id, and reads the pointers in key order.
func (t *transaction) readHeaders(ids []string, point *durabilityPoint) error {
	t.changes, t.byID = make([]change, 0, len(ids)), make(map[string]*change, len(ids))
	for _, id := range ids {
		if c := t.byID[id]; c != nil {
			c.isRepeated = true
		} else {
			t.changes = append(t.changes, change{id: id})
			t.byID[id] = &t.changes[len(t.changes)-1]
		}
	}
	for _, c := range t.sortChanges(func(a, b *change) int { return strings.Compare(a.id, b.id) }) {
		var err error
		if c.previous, err = t.reader.readCachedHeader(c.id); err != nil {
			return fmt.Errorf("read document %q: %w", c.id, err)
		}
		point.seenSequence = max(point.seenSequence, c.previous.Sequence)
	}
	return nil
}

func (t *transaction) sortChanges(compare func(a, b *change) int) []*change {
	sorted := make([]*change, len(t.changes))
	for index := range t.changes {
		sorted[index] = &t.changes[index]
	}
	slices.SortFunc(sorted, compare)
	return sorted
}

// load reads the state of c once. Corruption is not an error here: it sets c.loadError.
func (t *transaction) load(c *change) error {
	if c.state != nil {
		return nil
	}
	var err error
	switch {
	case c.previous.IsHeld():
		c.state, err = t.reader.loadState(c.id, &c.previous)
		if err == nil && !c.state.IsWide() {
			c.previousPayload = t.reader.loadedPayload
		}
	case c.previous.IsEvicted():
		c.evictedVersion, c.hubEpochID, err = t.reader.loadEvictionMarker(c.id, &c.previous)
	}
	if errors.Is(err, ErrCorruption) {
		// The lost state may have held counters of the current writer.
		t.database.writers.replaceWriter()
		c.loadError, c.isReplaced, err = t.database.reportCorruptDocument(c.id, err), true, nil
	}
	if err != nil {
		return err
	}
	if c.state == nil {
		c.state = new(revtree.State)
	}
	c.setLoadedState(c.state)
	t.captureAcknowledgedVersion(c)
	if t.keepsHistory {
		c.history = newPendingHistory(c.state)
	}
	return nil
}

func (c *change) setLoadedState(state *revtree.State) {
	c.state, c.blobs.previous = state, state.CountBlobs()
	if winner := state.Winner(); winner != nil {
		c.previousWinner = *winner
	}
	c.isHidden, c.isEvictedVersionReplicated = c.previous.IsHidden() && c.loadError == nil, c.previous.Flags&layout.FlagReplicated != 0
}

// loadEvictedVersion returns the version vector of the eviction marker h.
func (r *reader) loadEvictedVersion(id string, h *layout.Header) (revtree.VersionVector, error) {
	evictedVersion, _, err := r.loadEvictionMarker(id, h)
	return evictedVersion, err
}

// loadEvictionMarker also returns the epoch of the only hub that has confirmed the eviction marker h, or 0.
func (r *reader) loadEvictionMarker(id string, h *layout.Header) (_ revtree.VersionVector, hubEpochID uint64, _ error) {
	stored, err := r.readRecord(id, h)
	if err != nil {
		return nil, 0, err
	}
	evictedVersion, rest, err := revtree.DecodeVersionVector(stored.Payload)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	hubEpochID, _ = binary.Uvarint(rest)
	return evictedVersion, hubEpochID, nil
}

// noteResult records the outcome of a successful mutation of c.state.
func (t *transaction) noteResult(c *change, result revtree.Result) {
	if result.WriterReused {
		t.database.raiseAlarm("a peer showed a counter that this writer never issued", c.id)
	}
	if result.UnacknowledgedLeaves > 0 {
		t.database.raiseAlarm("a counter covered a tablet's unacknowledged edit, and no id shows a descendant; the leaf was kept", c.id)
	}
	if result.ReissuedLeaves > result.UnacknowledgedLeaves {
		t.database.raiseAlarm("a merge covered a leaf without superseding it; the leaf was kept", c.id)
	}
	if result.HasInvalidCounter {
		t.database.raiseAlarm("a peer showed a counter with a wrong checksum; it supersedes no leaf", c.id)
	}
	if result.HasSplitLeaf {
		t.database.raiseAlarm("a revision id had several contents; each was kept as a child of it", c.id)
	}
	c.isRewritten = c.isRewritten || result.PathsExtended
	if result.Changed {
		c.isModified, c.origin = true, 0
		if (c.previous.IsEvicted() || c.isReplaced || c.isHidden) && !IsPendingRecordID(c.id) {
			c.markForRefetch(c.evictedVersion)
			if c.isEvictedVersionReplicated {
				c.refetch.dropped = c.evictedVersion
			}
			c.isHidden = false
			t.database.refetches.unconfirmed.findQueue(c.id).remove(c.id)
		}
	}
}

// noteOwnEdit is noteResult for a write.
func (t *transaction) noteOwnEdit(c *change, result revtree.Result) {
	t.noteResult(c, result)
	c.hasOwnEdit = c.hasOwnEdit || result.Changed
}

func (t *transaction) finish(isStored bool) {
	for index := range t.changes {
		if c := &t.changes[index]; c.state != nil {
			t.finishPayload(c, isStored)
		}
	}
	if isStored && len(t.endedMarkers) > 0 {
		t.database.endMissingFindings(func(marker MissingAttachment) bool { return slices.Contains(t.endedMarkers, marker) })
	}
	releaseAll(t.unpins)
	t.database.blobIndex.discardPartials(t.obsoletePartials)
	t.batch.Close()
}

// recordBuffers holds the scratch space in which a transaction encodes its records.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// buildNextHeader sets c.next, except for its sequence. tracksPulledOnly enables layout.FlagPulledOnly.
func (c *change) buildNextHeader(tracksPulledOnly bool) {
	if winner := c.state.Winner(); winner == nil {
		c.next = layout.Header{Flags: layout.FlagEvicted, Channels: layout.EncodeChannelList(revtree.UnionChannels(c.getHistory(), c.removedHistory), nil)}
	} else {
		c.next = layout.BuildHeader(c.state, revtree.UnionChannels(c.previous.Channels.GetHistory(), c.removedHistory))
	}
	c.next.AddLocalFlags(c.computePathGapFlag() | c.computeRemovalFlags(tracksPulledOnly))
	// The indexes of a record from a release without the register may disagree with its state.
	c.isModified = c.isModified || !slices.Equal(c.next.Channels, c.previous.Channels) || (c.next.Flags^c.previous.Flags)&layout.FlagConflicted != 0
	// The offer of a document whose gap has closed makes each server that has inherited the gap ask again.
	// The index entries repeat the flags, and a change of the subscription may have changed FlagPulledOnly.
	c.isModified = c.isModified || (c.next.Flags^c.previous.Flags)&(layout.FlagPathGap|layout.FlagPulledOnly|layout.FlagUnanswered) != 0
}

// encode appends the record of c to buffer.
func (t *transaction) encode(buffer []byte, c *change) ([]byte, error) {
	if c.next.IsEvicted() {
		if err := t.deleteOwnedData(c); err != nil {
			return nil, err
		}
	} else if c.isReplaced {
		t.deletePayload(c)
	}
	if c.isModified {
		t.writeReferences(c)
	}
	if err := t.writeHistory(c); err != nil {
		return nil, fmt.Errorf("record the history of document %q: %w", c.id, err)
	}
	start := len(buffer)
	buffer = layout.BeginRecord(buffer, c.id, &c.next)
	payloadStart := len(buffer)
	var err error
	if c.next.IsEvicted() {
		buffer = revtree.AppendVersionVector(buffer, c.evictedVersion)
		if c.hubEpochID != 0 && !c.isEvictedVersionReplicated {
			buffer = binary.AppendUvarint(buffer, c.hubEpochID)
		}
	} else if buffer, err = t.appendPayload(buffer, c); err != nil {
		return nil, err
	}
	c.record, c.payload = buffer[start:], buffer[payloadStart:]
	layout.SealChecksum(c.record)
	return buffer, nil
}
