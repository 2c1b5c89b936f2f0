package revtree

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A transfer answers a have set. It is a kind byte and:
//
//	transferWhole:   a state, without the bodies and ancestors that the receiver holds
//	transferDifference:   the receiver's element sum, the keys of the elements that only
//	                 the receiver has, and a state of those that only the sender has
//	transferRefused: nothing; the states differ by more than a sketch can list
//	transferListing: transferWhole without any body or ancestor; it only names the bodies to stage
//	transferConditional: a digest and a transferWhole; never sent, see AppendConditionalTransfer
//	transferFingerprints, transferFingerprintReply: see fingerprint_exchange.go; a transfer of another kind follows
//	transferOmitted: the digest of a state that the receiver has kept; see RestoreOmittedState
const (
	transferWhole = iota
	transferDifference
	transferRefused
	transferListing
	transferConditional
	transferFingerprints
	transferFingerprintReply
	transferOmitted = 0xff
)

// DefaultMaxPathBytes holds 20,000 disjoint paths of 100 ids.
const DefaultMaxPathBytes = 36 << 20

// TransferOptions bounds a transfer.
type TransferOptions struct {
	// MaxBodyBytes, if positive, omits all bodies when several are needed and their total is larger.
	// A state with many leaves then omits its paths too, unless the have set is staged; see ErrPathsOmitted.
	MaxBodyBytes int
	// MaxPathBytes shortens the paths when their total is larger, which never
	// affects the leaves of a merge between version vectors. 0 means DefaultMaxPathBytes.
	MaxPathBytes int
	// OmitsRouting tells that the receiver runs release 0.4.0.
	OmitsRouting bool
	// AbbreviatesTombstones abbreviates the ancestors after the parent of each tombstone. The receiver must have Options.KeepsAbbreviations.
	AbbreviatesTombstones bool
	// LoadBody returns the body of a leaf whose Body is nil.
	LoadBody func(leaf *Leaf) ([]byte, error)
}

// Transfer is a decoded transfer. Merging does not modify it.
type Transfer struct {
	kind           byte
	versionVector  VersionVector
	channelHistory []string
	branches       []branch
	carriedRouting

	baseSum     uint64 // transferDifference only
	removedKeys []uint64
	// completeVersionVector and sharedLeaves are set by State.CompleteTransfer, for transferDifference.
	completeVersionVector VersionVector
	sharedLeaves          []*Leaf

	isConditional  bool
	expectedDigest Digest
	// fingerprints is nil unless the have set asked for them.
	fingerprints *fingerprintReply
}

func (t *Transfer) answersSketch() bool {
	return t.kind == transferDifference || t.kind == transferRefused
}

// outgoingLeaf is a leaf with the payload that the receiver needs.
type outgoingLeaf struct {
	branch    *branch
	ancestors ancestorList
	needsBody bool
	body      []byte
}

// AppendTransfer appends what a receiver with encodedHaveSet needs in order to merge s.
func AppendTransfer(dst []byte, s *State, encodedHaveSet []byte, options TransferOptions) ([]byte, error) {
	receiver, err := decodeHaveSet(encodedHaveSet, nil, nil)
	if err != nil {
		return dst, err
	}
	if receiver.sketch != nil && len(s.branches) > 0 {
		if difference, ok := s.computeDifference(&receiver); ok {
			encoded := appendDifferenceHeader(dst, receiver.elementSum, difference.removedKeys)
			if _, err := loadBodies(difference.leaves, options); err != nil {
				return dst, err
			}
			return s.appendContent(encoded, difference.versionVector, difference.leaves, false, options), nil
		}
		if len(s.branches) > maxNarrowLeaves {
			return AppendSketchRefusal(dst), nil
		}
	}
	leaves := make([]outgoingLeaf, len(s.branches))
	for index, b := range s.getSortedBranches() {
		leaves[index].branch = b
		leaves[index].ancestors, leaves[index].needsBody = receiver.selectPayload(b.getPath(), b.Dots)
	}
	omitsBodies, err := loadBodies(leaves, options)
	if err != nil {
		return dst, err
	}
	kind := byte(transferWhole)
	// A receiver that has staged bodies for a listing needs a state that it can merge, or it might chase the changes without end.
	if omitsBodies && len(leaves) > maxNarrowLeaves && receiver.staged == nil {
		kind = transferListing
		for index := range leaves {
			leaves[index].ancestors = ancestorList{}
		}
	}
	return s.appendContent(append(dst, kind), s.versionVector, leaves, true, options), nil
}

// appendDifferenceHeader appends a transferDifference up to its state.
func appendDifferenceHeader(dst []byte, baseSum uint64, removedKeys []uint64) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(dst, transferDifference), baseSum), uint64(len(removedKeys)))
	for _, key := range removedKeys {
		dst = binary.LittleEndian.AppendUint64(dst, key)
	}
	return dst
}

// AppendSketchRefusal appends the transfer that makes a receiver repeat its request with AppendLeafHaveSet.
func AppendSketchRefusal(dst []byte) []byte { return append(dst, transferRefused) }

func (s *State) appendContent(dst []byte, versionVector VersionVector, leaves []outgoingLeaf, isWhole bool, options TransferOptions) []byte {
	if options.OmitsRouting {
		tree := *s
		tree.carriedRouting = carriedRouting{}
		s = &tree
	}
	for index := range leaves {
		leaf := &leaves[index]
		if leaf.ancestors = leaf.ancestors.takeWhole(); options.AbbreviatesTombstones && leaf.branch.Deleted {
			leaf.ancestors = path{leaf.branch.ID, leaf.ancestors}.abbreviate()
		}
	}
	limitPaths(leaves, options.MaxPathBytes)
	const typicalLeafHeaderBytes = 64
	size := 0
	for _, leaf := range leaves {
		size += typicalLeafHeaderBytes + len(leaf.ancestors.data) + len(leaf.body)
	}
	dst = s.appendHeader(slices.Grow(dst, size+10*len(versionVector)), versionVector, len(leaves))
	for _, leaf := range leaves {
		var flags byte
		if isWhole {
			flags = s.getOmissionFlags(leaf.branch)
		}
		dst = appendLeafPayload(appendLeafHeader(dst, &leaf.branch.Leaf, flags), leaf.ancestors, leaf.body)
	}
	return dst
}

func loadBodies(leaves []outgoingLeaf, options TransferOptions) (omitsBodies bool, err error) {
	bodyCount, totalBytes := 0, 0
	for index := range leaves {
		leaf := &leaves[index]
		if !leaf.needsBody {
			continue
		}
		leaf.body = leaf.branch.Body
		if leaf.body == nil && options.LoadBody != nil {
			if leaf.body, err = options.LoadBody(&leaf.branch.Leaf); err != nil {
				return false, err
			}
		}
		if leaf.body == nil {
			return false, fmt.Errorf("%w: %s", ErrMissingBody, leaf.branch.ID)
		}
		bodyCount, totalBytes = bodyCount+1, totalBytes+len(leaf.body)
		if options.MaxBodyBytes > 0 && bodyCount > 1 && totalBytes > options.MaxBodyBytes {
			for loaded := range leaves[:index+1] {
				leaves[loaded].body = nil
			}
			return true, nil
		}
	}
	return false, nil
}

// ListOmittedBodies returns the leaves of encodedTransfer whose bodies the receiver with encodedHaveSet may have to fetch
// before it merges that transfer. A listing is never merged, and has none.
func ListOmittedBodies(encodedTransfer, encodedHaveSet []byte) (revisions []RevisionID, _ error) {
	receiver, err := decodeHaveSet(encodedHaveSet, nil, nil)
	if err != nil {
		return nil, err
	}
	transfer, err := DecodeTransfer(encodedTransfer)
	if err != nil || transfer.kind == transferListing {
		return nil, err
	}
	for index := range transfer.branches {
		b := &transfer.branches[index]
		if b.Body != nil {
			return nil, nil // A transfer omits all of the bodies that are needed, or none.
		}
		if _, needsBody := receiver.selectPayload(b.getPath(), b.Dots); needsBody {
			revisions = append(revisions, b.ID)
		}
	}
	return revisions, nil
}

// limitPaths gives each leaf an equal share of maxBytes, if the paths exceed it.
func limitPaths(leaves []outgoingLeaf, maxBytes int) {
	if maxBytes <= 0 {
		maxBytes = DefaultMaxPathBytes
	}
	totalBytes := 0
	for _, leaf := range leaves {
		totalBytes += len(leaf.ancestors.data)
	}
	if totalBytes <= maxBytes {
		return
	}
	share := maxBytes / len(leaves)
	for index := range leaves {
		leaves[index].ancestors = leaves[index].ancestors.limitBytes(share)
	}
}

// DecodeTransfer decodes untrusted bytes. The result aliases data.
func DecodeTransfer(data []byte) (*Transfer, error) {
	d := newDecoder(data)
	transfer := &Transfer{fingerprints: d.readFingerprintReply(), kind: d.ReadUint8()}
	if transfer.kind == transferConditional {
		transfer.isConditional, transfer.expectedDigest = true, Digest(d.ReadUint64())
		transfer.kind = d.ReadUint8()
	}
	switch transfer.kind {
	case transferDifference:
		transfer.baseSum = d.ReadUint64()
		transfer.removedKeys = make([]uint64, d.readCount("removed key", 2*sketchCellCount, 8))
		for index := range transfer.removedKeys {
			transfer.removedKeys[index] = d.ReadUint64()
		}
		d.readContent(transfer)
	case transferWhole, transferListing:
		d.readContent(transfer)
	case transferRefused:
	case transferOmitted:
		return nil, ErrFingerprintsOmitted
	default:
		d.reportInvalid("unknown transfer kind")
	}
	if err := d.checkEnd(); err != nil {
		return nil, err
	}
	return transfer, nil
}

// Digest returns the digest of the sender's state, or 0 if the transfer has none.
func (t *Transfer) Digest() Digest {
	if t.kind != transferDifference && len(t.branches) == 0 {
		return 0
	}
	elementSum := t.baseSum
	for _, key := range t.removedKeys {
		elementSum -= key
	}
	for _, entry := range t.versionVector {
		elementSum += computeVersionVectorKey(entry)
	}
	for index := range t.branches {
		elementSum += computeLeafKey(t.branches[index].ID, t.branches[index].Dots)
	}
	return computeDigest(elementSum, t.channelHistory) + t.routingDigest
}

// VersionVector returns the sender's version vector. Before State.CompleteTransfer, the reply to a sketch has
// only the entries that differ from the receiver's.
func (t *Transfer) VersionVector() VersionVector {
	if t.completeVersionVector != nil {
		return t.completeVersionVector
	}
	return t.versionVector
}

// ChannelHistory returns the sender's channel history.
func (t *Transfer) ChannelHistory() []string { return t.channelHistory }
