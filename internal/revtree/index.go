package revtree

import (
	"maps"
	"slices"
)

// wideIndex makes the cost of one change independent of the number of leaves.
type wideIndex struct {
	branchesByID     map[RevisionID]*branch
	elements         map[uint64]element // by key
	sketch           sketch
	roots            map[uint64]rootUsage // by fingerprint of the oldest retained id
	channels         channelCounts
	blobs            BlobCounts
	ancestors        ancestorIndex
	undoLog          []undoRecord // the most recent element changes, oldest first
	pathBytes        int
	versionVectorSum uint64 // of the keys of the version vector entries
	changeNumber     uint64 // of the current or last merge

	// The elements changed since the last FlushParts. Both are nil if no part is stored yet.
	dirtyLeaves  map[RevisionID]struct{}
	dirtyWriters map[WriterID]struct{}
}

// element is a leaf if branch is set, otherwise the version vector entry of writer.
type element struct {
	branch       *branch
	writer       WriterID
	changeNumber uint64 // of a version vector entry
}

// rootUsage describes the paths that end at one id.
type rootUsage struct {
	pathCount    int
	minAncestors int // a lower bound, except for tombstones that pruneToFork has shortened
}

// undoRecord holds the previous value of one element: a leaf (leafKey 0 and header nil if it was
// absent), or a version vector entry (Counter 0 if it was absent) when leaf is zero.
type undoRecord struct {
	elementSum uint64 // of the state before the change
	leaf       RevisionID
	leafKey    uint64
	header     *Leaf // without body and attachments
	entry      Dot
}

// minUndoRecords is the number of element changes that a state can undergo
// between producing a sketch and merging the reply. An edit makes three.
const minUndoRecords = 1024

func newWideIndex(s *State) *wideIndex {
	index := &wideIndex{
		branchesByID: make(map[RevisionID]*branch, len(s.branches)),
		elements:     make(map[uint64]element, len(s.branches)+len(s.versionVector)),
		roots:        make(map[uint64]rootUsage),
		channels:     channelCounts{live: make(map[string]int), deleted: make(map[string]int)},
	}
	for _, b := range s.branches {
		index.addBranch(b)
	}
	for _, entry := range s.versionVector {
		index.replaceVersionVectorEntry(Dot{}, entry)
	}
	return index
}

func (w *wideIndex) addBranch(b *branch) {
	w.branchesByID[b.ID] = b
	w.elements[b.key] = element{branch: b}
	w.sketch.toggleKey(b.key)
	w.channels.adjustCounts(b, 1)
	w.blobs.adjust(b.Attachments, 1)
	w.ancestors.addBranch(b)
	w.pathBytes += len(b.ancestors.data)
	w.markLeafDirty(b.ID)

	root := b.getPath().getRoot().Fingerprint()
	usage, found := w.roots[root]
	if !found || b.ancestors.count < usage.minAncestors {
		usage.minAncestors = b.ancestors.count
	}
	usage.pathCount++
	w.roots[root] = usage
}

func (w *wideIndex) removeBranch(b *branch) {
	delete(w.branchesByID, b.ID)
	delete(w.elements, b.key)
	w.sketch.toggleKey(b.key)
	w.channels.adjustCounts(b, -1)
	w.blobs.adjust(b.Attachments, -1)
	w.ancestors.removeBranch(b)
	w.pathBytes -= len(b.ancestors.data)
	w.markLeafDirty(b.ID)

	root := b.getPath().getRoot().Fingerprint()
	if usage := w.roots[root]; usage.pathCount > 1 {
		usage.pathCount--
		w.roots[root] = usage
	} else {
		delete(w.roots, root)
	}
}

func (w *wideIndex) replaceVersionVectorEntry(previous, entry Dot) {
	if previous.Counter > 0 {
		key := computeVersionVectorKey(previous)
		delete(w.elements, key)
		w.versionVectorSum -= key
		w.sketch.toggleKey(key)
	}
	key := computeVersionVectorKey(entry)
	w.elements[key] = element{writer: entry.Writer, changeNumber: w.changeNumber}
	w.versionVectorSum += key
	w.sketch.toggleKey(key)
	if w.dirtyWriters != nil {
		w.dirtyWriters[entry.Writer] = struct{}{}
	}
}

func (w *wideIndex) markLeafDirty(id RevisionID) {
	if w.dirtyLeaves != nil {
		w.dirtyLeaves[id] = struct{}{}
	}
}

func (w *wideIndex) recordUndo(record undoRecord) {
	if len(w.undoLog) == 2*minUndoRecords {
		w.undoLog = slices.Delete(w.undoLog, 0, minUndoRecords)
	}
	w.undoLog = append(w.undoLog, record)
}

// channelCounts counts the leaves in each channel.
type channelCounts struct {
	live, deleted            map[string]int
	tombstonesWithoutChannel int
}

func (c *channelCounts) adjustCounts(b *branch, delta int) {
	counts := c.live
	if b.Deleted {
		counts = c.deleted
		if len(b.Channels) == 0 {
			c.tombstonesWithoutChannel += delta
		}
	}
	for _, channel := range b.Channels {
		counts[channel] += delta
		if counts[channel] == 0 {
			delete(counts, channel)
		}
	}
}

func (c *channelCounts) getCurrentChannels(s *State) []string {
	switch {
	case s.liveLeafCount > 0:
		return slices.Sorted(maps.Keys(c.live))
	case c.tombstonesWithoutChannel > 0:
		return s.channelHistory
	default:
		return slices.Sorted(maps.Keys(c.deleted))
	}
}
