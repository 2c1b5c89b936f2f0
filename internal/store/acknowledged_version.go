package store

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A server acknowledges a document's sequence, which an edit of any leaf replaces. So at the first edit after an acknowledgement,
// a tablet stores the counters of its own writers, which cover the other leaves. An outdated or lost value only covers fewer leaves.

func (d *Database) buildAcknowledgedKey(id string) []byte {
	return d.space.AppendKey(nil, layout.KindAcknowledged, id)
}

// captureAcknowledgedVersion precedes every change of c.state.
func (t *transaction) captureAcknowledgedVersion(c *change) {
	d := t.database
	if d.isTablet() && d.firstUnacknowledged.Load() != 0 && c.previous.IsHeld() && c.previous.Flags&layout.FlagPulledOnly == 0 &&
		!d.MayBeUnacknowledged(c.id, c.previous.Sequence) {
		c.acknowledgedVersion = slices.Clone(c.state.VersionVector())
	}
}

// writeAcknowledgedVersion precedes the commit of c. An edit that leaves one leaf has superseded every acknowledged one.
func (t *transaction) writeAcknowledgedVersion(c *change) {
	if !c.hasOwnEdit || c.isReplaced || c.state.LeafCount() < 2 {
		return
	}
	if ownEntries, _ := t.reader.selectOwnEntries(c.acknowledgedVersion); len(ownEntries) > 0 { // A failed read keeps the stored value.
		value := revtree.AppendVersionVector(make([]byte, layout.ChecksumLength), ownEntries)
		layout.SealChecksum(value)
		t.batch.Set(t.database.buildAcknowledgedKey(c.id), value)
	}
}

// readAcknowledgedVersion returns nil for an absent, damaged or unreadable value.
func (r *reader) readAcknowledgedVersion(id string) revtree.VersionVector {
	value, err := r.readValue(r.database.buildAcknowledgedKey(id))
	if err != nil || value == nil {
		return nil
	}
	if _, err := layout.VerifyChecksum(value); err != nil {
		return nil
	}
	ownEntries, _, err := revtree.DecodeVersionVector(value[layout.ChecksumLength:])
	if err != nil {
		return nil
	}
	return ownEntries
}

func (t *transaction) deleteAcknowledgedVersion(id string) {
	if !t.database.isTablet() {
		return
	}
	// Deletions slow down reads, so write one only if there may be a key.
	key := t.database.buildAcknowledgedKey(id)
	if isFound, err := t.reader.containsKey(key); isFound || err != nil {
		t.batch.Delete(key)
	}
}
