package delta

import (
	"errors"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/revtree"
)

// A Block holds entries, one for each document, in columns. The blocks since an Encoder.Reset share a
// table of writers, so one Decoder must see them in order.
// Structure and Text compress well, and best apart. Verbatim does not compress.
//
// Below, [t] marks a field in Text and [v] one in Verbatim. Other integers are uvarints in Structure.
//
//	block:   2 × the width of a reference + 1 if it continues the table of writers,
//	         length of all ids, the ids [t], entries
//	entry:   [windowMarker, digest [v]] or [stampsMarker, inherited stamps], entry flags + leaf count × entryLeafUnit, id length or reference [v], dots, [fields], leaves, [check [v]]
//	dots:    count; for each, 1 + the index of its writer in the table, or 0 and a new writer; abridged counter
//	leaf:    a byte of leaf flags, generation, then the id's fingerprint [v] for a leaf that the receiver holds, or else
//	         [hash [v]], revtree flags, leaf dots, [fields], path, body, [check [v]]
//	leaf dots: count; for each, 1 + its index in the entry's dots, or 0 and a dot
//	path:    count; unless it is 0, [held byte [v]], then the packed hashes [v], or a length and the encoded hashes [v]
//	body:    copy count; for each copy, the text before it [t], its length, [anchor [v]]; the last text [t]
//
// A text ends with a zero byte. Only an entry without a sent leaf has its own check.
type Block struct{ Structure, Text, Verbatim []byte }

// Entry flags.
const (
	// entryIsStandalone marks an entry that refers to nothing of the receiver's state, and has no checks.
	entryIsStandalone = 1 << iota
	entryHasID
	// Without entryHasWholeVersionVector, the dots replace or extend the receiver's version vector.
	entryHasWholeVersionVector
	entryHasFields
	entryLeafUnit
)

// windowMarker, which is the header of no entry, and the state's digest [v] precede the entry of a wide state; see window.go.
const windowMarker = 0

// stampsMarker is the header of no entry either. It and the inherited stamps may precede a standalone entry between servers.
const stampsMarker = 1

// Leaf flags.
const (
	leafIsSent = 1 << iota
	leafHasFields
	// leafPathIsComplete marks a path that reaches the sender's oldest retained ancestor.
	leafPathIsComplete
	// leafPathIsPacked marks the output of revtree.PackAncestors. Release 0.4.0 lacks it, and the flags after leafHashIsOpaque.
	leafPathIsPacked
	// leafHashIsOpaque marks a hash that is a length and its text.
	leafHashIsOpaque
	// leafPathEndsAtHeld replaces the last ancestor, which the receiver holds, with a byte of its fingerprint. The check covers the rest.
	leafPathEndsAtHeld
	// leafIDIsDerived omits the hash, which is the result of deriveID. The check covers it, if the entry has one.
	leafIDIsDerived
	// leafPathIsAbbreviated, with leafPathIsPacked, replaces the hashes after the parent with their fingerprints.
	leafPathIsAbbreviated
)

const (
	checkBytes, fingerprintBytes, writerBytes, hashBytes, maxReferenceBytes = 8, 2, 8, 16, 4

	// An Encoder is full at any of these limits.
	maxEntryCount, fullCopyCount, fullStateBytes = 1024, 1 << 16, 1 << 20

	// maxSharedWriterCount is the size above which a table of writers ends with its block.
	maxSharedWriterCount = 4096

	maxLeafCount, maxDotCount = 16, 128
	maxBlockCopyCount         = fullCopyCount + revtree.MaxWindowLeaves*maxRunCount
	maxCopyBytes              = 1 << 30

	// MaxExpandedBytes is the size of states after which a receiver may fail the remaining entries of a block.
	MaxExpandedBytes = 8 * fullStateBytes
)

// ErrMalformed marks a Block that no Encoder has produced.
var ErrMalformed = errors.New("malformed delta block")

// A Reference holds the high bytes of the HashID of a document.
type Reference struct {
	prefix    uint32
	byteCount int
}

// HashID returns the hash of a document id.
func HashID(id string) uint32 { return uint32(xxh3.HashString(id)) }

// GetHashRange returns the hashes that r matches, both included.
func (r Reference) GetHashRange() (minHash, maxHash uint32) {
	omittedBits := 8 * (maxReferenceBytes - r.byteCount)
	return r.prefix << omittedBits, r.prefix<<omittedBits | (1<<omittedBits - 1)
}

// selectReferenceBytes returns a width at which at most one reference in 16 also matches another document.
func selectReferenceBytes(documentCount uint64) int {
	if byteCount := (bits.Len64(documentCount) + 4 + 7) / 8; documentCount > 0 && byteCount <= maxReferenceBytes {
		return max(2, byteCount)
	}
	return 0
}

// A checker computes the checks of one entry. Each covers the document id, the version vector, the fields
// and the leaves that the receiver holds; that of a sent leaf also covers its header and body.
type checker struct {
	stateCheck uint64
	buffer     []byte
}

func (c *checker) start(id string, state *revtree.EncodedState) {
	c.buffer = append(append(appendCount(append(appendCount(c.buffer[:0], len(id)), id...), len(state.Leaves)), state.VersionVector...), state.Fields...)
	c.stateCheck = xxh3.Hash(c.buffer)
}

func (c *checker) computeHeaderCheck(leaf *revtree.EncodedLeaf) uint64 {
	c.buffer = leaf.AppendHeader(c.buffer[:0])
	return xxh3.HashSeed(c.buffer, c.stateCheck)
}

func (c *checker) addHeldLeaf(leaf *revtree.EncodedLeaf) { c.stateCheck = c.computeHeaderCheck(leaf) }

func computeLeafCheck(headerCheck uint64, body []byte) uint64 {
	return xxh3.HashSeed(body, headerCheck)
}
