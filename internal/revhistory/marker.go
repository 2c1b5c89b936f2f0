package revhistory

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A merge revision extends the winner. Each loser gets a tombstone with the body {"merged_into":REVISION}, which
// makes it a further parent. The hash of the revision is 8 bytes of the usual hash, a MergeKind, and a checksum of
// the losers' ids, by which a node knows whether it has all of those tombstones.

// A MergeKind is the marker in the hash of a merge revision.
type MergeKind uint32

// The values of MergeKind are arbitrary, but stored.
const (
	NoMerge        MergeKind = 0
	AutomaticMerge MergeKind = 0xc0991ce1
	// EmptyMerge has the winner's content, because its losers added only automatic and empty merges.
	EmptyMerge  MergeKind = 0xc0991ce2
	ManualMerge MergeKind = 0xc0991ce3
)

const (
	kindOffset, checksumOffset = 8, 12
	tombstonePrefix            = `{"merged_into":`
)

func (k MergeKind) isAutomatic() bool { return k == AutomaticMerge || k == EmptyMerge }

// decodeHash returns zeros for an opaque hash.
func decodeHash(id revtree.RevisionID) (hash [16]byte) {
	if !id.IsOpaque() {
		var text [32]byte
		_, _ = hex.Decode(hash[:], id.AppendHash(text[:0])) // The text is hexadecimal.
	}
	return hash
}

// GetMergeKind returns the marker of id, or NoMerge.
func GetMergeKind(id revtree.RevisionID) MergeKind {
	hash := decodeHash(id)
	if kind := MergeKind(binary.BigEndian.Uint32(hash[kindOffset:])); kind.isAutomatic() || kind == ManualMerge {
		return kind
	}
	return NoMerge
}

// hashRevisionSet ignores the order of ids and their duplicates. It returns 0 for no ids.
func hashRevisionSet(ids []revtree.RevisionID) uint64 {
	if len(ids) == 0 {
		return 0
	}
	var encoded []byte
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), revtree.RevisionID.Compare)) {
		encoded = revtree.AppendRevisionID(encoded, id)
	}
	return xxh3.Hash(encoded)
}

// MarkRevisionID returns the id of the merge of losers whose unmarked id is contentID.
func MarkRevisionID(contentID revtree.RevisionID, kind MergeKind, losers []revtree.RevisionID) revtree.RevisionID {
	hash := decodeHash(contentID)
	binary.BigEndian.PutUint32(hash[kindOffset:], uint32(kind))
	binary.BigEndian.PutUint32(hash[checksumOffset:], uint32(hashRevisionSet(losers)))
	return revtree.NewHashedRevisionID(contentID.Generation(), hash)
}

// MatchesContentID reports whether id is contentID, or a result of MarkRevisionID for it.
func MatchesContentID(id, contentID revtree.RevisionID) bool {
	if id == contentID || GetMergeKind(id) == NoMerge || id.Generation() != contentID.Generation() {
		return id == contentID
	}
	hash, contentHash := decodeHash(id), decodeHash(contentID)
	return bytes.Equal(hash[:kindOffset], contentHash[:kindOffset])
}

// BuildTombstone returns the child of loser that makes it a parent of the revision merge.
func BuildTombstone(loser, merge revtree.RevisionID) revtree.Leaf {
	body := append(document.AppendRevision([]byte(tombstonePrefix), merge), '}')
	return revtree.Leaf{ID: document.ComputeRevisionID(loser, true, body, nil), Deleted: true, Body: body}
}

// decodeMergedInto returns the merge revision that leaf names, or zero unless leaf is a result of BuildTombstone.
func decodeMergedInto(leaf *revtree.Leaf) revtree.RevisionID {
	text, hasPrefix := bytes.CutPrefix(leaf.Body, []byte(tombstonePrefix+`"`))
	text, hasSuffix := bytes.CutSuffix(text, []byte(`"}`))
	if !leaf.Deleted || !hasPrefix || !hasSuffix {
		return revtree.RevisionID{}
	}
	if id, err := revtree.ParseRevisionID(string(text)); err == nil && GetMergeKind(id) != NoMerge {
		return id
	}
	return revtree.RevisionID{}
}

// IsMergeTombstone reports whether leaf is a result of BuildTombstone, which ends a branch and deletes no document.
func IsMergeTombstone(leaf *revtree.Leaf) bool { return !decodeMergedInto(leaf).IsZero() }

// HashUnmarkedTombstones identifies the tombstones that name no merge. A stock client may have copied their
// branches into any other leaf. It returns 0 if there are none.
func HashUnmarkedTombstones(leaves []*revtree.Leaf) uint64 {
	var ids []revtree.RevisionID
	for _, leaf := range leaves {
		if leaf.Deleted && !IsMergeTombstone(leaf) {
			ids = append(ids, leaf.ID)
		}
	}
	return hashRevisionSet(ids)
}
