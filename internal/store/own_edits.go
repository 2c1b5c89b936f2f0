package store

import (
	"encoding/binary"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet may have the only copy of its own edits, so no counter discards one before a server has acknowledged it.
// It recognizes them by a list of its writer ids, from which it never issues a dot. See journal/ids-outrank-counters.md.

// SetUnmergedFilter names the documents that the sequence of SetUploadedSequence has passed, although a server may not have merged them.
func (d *Database) SetUnmergedFilter(mayBeUnmerged func(id string) bool) {
	d.mayBeUnmerged.Store(&mayBeUnmerged)
}

// MayBeUnacknowledged reports whether the database has an upstream, which may lack the change of id at sequence.
func (d *Database) MayBeUnacknowledged(id string, sequence uint64) bool {
	firstUnacknowledged, mayBeUnmerged := d.firstUnacknowledged.Load(), d.mayBeUnmerged.Load()
	return firstUnacknowledged != 0 && (sequence >= firstUnacknowledged || mayBeUnmerged != nil && (*mayBeUnmerged)(id))
}

// HasOwnEditAfter reports whether a change that did not come from an upstream has a higher sequence. It knows only those since the database was opened.
func (d *Database) HasOwnEditAfter(sequence uint64) bool {
	return d.feed.ownEditSequence.Load() > sequence
}

// SyncStatusKey is the metadata key under which a link stores its status.
const SyncStatusKey = SyncMetadataPrefix + "status"

// isUploadedSequenceUnknown reports whether the database has had a link, which has not called SetUploadedSequence since it was opened.
func (d *Database) isUploadedSequenceUnknown() (bool, error) {
	if d.firstUnacknowledged.Load() != 0 {
		return false, nil
	}
	return d.DecodeMetadata(SyncStatusKey, new(struct{}))
}

func (d *Database) hasUnacknowledgedEdit(id string, pointer *layout.Header) bool {
	return pointer.IsHeld() && pointer.Flags&layout.FlagPulledOnly == 0 && d.MayBeUnacknowledged(id, pointer.Sequence)
}

func (d *Database) buildOwnWriterKey(writer revtree.WriterID) []byte {
	return binary.BigEndian.AppendUint64(d.space.AppendPrefix(nil, layout.KindOwnWriter), uint64(writer))
}

// recordOwnWriter precedes the commit of c.
func (t *transaction) recordOwnWriter(c *change) {
	if d := t.database; c.hasOwnEdit && d.isTablet() {
		key := d.buildOwnWriterKey(d.writers.getWriter(c.id))
		if found, _ := t.reader.containsKey(key); !found { // A failed read only repeats the write.
			t.batch.Set(key, []byte{1})
		}
	}
}

// isUnacknowledged implements revtree.Options.IsUnacknowledged for a leaf of the stored state. A failed read keeps the leaf.
// The dot of another writer shows that another node has held the leaf.
func (r *reader) isUnacknowledged(id string, pointer *layout.Header, leaf *revtree.Leaf) bool {
	return r.database.isTablet() && r.database.hasUnacknowledgedEdit(id, pointer) && !slices.ContainsFunc(leaf.Dots, func(dot revtree.Dot) bool {
		isOwn, err := r.containsKey(r.database.buildOwnWriterKey(dot.Writer))
		return !isOwn && err == nil
	}) && !r.readAcknowledgedVersion(id).CoversAny(leaf.Dots)
}

// mustUploadFirst reports whether an upstream has to merge the state of c before removal may drop it. A removal has only
// counters, which do not prove that the upstream has a tablet's own leaf. A depot may have the fingerprints that it requests.
func (t *transaction) mustUploadFirst(c *change, removal *Removal) bool {
	if !t.database.hasUnacknowledgedEdit(c.id, &c.previous) {
		return false
	}
	return removal.RequestsFingerprints && (!t.database.isTablet() ||
		slices.ContainsFunc(c.state.Leaves(), func(leaf *revtree.Leaf) bool { return t.reader.isUnacknowledged(c.id, &c.previous, leaf) }))
}

// provesOwnEdits reports whether this tablet has edited c, and versionVector proves each of those edits. A failed read proves none.
func (t *transaction) provesOwnEdits(c *change, versionVector revtree.VersionVector) bool {
	ownEntries, err := t.reader.selectOwnEntries(c.state.VersionVector())
	return err == nil && len(ownEntries) > 0 && versionVector.Proves(c.id, ownEntries)
}

// selectOwnEntries returns the entries of versionVector whose writers are this tablet's.
func (r *reader) selectOwnEntries(versionVector revtree.VersionVector) (ownEntries revtree.VersionVector, _ error) {
	for _, entry := range versionVector {
		if isOwn, err := r.containsKey(r.database.buildOwnWriterKey(entry.Writer)); err != nil {
			return nil, err
		} else if isOwn {
			ownEntries = append(ownEntries, entry)
		}
	}
	return ownEntries, nil
}
