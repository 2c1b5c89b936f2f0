package delta

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// appendPath appends the ancestors of leaf that the receiver lacks, and returns the leaf flags that describe them.
// heldFingerprint is that of the ancestor which leafPathEndsAtHeld omits, or 0.
func (e *Encoder) appendPath(leaf *revtree.EncodedLeaf, stamps *leafStamps, isStandalone bool, options *Options) (flags int, heldFingerprint uint64) {
	columns := &e.columns
	leaf.OmitAbbreviatedAncestors()
	count, endsAtHeld := stamps.countNewAncestors(leaf, options.Base)
	flags, columns.Structure = selectFlag(leafPathIsComplete, count == leaf.AncestorCount), appendCount(columns.Structure, count)
	if count == 0 {
		return flags, 0
	}
	// The receiver may hold the parent of a lower leaf only as a fingerprint.
	needsParent := count == 1 && leaf.ID.Generation() < e.state.Leaves[0].ID.Generation()
	if endsAtHeld && !isStandalone && !options.OmitsRouting && !needsParent {
		flags, heldFingerprint = flags|leafPathEndsAtHeld, leaf.GetAncestor(leaf.ID.Generation()-uint64(count)).Fingerprint()
		columns.Verbatim, count = append(columns.Verbatim, byte(heldFingerprint)), count-1
	}
	wholeCount := count
	if options.AbbreviatesPaths {
		wholeCount = min(count, 1)
	}
	if packed, isPacked := revtree.PackAncestors(columns.Verbatim, leaf.GetNewestAncestors(wholeCount)); isPacked && !options.OmitsRouting {
		columns.Verbatim = leaf.AbbreviateAncestors(packed, wholeCount, count)
		return flags | leafPathIsPacked | selectFlag(leafPathIsAbbreviated, options.AbbreviatesPaths), heldFingerprint
	}
	ancestors := leaf.GetNewestAncestors(count)
	columns.Structure, columns.Verbatim = appendCount(columns.Structure, len(ancestors)), append(columns.Verbatim, ancestors...)
	return flags, heldFingerprint
}

// readPath sets the ancestors of l, without the one that leafPathEndsAtHeld omits.
func (d *blockDecoder) readPath(l *entryLeaf) {
	count := d.structure.ReadCount(revtree.MaxPathLength)
	if l.encoded.AncestorCount = count; count == 0 {
		return
	}
	if l.flags&leafPathEndsAtHeld != 0 {
		l.fingerprint, count = uint16(d.verbatim.ReadFixed(1)), count-1
	}
	if l.flags&leafPathIsPacked == 0 {
		l.encoded.Ancestors = d.verbatim.ReadBytes(d.structure.ReadUvarint())
		return
	}
	start, wholeCount := len(d.ancestors), count
	if l.flags&leafPathIsAbbreviated != 0 {
		wholeCount = min(count, 1)
	}
	d.ancestors = revtree.UnpackAncestors(d.ancestors, d.verbatim.ReadBytes(uint64(wholeCount)*hashBytes))
	d.ancestors = revtree.AppendAbbreviatedAncestors(d.ancestors, d.verbatim.ReadBytes(uint64(count-wholeCount)*revtree.AbbreviationBytes))
	l.encoded.Ancestors = slices.Clip(d.ancestors[start:])
}

// completePath appends the ancestor that leafPathEndsAtHeld omits to the path of the result's leaf at index.
func (x *Expander) completePath(l *entryLeaf, index int) (heldFingerprint uint64, isFound bool) {
	if l.flags&leafPathEndsAtHeld == 0 {
		return 0, true
	}
	// A byte of a fingerprint also matches 1 in 256 other branches, so the likely ones come first.
	for _, isDeleted := range [...]bool{false, true} {
		for localIndex := range x.local.Leaves {
			if x.local.Leaves[localIndex].IsDeleted() != isDeleted {
				continue
			}
			held := x.local.Leaves[localIndex].GetAncestor(l.generation - uint64(l.encoded.AncestorCount))
			if heldFingerprint = held.Fingerprint(); !held.IsZero() && uint16(byte(heldFingerprint)) == l.fingerprint {
				x.paths[index] = revtree.AppendAncestor(append(x.paths[index][:0], l.encoded.Ancestors...), held)
				x.result.Leaves[index].Ancestors = x.paths[index]
				return heldFingerprint, true
			}
		}
	}
	return 0, false
}

func (e *Entry) hasAllPaths() bool {
	for index := range e.leaves {
		if flags := e.leaves[index].flags; flags&leafIsSent != 0 && flags&leafPathIsComplete == 0 {
			return false
		}
	}
	return true
}

// hasPartialPath reports whether l is sent without the older part of the sender's path.
func (l *entryLeaf) hasPartialPath() bool {
	return l.flags&(leafIsSent|leafPathIsComplete) == leafIsSent
}

// hasDetachedPath reports whether entry omits older ids of a new leaf that no local path supplies.
func (x *Expander) hasDetachedPath(entry *Entry) bool {
	for index := range entry.leaves {
		leaf := &x.result.Leaves[index]
		if entry.leaves[index].hasPartialPath() && !slices.ContainsFunc(x.local.Leaves, func(local revtree.EncodedLeaf) bool {
			return local.ID == leaf.ID || leaf.FindForkGeneration(&local) > 0 || local.ListsAncestor(leaf.ID)
		}) {
			return true
		}
	}
	return false
}

// mayOmitLocalAncestor reports whether a local leaf may be on an omitted part of the sender's paths.
func (x *Expander) mayOmitLocalAncestor(entry *Entry) bool {
	for localIndex := range x.local.Leaves {
		id := x.local.Leaves[localIndex].ID
		if slices.ContainsFunc(x.result.Leaves, func(leaf revtree.EncodedLeaf) bool { return leaf.ID == id || leaf.ListsAncestor(id) }) {
			continue
		}
		for index := range entry.leaves {
			leaf := &x.result.Leaves[index]
			if entry.leaves[index].hasPartialPath() && findLeaf(x.local.Leaves, leaf.ID) < 0 && id.Generation()+uint64(leaf.AncestorCount) < leaf.ID.Generation() {
				return true
			}
		}
	}
	return false
}
