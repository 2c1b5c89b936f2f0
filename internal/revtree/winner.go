package revtree

import (
	"bytes"
	"cmp"
	"encoding/hex"
)

// CompareLeaves orders leaves as CouchDB does, winner first: live before deleted, then by descending
// generation, then by descending hash. See journal/winner-order.md.
func CompareLeaves(left, right *Leaf) int {
	switch {
	case left.Deleted != right.Deleted && left.Deleted:
		return 1
	case left.Deleted != right.Deleted:
		return -1
	case left.ID.generation != right.ID.generation || !left.ID.IsOpaque() && !right.ID.IsOpaque():
		return right.ID.Compare(left.ID)
	default:
		var leftBuffer, rightBuffer [MaxHashLength]byte
		return cmp.Or(bytes.Compare(right.ID.appendWinnerKey(rightBuffer[:0]), left.ID.appendWinnerKey(leftBuffer[:0])), right.ID.Compare(left.ID))
	}
}

// appendWinnerKey appends the bytes that CouchDB compares: the value of 32 hexadecimal digits, and any other hash as text.
func (id RevisionID) appendWinnerKey(dst []byte) []byte {
	if !id.IsOpaque() {
		return append(dst, id.hash[:]...)
	}
	if len(id.text) == 2*binaryHashLength {
		if decoded, err := hex.AppendDecode(dst, []byte(id.text)); err == nil {
			return decoded
		}
	}
	return id.AppendHash(dst)
}

// HasAmbiguousWinner reports whether release d3e9d77, which compares every hash as text, selects another winner.
func (s *State) HasAmbiguousWinner() bool {
	return s.opaqueLeafCount > 0 && s.textLeafCount < len(s.branches) && s.hasGreaterHashText(0, s.Winner().ID.Hash())
}

// hasGreaterHashText searches the subheap at heapIndex for a leaf that ties with the winner up to
// its hash, and whose hash is greater than winnerHash as text.
func (s *State) hasGreaterHashText(heapIndex int, winnerHash string) bool {
	if heapIndex >= len(s.branches) {
		return false
	}
	b, winner := s.branches[heapIndex], s.branches[0]
	var buffer [MaxHashLength]byte
	return b.Deleted == winner.Deleted && b.ID.generation == winner.ID.generation && (string(b.ID.AppendHash(buffer[:0])) > winnerHash ||
		s.hasGreaterHashText(2*heapIndex+1, winnerHash) || s.hasGreaterHashText(2*heapIndex+2, winnerHash))
}

// isTextHash reports whether the length of the hash makes CouchDB compare it as text.
func (id RevisionID) isTextHash() bool { return id.IsOpaque() && len(id.text) != 2*binaryHashLength }
