package revtree

import (
	"cmp"
	"slices"
)

// outcome is a merge's decision about one local or incoming leaf.
type outcome uint8

const (
	outcomeUndecided  outcome = iota // a local leaf stays
	outcomeAdded                     // an incoming leaf is new
	outcomeShared                    // both sides hold the leaf
	outcomeSuperseded                // a path proves that it has a child
	outcomeCovered                   // the other side's version vector covers it
	outcomeReissued                  // covered, but kept by a guard under a new dot
)

// Merge joins remote into s. remote is not modified, and afterwards shares its
// bodies and paths with s.
func (s *State) Merge(remote *State, options Options) (Result, error) {
	transfer := Transfer{versionVector: remote.versionVector, channelHistory: remote.channelHistory}
	for _, b := range remote.getSortedBranches() {
		transfer.branches = append(transfer.branches, branch{Leaf: b.Leaf, ancestors: b.ancestors})
	}
	return s.MergeTransfer(&transfer, options)
}

// MergeTransfer joins the sender's state into s. s then aliases the bytes of transfer.
// A new leaf whose body neither the transfer nor Options.Admit supplies is ErrMissingBody.
func (s *State) MergeTransfer(transfer *Transfer, options Options) (Result, error) {
	if transfer.isConditional && s.Digest() != transfer.expectedDigest && s.Digest() != transfer.Digest() {
		return Result{}, ErrStaleHaveSet
	}
	m := merger{state: s, options: options, versionVector: transfer.versionVector, channelHistory: transfer.channelHistory}
	m.incoming, m.isListing = slices.Clone(transfer.branches), transfer.kind == transferListing
	m.senderFingerprints = transfer.fingerprints
	for index := 0; !options.KeepsAbbreviations && index < len(m.incoming); index++ {
		m.incoming[index].ancestors = m.incoming[index].ancestors.takeWhole()
	}
	if transfer.answersSketch() {
		var err error
		if m.difference, err = s.newDifferenceView(transfer); err != nil {
			s.RecordFailedSketch(options.RepeatsSketch)
			return Result{}, err
		}
	}
	result, err := m.run()
	if err == nil {
		s.hasFailedSketch, s.needsLeafHaveSet = false, s.needsLeafHaveSet && transfer.kind != transferWhole
	}
	return result, err
}

// merger decides the outcome for every affected leaf, and only then changes the state.
type merger struct {
	state   *State
	options Options

	incoming       []branch      // in encoding order; owned by the merger
	versionVector  VersionVector // the sender's entries; with set difference, only those that differ
	channelHistory []string
	difference     *differenceView // nil if incoming lists every leaf of the sender
	isWrite        bool            // incoming is one revision without dots
	isListing      bool            // incoming has no paths, and is admitted but never applied

	// senderFingerprints is nil unless the transfer has them. Without them, minDemand and any higher demand refuse it.
	senderFingerprints *fingerprintReply
	minDemand          FingerprintDemand
	// gaps, unless nil, replaces those of Options.LoadGaps.
	gaps *Gaps

	verifier   counterVerifier
	decided    []*branch // the local branches whose outcome is not outcomeUndecided
	duplicates []duplicate
	result     Result
	// exactContents has the received leaves whose content replaces that of shared leaves; see Options.RankBody.
	exactContents map[RevisionID]Leaf
	// joinableBytes is what remains of maxJoinedPathBytes.
	joinableBytes int
	// changedTombstones are the local tombstones that were added or got a longer path.
	changedTombstones []*branch
}

func (m *merger) run() (Result, error) {
	defer m.clearOutcomes()
	s := m.state
	m.decideOutcomes()
	newChannels, err := m.admitChanges()
	if err != nil {
		return Result{}, err
	}
	if m.isListing {
		return Result{}, ErrPathsOmitted
	}
	if !m.isWrite && m.senderFingerprints == nil && m.options.FingerprintDemand >= m.minDemand {
		return Result{}, ErrFingerprintsOmitted
	}
	m.storeSenderFingerprints()
	previousSum := s.elementSum
	m.applyChanges()
	s.channelHistory = UnionChannels(s.channelHistory, newChannels)
	m.clearOutcomes()
	m.splitDuplicates()
	m.result.Changed = s.elementSum != previousSum || len(newChannels) > 0
	return m.result, nil
}

func (m *merger) decideOutcomes() {
	s := m.state
	m.verifier = counterVerifier{m.options.DocumentID, s.generationSum}
	for index := range m.incoming {
		if id := m.incoming[index].ID; s.findBranch(id) == nil {
			m.verifier.maxUnchecked += capGeneration(id)
		}
	}
	m.versionVector = m.verifier.invalidateImplausible(m.versionVector)
	m.result.WriterReused = m.versionVector.Counter(m.options.Writer) > s.versionVector.Counter(m.options.Writer)
	m.result.HasInvalidCounter = slices.ContainsFunc(m.versionVector, func(entry Dot) bool {
		return !s.versionVector.Covers(entry) && classifyCounter(m.options.DocumentID, entry) == counterInvalid
	})
	m.markSuperseded()
	m.markPrunedBySender()
	m.decideIncoming()
	m.decideLocal()
	m.reissueCovered()
	m.refuteCounters()
}

func (m *merger) clearOutcomes() {
	for _, b := range m.decided {
		b.outcome, b.successor = outcomeUndecided, nil
	}
	m.decided = nil
}

func (m *merger) setLocalOutcome(b *branch, decision outcome) {
	if b.outcome == outcomeUndecided {
		b.outcome = decision
		m.decided = append(m.decided, b)
	}
}

func (m *merger) findIncoming(id RevisionID) *branch {
	if id.isAbbreviated() {
		if index := slices.IndexFunc(m.incoming, func(b branch) bool { return isSameRevision(b.ID, id) }); index >= 0 {
			return &m.incoming[index]
		}
		return nil
	}
	low, high := 0, len(m.incoming)
	for low < high {
		middle := (low + high) / 2
		switch order := m.incoming[middle].ID.Compare(id); {
		case order == 0:
			return &m.incoming[middle]
		case order > 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return nil
}

// markSuperseded applies every incoming path, whole, to the leaves of both sides.
func (m *merger) markSuperseded() {
	s := m.state
	if len(m.incoming) == 0 {
		return
	}
	minIncomingGeneration := m.incoming[len(m.incoming)-1].ID.generation
	minGeneration := minIncomingGeneration
	if s.index != nil {
		minGeneration = 1
	} else {
		for _, b := range s.branches {
			minGeneration = min(minGeneration, b.ID.generation)
		}
	}
	// Only a malformed sender has a leaf on its own paths. The filter avoids a search per id.
	var incomingFingerprints map[uint64]struct{}
	if len(m.incoming) > maxNarrowLeaves {
		incomingFingerprints = make(map[uint64]struct{}, len(m.incoming))
		for index := range m.incoming {
			incomingFingerprints[m.incoming[index].ID.Fingerprint()] = struct{}{}
		}
	}
	for index := range m.incoming {
		for generation, encodedHash := range m.incoming[index].getPath().iterateAncestors() {
			if generation < minGeneration {
				break
			}
			if generation <= s.maxGeneration {
				if b := s.findBranch(newDecodedRevisionID(generation, encodedHash)); b != nil {
					m.setLocalOutcome(b, outcomeSuperseded)
					b.successor = &m.incoming[index]
				}
			}
			if generation < minIncomingGeneration {
				continue
			}
			if incomingFingerprints != nil {
				if _, found := incomingFingerprints[computeFingerprint(generation, encodedHash)]; !found {
					continue
				}
			}
			if b := m.findIncoming(newDecodedRevisionID(generation, encodedHash)); b != nil {
				b.outcome = outcomeSuperseded
			}
		}
	}
}

// decideByCoverage returns the outcome for a leaf that only one side holds, or
// outcomeUndecided. After a writer id was reused, its counters prove nothing.
func (m *merger) decideByCoverage(dots []Dot, isLocal bool) outcome {
	decision, hasReissuedDot := outcomeUndecided, len(dots) > 1 && slices.ContainsFunc(dots, m.isReissuedDot)
	for _, dot := range dots {
		// A node of release d3e9d77 may have put a dot that a guard replaced back beside the new one.
		if hasReissuedDot && !m.isReissuedDot(dot) {
			continue
		}
		switch counter := m.getOtherCounter(dot.Writer, isLocal); {
		case counter < dot.Counter:
			if m.provesAlias(dot, isLocal) {
				decision = outcomeCovered
			}
		case m.result.WriterReused && dot.Writer == m.options.Writer:
			decision = cmp.Or(decision, outcomeReissued)
		case m.verifier.provesDot(counter, dot):
			decision = outcomeCovered
		default:
			// A node of release d3e9d77 that has dropped the leaf for this dot covers its other dots too.
			return outcomeReissued
		}
	}
	return decision
}

// getOtherCounter returns the counter of writer on the side that does not hold a leaf.
func (m *merger) getOtherCounter(writer WriterID, isLocalLeaf bool) uint64 {
	if isLocalLeaf {
		return m.getSenderCounter(writer)
	}
	return m.state.versionVector.Counter(writer)
}

func (m *merger) getSenderCounter(writer WriterID) uint64 {
	counter := m.versionVector.Counter(writer)
	if counter == 0 && m.difference != nil {
		return m.difference.getSharedCounter(writer)
	}
	return counter
}

func (m *merger) decideIncoming() {
	s := m.state
	for index := range m.incoming {
		b := &m.incoming[index]
		if b.outcome == outcomeSuperseded {
			continue
		}
		if local := s.findBranch(b.ID); local != nil {
			b.outcome = outcomeShared
			m.setLocalOutcome(local, outcomeShared)
			continue
		}
		b.outcome = m.decideByCoverage(b.Dots, false)
		mayHaveDescendant := b.ID.generation < s.maxGeneration
		switch {
		case b.outcome == outcomeCovered:
			m.result.HasSupersededLeaf = m.result.HasSupersededLeaf || len(m.incoming) > 1 || m.difference != nil
		case mayHaveDescendant && (s.findDescendant(b.ID) != nil || m.wasPruned(b)):
			b.outcome, m.result.HasSupersededLeaf = outcomeSuperseded, true
		case b.outcome == outcomeUndecided:
			b.outcome = outcomeAdded
		}
	}
}

// decideLocal drops the local leaves that the sender has seen and does not hold.
func (m *merger) decideLocal() {
	if m.isWrite {
		return
	}
	for _, b := range m.listUnsharedCandidates() {
		if b.outcome == outcomeUndecided {
			if decision := m.decideByCoverage(b.Dots, true); decision != outcomeUndecided {
				m.setLocalOutcome(b, decision)
			}
		}
	}
}

func (b *branch) isRemoved() bool {
	return b.outcome == outcomeSuperseded || b.outcome == outcomeCovered
}

// isAdded applies to incoming branches.
func (b *branch) isAdded() bool { return b.outcome == outcomeAdded || b.outcome == outcomeReissued }

// applyChanges cannot fail.
func (m *merger) applyChanges() {
	s := m.state
	if m.result.WriterReused && m.options.ReplaceWriter != nil {
		m.options.Writer = m.options.ReplaceWriter()
	}
	if s.index != nil {
		s.index.changeNumber++
		m.inheritLineages()
	}
	m.joinPaths()
	s.raiseVersionVector(m.versionVector)
	for _, b := range m.decided {
		if b.isRemoved() {
			s.removeBranch(b)
		} else if b.outcome == outcomeReissued {
			m.result.ReissuedLeaves++
			s.setDots(b, s.issueDot(&m.options, counterReissued))
		}
	}
	for index := range m.incoming {
		b := &m.incoming[index]
		switch {
		case b.outcome == outcomeShared:
			m.mergeShared(s.findBranch(b.ID), b)
		case b.isAdded():
			m.assignDots(b)
			if len(m.incoming) > 1 {
				b = new(*b) // a copy does not retain the other incoming branches
			}
			s.addBranch(b)
			s.buildIndexIfWide()
			m.noteChangedPath(b)
		}
	}
	s.buildIndexIfWide()
	if len(s.branches) <= maxNarrowLeaves {
		s.pruneToLimit(&m.options)
	}
	m.pruneChangedTombstones()
}

func (m *merger) noteChangedPath(b *branch) {
	if b.Deleted {
		m.changedTombstones = append(m.changedTombstones, b)
	}
}

func (m *merger) mergeShared(local, incoming *branch) {
	if local.IsTerminal() != incoming.IsTerminal() {
		m.mergeTerminal(local, incoming)
	} else if len(incoming.Dots) > 0 && !slices.Equal(local.Dots, incoming.Dots) {
		if dots := m.mergeSharedDots(local.Dots, incoming.Dots); !slices.Equal(dots, local.Dots) {
			// The dot that an inflated counter displaces may be all that told two contents apart.
			if m.options.VerifyID != nil && !m.verifier.provesAll(m.state.versionVector, local.Dots) {
				dots = m.addOwnDot(dots)
			}
			if exact, found := m.exactContents[local.ID]; found {
				m.state.setContent(local, &exact)
			}
			m.state.setDots(local, dots)
		}
	}
}

// assignDots sets the dots with which the incoming leaf b is added.
func (m *merger) assignDots(b *branch) {
	switch s := m.state; {
	case b.outcome == outcomeReissued:
		m.result.ReissuedLeaves++
		b.Dots = s.issueDot(&m.options, counterReissued)
	case m.isWrite && m.options.LeafWriter != 0:
		b.Dots = s.issueDot(&Options{DocumentID: m.options.DocumentID, Writer: m.options.LeafWriter}, counterOriginal)
	case m.isWrite:
		b.Dots = s.issueDot(&m.options, counterOriginal)
	case m.options.VerifyID != nil && !m.options.VerifyID(&b.Leaf, b.getPath().getParent()):
		b.Dots = m.addOwnDot(b.Dots)
	}
}

// addOwnDot returns dots with a new one, which makes every other holder of the leaf compare its content.
func (m *merger) addOwnDot(dots []Dot) []Dot {
	kind := counterOriginal
	if slices.ContainsFunc(dots, m.isReissuedDot) {
		kind = counterReissued // mergeSharedDots would discard a dot of a lower rank
	}
	return unionLeafDots(dots, m.state.issueDot(&m.options, kind))
}
