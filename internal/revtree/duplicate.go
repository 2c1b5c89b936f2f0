package revtree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// Revision ids from other implementations cannot be verified, so one id may name several contents. A merge
// that finds two splits the revision: it gives it one child for each. A child's id depends only on the
// parent and the content, and its path supersedes every version on every node, stock peers included.

// A duplicate is a version of the revision id that is kept as child.
type duplicate struct {
	id    RevisionID
	child Leaf
}

// computeSplitTag returns the bytes that end the hash of a child that splits id. They tell a node
// that later meets a third version to keep that one too.
func computeSplitTag(id RevisionID) (tag [4]byte) {
	binary.LittleEndian.PutUint32(tag[:], uint32(id.Fingerprint()))
	return tag
}

// NewSplitChildID returns the child that splits id for the content with contentHash.
func NewSplitChildID(id RevisionID, contentHash [binaryHashLength]byte) RevisionID {
	tag := computeSplitTag(id)
	copy(contentHash[binaryHashLength-len(tag):], tag[:])
	return NewHashedRevisionID(id.generation+1, contentHash)
}

// splitsAncestor reports whether b, which is nil or has id on its path, descends from a child that splits id.
func (b *branch) splitsAncestor(id RevisionID) bool {
	if b == nil {
		return false
	}
	childHash, tag := b.ID.hash[:], computeSplitTag(id)
	if b.ID.generation > id.generation+1 {
		childHash = b.getPath().getEncodedAncestor(id.generation + 1)
	}
	return bytes.HasSuffix(childHash, tag[:])
}

// HasEqualMetadata reports whether the contents of two leaves are equal, apart from their bodies.
// It ignores the generation of an attachment, which stock peers rewrite.
func HasEqualMetadata(left, right *Leaf) bool {
	return left.Deleted == right.Deleted && slices.Equal(left.Channels, right.Channels) &&
		slices.EqualFunc(left.Attachments, right.Attachments, func(a, b Attachment) bool {
			return a.Name == b.Name && a.ContentType == b.ContentType && a.SHA256 == b.SHA256
		})
}

// findDuplicates compares each shared leaf whose metadata differs, or that the sender has from another
// origin. It also keeps a leaf that the other side has split without having seen this version.
func (m *merger) findDuplicates() error {
	if m.options.LoadContent == nil {
		return nil
	}
	s := m.state
	var err error
	for index := 0; index < len(m.incoming) && err == nil; index++ {
		if b := &m.incoming[index]; b.outcome == outcomeShared {
			local := s.findBranch(b.ID)
			if !local.IsTerminal() && !b.IsTerminal() && (hasOtherOrigin(local.Dots, b.Dots) || m.displacesOwnOrigin(local, b) || !HasEqualMetadata(&local.Leaf, &b.Leaf)) {
				err = m.compareContents(local, b)
			}
		} else if b.outcome == outcomeSuperseded && s.findDescendant(b.ID).splitsAncestor(b.ID) {
			err = m.addDuplicate(b, true)
		}
	}
	for _, b := range m.decided {
		if err == nil && b.outcome == outcomeSuperseded && b.successor.splitsAncestor(b.ID) && m.decideByCoverage(b.Dots, true) != outcomeCovered {
			err = m.addDuplicate(b, false)
		}
	}
	return err
}

// hasOtherOrigin reports whether received has a dot that held lacks.
func hasOtherOrigin(held VersionVector, received []Dot) bool {
	return slices.ContainsFunc(received, func(dot Dot) bool { return held.Counter(dot.Writer) != dot.Counter })
}

// displacesOwnOrigin reports whether an inflated counter removes a dot of local that incoming lacks. The sender would then never compare the two.
func (m *merger) displacesOwnOrigin(local, incoming *branch) bool {
	return len(incoming.Dots) > 0 && slices.ContainsFunc(local.Dots, func(dot Dot) bool {
		return !slices.Contains(incoming.Dots, dot) && !m.verifier.provesDot(max(m.state.versionVector.Counter(dot.Writer), m.getSenderCounter(dot.Writer)), dot)
	})
}

func (m *merger) addDuplicate(b *branch, isReceived bool) error {
	child := b.Leaf
	contentHash, err := m.options.LoadContent(&child, isReceived)
	child.ID = NewSplitChildID(b.ID, contentHash)
	if b.ID.IsExhausted() {
		child.ID.generation = 1
	}
	m.duplicates = append(m.duplicates, duplicate{b.ID, child})
	return err
}

// compareContents adds both versions of a leaf to the duplicates, unless they are equal or the received
// body must first be fetched. In that case Options.Admit cancels the merge.
func (m *merger) compareContents(local, incoming *branch) error {
	start := len(m.duplicates)
	if err := cmp.Or(m.addDuplicate(local, false), m.addDuplicate(incoming, true)); err != nil {
		return err
	}
	held, received := m.duplicates[start].child, m.duplicates[start+1].child
	isEquivalent := received.Body == nil || received.ID == held.ID
	held.ID, received.ID = local.ID, local.ID
	if !isEquivalent && IsStrippedTombstone(&held, &received) {
		strippedHeld, strippedReceived := held, received
		strippedHeld.Attachments, strippedReceived.Attachments = nil, nil
		heldHash, heldError := m.options.LoadContent(&strippedHeld, false)
		receivedHash, receivedError := m.options.LoadContent(&strippedReceived, true)
		if err := cmp.Or(heldError, receivedError); err != nil {
			return err
		}
		isEquivalent = heldHash == receivedHash
	}
	if isEquivalent {
		m.selectExactContent(local, incoming, held, received)
		m.duplicates = m.duplicates[:start]
	}
	return nil
}

// IsStrippedTombstone reports whether both leaves are tombstones, and only one has attachments. PouchDB removes them from every tombstone.
func IsStrippedTombstone(left, right *Leaf) bool {
	return left.Deleted && right.Deleted && (len(left.Attachments) == 0) != (len(right.Attachments) == 0)
}

// selectExactContent records received if it outranks the equivalent held, whose numbers a stock peer may have rounded,
// or whose attachments it may have removed.
func (m *merger) selectExactContent(local, incoming *branch, held, received Leaf) {
	if m.options.RankBody == nil || received.Body == nil || bytes.Equal(held.Body, received.Body) && !IsStrippedTombstone(&held, &received) {
		return
	}
	parent := cmp.Or(local.getPath().getParent(), incoming.getPath().getParent())
	if m.options.RankBody(&received, parent) > m.options.RankBody(&held, parent) {
		if m.exactContents == nil {
			m.exactContents = make(map[RevisionID]Leaf)
		}
		m.exactContents[local.ID] = received
	}
}

// splitDuplicates runs after applyChanges.
func (m *merger) splitDuplicates() {
	s := m.state
	for _, d := range m.duplicates {
		if !s.Contains(d.child.ID) {
			m.result.HasSplitLeaf = true
		}
		if d.id.IsExhausted() {
			s.addGeneratedLeaf(d.child, RevisionID{}, m.options)
			s.terminateBranch(d.id, m.options)
		} else {
			s.addGeneratedLeaf(d.child, d.id, m.options)
		}
	}
}

// addGeneratedLeaf adds a valid child of parent, or a root if that is zero, without any check that could refuse it.
func (s *State) addGeneratedLeaf(leaf Leaf, parent RevisionID, options Options) {
	b := branch{Leaf: leaf}
	b.Dots = nil
	if !parent.IsZero() {
		b.ancestors = ancestorList{parent.appendEncodedHash(nil), 1}
	}
	m := merger{state: s, options: options, isWrite: true, incoming: []branch{b}}
	m.decideOutcomes()
	m.applyChanges()
	m.clearOutcomes()
}
