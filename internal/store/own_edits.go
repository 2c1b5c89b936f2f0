package store

import (
	"encoding/binary"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet may have the only copy of its own edits, so no counter discards one before a server has acknowledged it.
// It recognizes them by a list of its writer ids, from which it never issues a dot. See journal/ids-outrank-counters.md.

func (d *Database) isTablet() bool { return d.engine.store.options.Profile == ProfileTablet }

// SetUnmergedFilter names the documents that the sequence of SetUploadedSequence has passed, although a server may not have merged them.
func (d *Database) SetUnmergedFilter(mayBeUnmerged func(id string) bool) {
	d.mayBeUnmerged.Store(&mayBeUnmerged)
}

// MayBeUnacknowledged reports whether the database has an upstream, which may lack the change of id at sequence.
func (d *Database) MayBeUnacknowledged(id string, sequence uint64) bool {
	firstUnacknowledged, mayBeUnmerged := d.firstUnacknowledged.Load(), d.mayBeUnmerged.Load()
	return firstUnacknowledged != 0 && (sequence >= firstUnacknowledged || mayBeUnmerged != nil && (*mayBeUnmerged)(id))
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
func (r *reader) isUnacknowledged(id string, pointer *layout.Header, leaf *revtree.Leaf) bool {
	return r.database.isTablet() && r.database.hasUnacknowledgedEdit(id, pointer) && slices.ContainsFunc(leaf.Dots, func(dot revtree.Dot) bool {
		isOwn, err := r.containsKey(r.database.buildOwnWriterKey(dot.Writer))
		return isOwn || err != nil
	})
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
