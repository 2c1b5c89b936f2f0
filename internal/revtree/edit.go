package revtree

import (
	"fmt"
	"slices"
	"unicode/utf8"
)

// Options supplies what a mutation needs from the node.
type Options struct {
	// DocumentID seeds the checksums of counters.
	DocumentID string
	// Writer is the node's current writer id.
	Writer WriterID
	// RevsLimit is the number of path ids that a leaf keeps, its own included. 0 means DefaultRevsLimit.
	RevsLimit int
	// MaxSize, if not zero, refuses a mutation that increases a quantity beyond it.
	MaxSize Size
	// RepeatsSketch lets the have set stay a sketch after one ErrStaleHaveSet. It suits a sender that is
	// pulling this state meanwhile, and will then differ from it only by its own changes.
	RepeatsSketch bool
	// ReplaceWriter, if set, draws the node's next writer id. A merge calls it
	// when the sender shows a counter of Writer that this state never issued.
	ReplaceWriter func() WriterID
	// Admit, if set, is called before the state changes, with the leaves and the
	// history channels that would be new; both may be empty. It may set a leaf's
	// Body. Its error cancels the mutation and is returned unwrapped.
	Admit func(added []*Leaf, newChannels []string) error
	// LoadContent, if set, is called before Admit for each version of a revision that may have several
	// contents. It sets the Body of leaf, and returns a hash of its id and content. If it cannot
	// supply the body of a received leaf, Admit must fail.
	LoadContent func(leaf *Leaf, isReceived bool) (contentHash [16]byte, err error)
	// VerifyID, if set, reports whether the id of a leaf that a transfer adds is the hash of its content.
	// parent is zero if it is unknown. A leaf that fails gets a dot of this node as well, so that
	// it is compared with every version that entered the fleet elsewhere.
	VerifyID func(leaf *Leaf, parent RevisionID) bool
	// RankBody, if set, ranks contents to which LoadContent gives one hash, apart from the attachments of a stripped tombstone.
	// The higher replaces the lower. parent is as for VerifyID.
	RankBody func(leaf *Leaf, parent RevisionID) int
	// HasFingerprint, if set, reports whether OnPrune has received fingerprint for a generation of the same block. It
	// is called for a revision that would otherwise become a conflict or be discarded, and to find a tombstone's fork.
	HasFingerprint func(generation, fingerprint uint64) bool
	// LoadGaps, if set, returns the gaps of the node, which the mutation updates. It requires HasFingerprint and OnPrune.
	LoadGaps func() *Gaps
	// IsUnacknowledged, if set, reports whether this node has written leaf, and may have the only copy. No counter discards such a leaf.
	IsUnacknowledged func(leaf *Leaf) bool
	// KeepsAbbreviations is set on a tablet. Otherwise a received path ends before its first abbreviated ancestor.
	KeepsAbbreviations bool
	// LeafWriter, unless 0, replaces Writer for the leaf of AddPath. It belongs to that leaf alone.
	LeafWriter WriterID
	// FingerprintDemand requires LoadGaps.
	FingerprintDemand FingerprintDemand
	// OnPrune, if set, receives the generation and fingerprint of each superseded
	// id that leaves a path. Another path may still hold that id.
	OnPrune func(generation, fingerprint uint64)
}

func (o *Options) getMaxAncestors() int {
	if o.RevsLimit <= 0 {
		return DefaultRevsLimit - 1
	}
	return min(o.RevsLimit, MaxPathLength) - 1
}

// Result describes a successful mutation.
type Result struct {
	// Changed is set if the digest changed, so the document belongs in the change feed.
	Changed bool
	// PathsExtended is set if an existing leaf learned older ancestors.
	PathsExtended bool
	// HasSupersededLeaf is set if a received leaf was discarded for a reason that its sender may lack: a path or a fingerprint,
	// or a version vector that an earlier merge of the same conflict has raised.
	HasSupersededLeaf bool
	// ReissuedLeaves counts the leaves that a version vector covered without a possible
	// descendant, and that were kept under a new dot. The store raises an alarm if it is nonzero.
	ReissuedLeaves int
	// UnacknowledgedLeaves counts those of them that lie in a gap, and may have a descendant whose fingerprint the sender lacks.
	UnacknowledgedLeaves int
	// WriterReused is set if the sender showed a counter of Options.Writer that
	// this state never issued. The store raises an alarm.
	WriterReused bool
	// HasInvalidCounter is set if the merge stored a counter with a wrong checksum. The store raises an alarm.
	HasInvalidCounter bool
	// HasPathGap is set, under Options.LoadGaps, if the path of an added leaf starts above ids that this node had never seen.
	HasPathGap bool
	// HasSplitLeaf is set if a revision had several contents. The store raises an alarm.
	HasSplitLeaf bool
}

// ResolveParent returns the leaf that a write naming parent extends. A write
// that names none creates the document (nil) or extends its winning tombstone.
func (s *State) ResolveParent(parent RevisionID) (*Leaf, error) {
	if parent.IsZero() && s.liveLeafCount == 0 {
		return s.Winner(), nil
	}
	if leaf := s.Leaf(parent); leaf != nil && !leaf.IsTerminal() {
		return leaf, nil
	}
	return nil, ErrConflict
}

// Edit replaces the leaf parent, as ResolveParent interprets it, by its child leaf.
func (s *State) Edit(parent RevisionID, leaf Leaf, options Options) error {
	parentLeaf, err := s.ResolveParent(parent)
	if err != nil {
		return err
	}
	revisions := append(make([]RevisionID, 0, 2), leaf.ID)
	if parentLeaf != nil {
		revisions = append(revisions, parentLeaf.ID)
	} else if leaf.ID.generation != 1 {
		return fmt.Errorf("%w: %q has no parent and is not of generation 1", ErrInvalidRevision, leaf.ID)
	}
	if parentLeaf == nil {
		options.HasFingerprint = nil // merger.wasPruned skips the child of a leaf.
	}
	_, err = s.AddPath(leaf, revisions, options)
	return err
}

// AddPath merges a revision that arrived without dots. revisions lists leaf.ID and
// its ancestors, newest first. If the revision becomes a leaf, it gets a new dot.
func (s *State) AddPath(leaf Leaf, revisions []RevisionID, options Options) (Result, error) {
	ancestors, err := newAncestorList(leaf.ID, revisions)
	if err != nil {
		return Result{}, err
	}
	if err := validateLeafContent(&leaf); err != nil {
		return Result{}, err
	}
	if options.LeafWriter != 0 && s.versionVector.Counter(options.LeafWriter) > 0 && !s.Contains(leaf.ID) {
		return Result{}, nil
	}
	leaf.Dots = nil
	m := merger{state: s, options: options, isWrite: true, incoming: []branch{{Leaf: leaf, ancestors: ancestors}}}
	return m.run()
}

// Prune shortens every path to options.RevsLimit and every losing tombstone's to its fork, and reports whether one changed.
func (s *State) Prune(options Options) (pruned bool) {
	pruned = s.pruneToLimit(&options)
	return s.pruneAllToForks(&options) || pruned
}

func (s *State) pruneToLimit(options *Options) (pruned bool) {
	maxAncestors := options.getMaxAncestors()
	for _, b := range s.branches {
		if b.ancestors.count > maxAncestors {
			options.reportPruned(b.getPath(), b.ID.generation-uint64(maxAncestors))
			s.setAncestors(b, b.ancestors.takeNewest(maxAncestors))
			pruned = true
		}
	}
	return pruned
}

// reportPruned calls OnPrune for the ids of p below retainedGeneration, oldest first.
func (o *Options) reportPruned(p path, retainedGeneration uint64) {
	if o.OnPrune == nil || p.getRootGeneration() >= retainedGeneration {
		return
	}
	fingerprints := make([]uint64, 0, 8)
	if p.tip.generation < retainedGeneration {
		fingerprints = append(fingerprints, p.tip.Fingerprint())
	}
	for generation, encodedHash := range p.iterateAncestors() {
		if generation < retainedGeneration {
			fingerprints = append(fingerprints, computeFingerprint(generation, encodedHash))
		}
	}
	for index := range fingerprints {
		o.OnPrune(p.getRootGeneration()+uint64(index), fingerprints[len(fingerprints)-1-index])
	}
}

// validateLeafContent rejects a leaf that the decoder would reject after it was stored.
func validateLeafContent(leaf *Leaf) error {
	if leaf.ID.generation > MaxGeneration || len(leaf.Channels) > MaxLeafChannels || len(leaf.Attachments) > MaxAttachments {
		return fmt.Errorf("%w: revision %q has %d channels and %d attachments; the limits are %d, %d and generation %d", ErrLimitExceeded,
			leaf.ID, len(leaf.Channels), len(leaf.Attachments), MaxLeafChannels, MaxAttachments, uint64(MaxGeneration))
	}
	isInvalidText := func(text string) bool { return len(text) > MaxTextLength || !utf8.ValidString(text) }
	if !isStrictlySorted(leaf.Channels) || slices.ContainsFunc(leaf.Channels, isInvalidText) {
		return fmt.Errorf("%w: the channels of %q are not sorted, distinct UTF-8 of at most %d bytes", ErrInvalidRevision, leaf.ID, MaxTextLength)
	}
	for index, attachment := range leaf.Attachments {
		if index > 0 && leaf.Attachments[index-1].Name >= attachment.Name || attachment.Length < 0 ||
			isInvalidText(attachment.Name) || isInvalidText(attachment.ContentType) {
			return fmt.Errorf("%w: attachment %.64q of %q is out of order, has a negative length, or its name or content type is not UTF-8 of at most %d bytes",
				ErrInvalidRevision, attachment.Name, leaf.ID, MaxTextLength)
		}
	}
	return nil
}

func isStrictlySorted(channels []string) bool {
	for index := 1; index < len(channels); index++ {
		if channels[index-1] >= channels[index] {
			return false
		}
	}
	return true
}
