package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// While Database.KeepsHistory, each commit that changes the leaves of a document adds its history records. They explain
// conflicts that would otherwise have no known ancestor. A record is first-hand on the node that wrote its revision, and
// on the first server that received it. Only those travel; see history_log.go. A tablet keeps no other.

// maxTabletDeltaBytes bounds what a record adds to an upload. A server has nearly every base itself.
const maxTabletDeltaBytes = 2 << 10

// pendingHistory is what a commit needs to describe the change of one document.
type pendingHistory struct {
	// previousLeaves has copies, because a mutation may replace a body. The winner is first.
	previousLeaves    []revtree.Leaf
	previousLiveCount int
	// added has the new leaves, once the records are built.
	added []*revtree.Leaf
	// previousTombstoneHash is set if previousLeaves omits the tombstones, and nextTombstoneHash if the commit keeps those of a wide state.
	previousTombstoneHash, nextTombstoneHash *uint64
	// provenance is zero unless the records are first-hand.
	provenance revhistory.Provenance
	// isNative tells that no stock peer or server has sent the new leaves, and isWritten that this node has created them.
	isNative, isWritten bool
	// parents has the parent of each revision that this node has created, which a low revs_limit may have pruned already.
	parents map[revtree.RevisionID]revtree.RevisionID
	// isAutomatic is set by an automatic merge.
	isAutomatic bool
	// hasRejectionMarker is set by writeRejectionMarker.
	hasRejectionMarker bool
}

func newPendingHistory(state *revtree.State) *pendingHistory {
	p := &pendingHistory{previousLiveCount: state.LiveLeafCount()}
	if !state.OmitsTombstones() {
		p.previousLeaves = make([]revtree.Leaf, 0, state.LeafCount())
	}
	for leaf := range state.AllLeaves() {
		p.previousLeaves = append(p.previousLeaves, *leaf)
	}
	return p
}

// compareLeaves returns the previous leaves without the tombstones that state still has, and the leaves that it has added.
// Both are sorted. An aged document has hundreds of such tombstones, and an edit needs none of them.
func (p *pendingHistory) compareLeaves(state *revtree.State) (previous, added []*revtree.Leaf) {
	keptCount := 0
	for index := range p.previousLeaves {
		leaf := &p.previousLeaves[index]
		isKept := state.Leaf(leaf.ID) != nil
		if isKept {
			keptCount++
		}
		if !isKept || !leaf.Deleted {
			previous = append(previous, leaf)
		}
	}
	slices.SortFunc(previous, revtree.CompareLeaves)
	var wasLeaf map[revtree.RevisionID]bool
	for leaf := range state.AllLeaves() {
		if wasLeaf == nil && !slices.ContainsFunc(p.previousLeaves, func(other revtree.Leaf) bool { return other.ID == leaf.ID }) || wasLeaf != nil && !wasLeaf[leaf.ID] {
			added = append(added, leaf)
		}
		if keptCount+len(added) == state.LeafCount() {
			break // Usually the winner is the only new leaf.
		} else if wasLeaf == nil {
			wasLeaf = make(map[revtree.RevisionID]bool, len(p.previousLeaves))
			for index := range p.previousLeaves {
				wasLeaf[p.previousLeaves[index].ID] = true
			}
		}
	}
	slices.SortFunc(added, revtree.CompareLeaves)
	return previous, added
}

// noteWrite names the author of the new leaves, and the parent of one. p may be nil, here and below.
func (p *pendingHistory) noteWrite(author string, revision, parent revtree.RevisionID) {
	if p != nil {
		nowMillis := time.Now().UnixMilli()
		p.provenance, p.isNative, p.isWritten = revhistory.Provenance{Author: author, TimeMillis: nowMillis, ReceivedAtMillis: nowMillis}, true, true
		if p.parents == nil {
			p.parents = make(map[revtree.RevisionID]revtree.RevisionID, 1)
		}
		if !parent.IsZero() && parent.Generation()+1 == revision.Generation() {
			p.parents[revision] = parent
		}
	}
}

// noteStockUpload names h as the uploader of the new leaves.
func (p *pendingHistory) noteStockUpload(h *Handle) {
	if p != nil {
		p.provenance, p.isNative = revhistory.Provenance{UploadedBy: h.access.Name, ReceivedAtMillis: time.Now().UnixMilli()}, false
	}
}

// noteMerge names h as the uploader of the new leaves, if this is the first server to receive them.
func (p *pendingHistory) noteMerge(h *Handle, batch *MergeBatch) {
	isFromServer := batch.FromUpstream || (batch.FromDepot || batch.FromHub) && h.access.Tier != TierDevice
	if p != nil && !isFromServer && !h.database.isTablet() {
		p.noteStockUpload(h)
		p.isNative = true
	}
}

// A loadedTree is a state together with copies of its leaves, which may have bodies that a wide state lacks.
type loadedTree struct {
	*revtree.State
	leaves []*revtree.Leaf
	// parents is that of pendingHistory, or nil.
	parents map[revtree.RevisionID]revtree.RevisionID
}

// Path ends at a former leaf if this node has created id.
func (t loadedTree) Path(id revtree.RevisionID) []revtree.RevisionID {
	if t.parents[id].IsZero() {
		return t.State.Path(id)
	}
	var path []revtree.RevisionID
	for ; !id.IsZero(); id = t.parents[id] {
		path = append(path, id)
	}
	return path
}

func (t loadedTree) Leaves() []*revtree.Leaf { return t.leaves }

func (d *Database) buildHistoryPrefix(id string) []byte {
	return d.space.AppendScopedKey(nil, layout.KindHistory, id, "")
}

// writeHistory adds the records of c to the batch. It must precede appendPayload, which releases the new bodies of a wide state.
// Below the reserve it adds none, so that a deletion frees space. Nor does the first copy of another server's document need one.
func (t *transaction) writeHistory(c *change) error {
	d := t.database
	if c.history == nil || !c.isModified || c.next.IsEvicted() || IsPendingRecordID(c.id) {
		return nil
	}
	isFirstHand := c.history.provenance != revhistory.Provenance{}
	if !isFirstHand && (d.isTablet() || len(c.history.previousLeaves) == 0 && c.state.LiveLeafCount() < 2) || d.checkDocumentWritable() != nil {
		return nil
	}
	records, err := t.buildHistoryRecords(c)
	t.writeRejectionMarker(c)
	for index := 0; index < len(records) && err == nil; index++ {
		if d.isTablet() && len(records[index].ReverseDelta) > maxTabletDeltaBytes {
			records[index].DropDelta()
		}
		err = t.putHistoryRecord(c.id, &records[index], isFirstHand, !c.history.isWritten)
	}
	return err
}

func (t *transaction) buildHistoryRecords(c *change) (_ []revhistory.Record, err error) {
	previous, added := c.history.compareLeaves(c.state)
	c.history.added = added
	next := loadedTree{c.state, slices.Clone(added), c.history.parents}
	hasReplacedLeaf, keepsTombstones := false, c.state.LiveLeafCount() == 1 && len(previous) == 1 && len(added) == 1
	for index, leaf := range previous {
		if kept := c.state.Leaf(leaf.ID); kept != nil {
			next.leaves = append(next.leaves, kept)
		} else if previous[index], err = t.loadIntactBody(c.id, leaf); err != nil {
			return nil, err
		} else {
			hasReplacedLeaf = true
		}
	}
	if winner := c.state.Winner(); !slices.Contains(next.leaves, winner) {
		previous, next.leaves = append(previous, winner), append(next.leaves, winner) // a tombstone that was there before
	}
	slices.SortFunc(next.leaves, revtree.CompareLeaves)
	if hasReplacedLeaf {
		if next.leaves[0], err = t.loadIntactBody(c.id, next.leaves[0]); err != nil {
			return nil, err
		}
	}
	var tombstoneHash uint64
	if hasReplacedLeaf && c.history.previousLiveCount == 1 {
		if tombstoneHash, err = t.hashPreviousTombstones(c); err != nil {
			return nil, err
		}
		if keepsTombstones && c.state.IsWide() {
			c.history.nextTombstoneHash = &tombstoneHash
		}
	}
	return revhistory.BuildRecords(previous, next, c.history.provenance, tombstoneHash), nil
}

// A cachedTombstoneHash spares each edit of a wide document the bodies of its tombstones. It holds for the state at sequence.
type cachedTombstoneHash struct{ sequence, hash uint64 }

func newTombstoneHashCache() *lru.Cache[string, cachedTombstoneHash] {
	cache, _ := lru.New[string, cachedTombstoneHash](1 << 16) // fails only for a capacity below 1
	return cache
}

// findTombstoneHash returns nil unless the hash of the stored state of c is cached.
func (t *transaction) findTombstoneHash(c *change) *uint64 {
	if c.previous.Flags&layout.FlagWide != 0 {
		if cached, isFound := t.database.tombstoneHashes.Get(c.id); isFound && cached.sequence == c.previous.Sequence {
			return &cached.hash
		}
	}
	return nil
}

func (t *transaction) hashPreviousTombstones(c *change) (_ uint64, err error) {
	if hash := cmp.Or(c.history.previousTombstoneHash, t.findTombstoneHash(c)); hash != nil {
		return *hash, nil
	}
	var tombstones []*revtree.Leaf
	for index := range c.history.previousLeaves {
		if leaf := &c.history.previousLeaves[index]; leaf.Deleted && err == nil {
			leaf, err = t.loadIntactBody(c.id, leaf)
			tombstones = append(tombstones, leaf)
		}
	}
	if err != nil {
		return 0, err
	}
	return revhistory.HashUnmarkedTombstones(tombstones), nil
}

// finishHistory follows the commit.
func (t *transaction) finishHistory() {
	if t.history.hasForwarded {
		t.database.historyLog.signalChange()
	}
	for index := range t.changes {
		if c := &t.changes[index]; c.isModified && c.history != nil {
			t.database.requestWithheldReview(c.id)
			if hash := c.history.nextTombstoneHash; hash != nil {
				t.database.tombstoneHashes.Add(strings.Clone(c.id), cachedTombstoneHash{c.next.Sequence, *hash})
			}
			t.database.scheduleMergeOf(c)
		}
	}
}

// loadIntactBody returns leaf with its body, or as it is if that is damaged: the commit may be the one that repairs it.
func (t *transaction) loadIntactBody(id string, leaf *revtree.Leaf) (*revtree.Leaf, error) {
	if leaf.Body != nil {
		return leaf, nil
	}
	body, err := t.reader.readWideBody(id, leaf.ID)
	if errors.Is(err, ErrCorruption) {
		return leaf, nil
	}
	loaded := *leaf
	loaded.Body = bytes.Clone(body)
	return &loaded, err
}

// A storedRecord is the value of a key of layout.KindHistory.
type storedRecord struct {
	revhistory.Record
	// isForwarded tells that the log lists the record for upstreams and peers.
	isForwarded bool
}

func (r *storedRecord) encode() []byte {
	value := make([]byte, 5, 160+len(r.ReverseDelta)) // the checksum and isForwarded
	if r.isForwarded {
		value[4] = 1
	}
	value = revhistory.AppendRecord(value, &r.Record)
	layout.SealChecksum(value)
	return value
}

// decodeStoredRecord copies value. It reports a damaged one, whose absence can only make a base or an author unknown.
func (d *Database) decodeStoredRecord(id string, value []byte) (stored storedRecord, isValid bool) {
	content, err := layout.VerifyChecksum(bytes.Clone(value))
	if err == nil && len(content) > 0 {
		stored.isForwarded = content[0] != 0
		if stored.Record, err = revhistory.DecodeRecord(content[1:]); err == nil {
			return stored, true
		}
	}
	d.raiseAlarm("a history record is damaged", id)
	return stored, false
}

// putHistoryRecord stores record, or what it adds to the stored record of the same change if mayExist.
func (t *transaction) putHistoryRecord(id string, record *revhistory.Record, isForwarded, mayExist bool) error {
	d := t.database
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(d.buildHistoryPrefix(id), record.Path[0].Generation()), record.ComputeKey())
	next := storedRecord{*record, isForwarded}
	value := t.history.values[string(key)]
	if value == nil && mayExist {
		var err error
		if value, err = t.reader.readValue(key); err != nil {
			return err
		}
	}
	if value != nil {
		if stored, isValid := d.decodeStoredRecord(id, value); isValid {
			next = stored
			isChanged := next.Absorb(record)
			// A peer that has the record rebuilds and verifies the same content, so only a new provenance or path travels again.
			isForwarded = isForwarded && (!stored.isForwarded || next.Provenance != stored.Provenance || len(next.Path) > len(stored.Path))
			if next.isForwarded = stored.isForwarded || isForwarded; !isChanged && !isForwarded {
				return nil
			}
		}
	}
	value = next.encode()
	t.batch.Set(key, value)
	t.history.addRecord(key, value, isForwarded)
	return nil
}
