package store

import (
	"bytes"
	"fmt"
	"math"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// This file converts between a State and the payload of its record.
//
// A State of a document with layout.FlagWide is cached and shared. It is used only under that document's
// lock, with a reader that was opened after locking; see wide.go. Any other State belongs to the
// caller of loadState, and stamps.go describes its payload.

// loadState returns the state of the held document h. Damage gives ErrCorruption.
func (r *reader) loadState(id string, h *layout.Header) (*revtree.State, error) {
	if h.Flags&layout.FlagWide != 0 {
		return r.loadCachedState(id, h)
	}
	return r.loadPrivateState(id, h)
}

// loadPrivateState is loadState without the need for a lock: it decodes the reader's snapshot.
func (r *reader) loadPrivateState(id string, h *layout.Header) (*revtree.State, error) {
	stored, err := r.readRecord(id, h)
	if err != nil {
		return nil, err
	}
	if h.Flags&layout.FlagWide == 0 && h.Payload == nil {
		stored.Payload = bytes.Clone(stored.Payload) // A state never modifies the bytes that it aliases.
	}
	r.loadedPayload = stored.Payload
	var state *revtree.State
	if h.Flags&layout.FlagWide != 0 {
		if state, err = r.assembleState(id, stored.Payload); err != nil {
			return nil, err
		}
	} else if state, err = revtree.DecodeState(getEncodedState(stored.Payload)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	r.database.migrateRouting(id, state, h)
	// A repair has no digest for a narrow state, which the checksum of its record covers.
	if h.Digest != 0 && state.Digest() != h.Digest {
		return nil, fmt.Errorf("%w: digest %016x, expected %016x", ErrCorruption, state.Digest(), h.Digest)
	}
	return state, nil
}

// loadBody returns the body of a leaf of the state that loadState returned for id.
func (r *reader) loadBody(id string, leaf *revtree.Leaf) ([]byte, error) {
	if leaf.Body != nil {
		return leaf.Body, nil
	}
	body, err := r.readWideBody(id, leaf.ID)
	if err != nil {
		r.database.evictWideState(id)
	}
	return bytes.Clone(body), err
}

// appendPayload appends the payload for c.state, and may add further keys to t.batch.
// c.next is complete except for its sequence.
func (t *transaction) appendPayload(dst []byte, c *change) ([]byte, error) {
	t.recordOwnWriter(c)
	t.writeAcknowledgedVersion(c)
	if err := t.writeFingerprints(c); err != nil {
		return nil, fmt.Errorf("read the fingerprints of document %q: %w", c.id, err)
	}
	if c.state.IsWide() {
		return t.appendWidePayload(dst, c), nil
	}
	return t.appendNarrowPayload(dst, c), nil
}

// deletePayload deletes the keys that appendPayload added for earlier states of c. It is called
// before appendPayload if the stored state was dropped or is corrupt.
func (t *transaction) deletePayload(c *change) {
	if c.previous.Flags&layout.FlagWide != 0 {
		bounds := kv.NewPrefixRange(t.database.space.AppendWidePrefix(nil, c.id))
		t.batch.DeleteRange(bounds.Lower, bounds.Upper)
	}
	t.deleteFingerprints(c.id)
	t.deleteAcknowledgedVersion(c.id)
}

// finishPayload ends the use of c.state under the document's lock. If isStored is false,
// c.state may differ from the stored state.
func (t *transaction) finishPayload(c *change, isStored bool) {
	if isStored && c.state.IsWide() {
		t.database.cacheWideState(c.id, c.state)
	} else if c.previous.Flags&layout.FlagWide != 0 && (c.isModified || c.isRewritten) {
		t.database.evictWideState(c.id)
	}
}

// buildOptions returns the options for a mutation of c.state.
func (t *transaction) buildOptions(c *change, admit func(added []*revtree.Leaf, newChannels []string) error) revtree.Options {
	d := t.database
	return revtree.Options{
		DocumentID: c.id, Writer: d.writers.getWriter(c.id), RevsLimit: d.RevsLimit(), Admit: admit, RankBody: rankBody,
		ReplaceWriter: func() revtree.WriterID {
			d.writers.replaceWriter()
			return d.writers.getWriter(c.id)
		},
		OnPrune:          func(generation, fingerprint uint64) { t.addFingerprint(c, generation, fingerprint) },
		HasFingerprint:   func(generation, fingerprint uint64) bool { return t.hasFingerprint(c, generation, fingerprint) },
		LoadGaps:         func() *revtree.Gaps { return &t.loadGaps(c).Gaps },
		IsUnacknowledged: func(leaf *revtree.Leaf) bool { return t.reader.isUnacknowledged(c.id, &c.previous, leaf) },
	}
}

// BuildPath returns revision and its ancestors, newest first, as a stock peer expects them.
func (d *Document) BuildPath(revision revtree.RevisionID) []revtree.RevisionID {
	return d.State.CompletePath(revision, d.database.RevsLimit())
}

// knowsRevision reports whether revision is a leaf of the document or an ancestor of one.
func (d *Document) knowsRevision(revision revtree.RevisionID) (bool, error) {
	if isRetained := d.State.Contains(revision); isRetained || revision.Generation() >= d.State.MaxGeneration() {
		return isRetained, nil
	}
	return d.database.fingerprints.hasDurableFingerprint(d.ID, revision)
}

// ListPossibleDescendants returns the leaves whose retained path includes one of revisions, and the
// revisions that are unknown. For a revision that this node has pruned, it returns every leaf whose
// retained path begins at a later generation. A leaf may occur more than once. The cost is linear in
// the size of the state plus the number of revisions.
func (d *Document) ListPossibleDescendants(revisions ...revtree.RevisionID) (leaves []*revtree.Leaf, missing []revtree.RevisionID, _ error) {
	var ancestors, pruned []revtree.RevisionID
	minPrunedGeneration := uint64(math.MaxUint64)
	for _, revision := range revisions {
		isKnown, err := d.knowsRevision(revision)
		switch leaf := d.State.Leaf(revision); {
		case err != nil:
			return nil, nil, err
		case leaf != nil:
			leaves = append(leaves, leaf)
		case d.State.Contains(revision):
			ancestors = append(ancestors, revision)
		case isKnown:
			pruned, minPrunedGeneration = append(pruned, revision), min(minPrunedGeneration, revision.Generation())
		default:
			missing = append(missing, revision)
		}
	}
	leaves = append(leaves, d.State.DescendantLeaves(ancestors...)...)
	if len(pruned) == 0 {
		return leaves, missing, nil
	}
	var maxRootGeneration uint64
	for _, leaf := range d.State.Leaves() {
		path := d.BuildPath(leaf.ID)
		rootGeneration := path[len(path)-1].Generation()
		maxRootGeneration = max(maxRootGeneration, rootGeneration)
		if rootGeneration > minPrunedGeneration {
			leaves = append(leaves, leaf)
		}
	}
	for _, revision := range pruned {
		if revision.Generation() >= maxRootGeneration {
			missing = append(missing, revision)
		}
	}
	return leaves, missing, nil
}
