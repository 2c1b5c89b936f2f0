package revtree

import (
	"encoding/binary"
	"math"
	"slices"
)

// A receiver requests the fingerprints that it lacks by a summary of those that it has. The request precedes a have set:
//
//	request: digest, probes, range count, ranges by descending generation
//	range:   first generation, count, sum of mixKey of the known ancestors' fingerprints; it ends where the previous one starts
//
// The reply precedes a transfer:
//
//	reply: matching probes, unacknowledged leaves, blocks, scope, and the sender's gaps unless the scope is scopeProbes
//
// A tablet of release 0.4.0 only has haveSetFingerprints, which asks for all blocks, and transferFingerprints.

// The scope of a reply.
const (
	scopeProbes  = iota
	scopeMissing // the blocks omit what the receiver had
	scopeAll
)

// maxTransferFingerprints bounds each list of a request or reply.
const maxTransferFingerprints = 1 << 20

// A FingerprintRequest describes a receiver to AppendFingerprintRequest.
type FingerprintRequest struct {
	State *State
	// Refused, if set, is the transfer that ErrFingerprintsOmitted has refused. The reply omits the sender's state if that
	// has not changed since; see RestoreOmittedState.
	Refused *Transfer
	// Stored is nil if the receiver only asks which of its leaves are ancestors. The request modifies its blocks.
	Stored *StoredFingerprints
}

// StoredFingerprints is what a node knows of the pruned ids of a document.
type StoredFingerprints struct {
	Blocks FingerprintBlocks
	Gaps   Gaps
	// MinGeneration starts the first block that has not expired.
	MinGeneration uint64
}

// A plain sum would not differ between two sets that differ by ToggleCovered in two fingerprints.
type fingerprintRange struct{ firstGeneration, count, sum uint64 }

type decodedRequest struct {
	digest Digest
	probes []uint64
	ranges []fingerprintRange
}

// A fingerprintReply is the decoded prefix of a transfer.
type fingerprintReply struct {
	blocks FingerprintBlocks
	// matches has the probes that are the sender's ancestors or leaves, in the form in which it stores them.
	matches []uint64
	// members has all of blocks and matches.
	members map[uint64]bool
	// unacknowledged has the sender's leaves for which its Options.IsUnacknowledged is true.
	unacknowledged []uint64
	// gaps is nil unless the blocks include every ancestor that the receiver lacks.
	gaps *Gaps
	// isWhole tells that the blocks do not depend on what the receiver had.
	isWhole bool
}

func (r *fingerprintReply) getGaps() *Gaps {
	if r == nil {
		return nil
	}
	return r.gaps
}

// RequestsFingerprints reports whether encodedHaveSet asks for fingerprints.
func RequestsFingerprints(encodedHaveSet []byte) bool {
	return len(encodedHaveSet) > 0 && (encodedHaveSet[0] == haveSetFingerprints || encodedHaveSet[0] == haveSetFingerprintRequest)
}

// TrimFingerprintRequest returns encodedHaveSet without its request for fingerprints, if it has one.
func TrimFingerprintRequest(encodedHaveSet []byte) []byte {
	d := newDecoder(encodedHaveSet)
	d.readFingerprintRequest()
	return d.Data
}

// AppendFingerprintHaveSet appends a have set that describes what encodedHaveSet describes, and asks release 0.4.0 for its fingerprints.
func AppendFingerprintHaveSet(dst, encodedHaveSet []byte) []byte {
	return append(append(dst, haveSetFingerprints), encodedHaveSet...)
}

// AppendFingerprintRequest appends a have set that describes what encodedHaveSet describes, and asks for the missing fingerprints.
func AppendFingerprintRequest(dst, encodedHaveSet []byte, request FingerprintRequest) []byte {
	var digest Digest
	if request.Refused != nil {
		digest = request.Refused.Digest()
	}
	var probes []uint64
	var ranges []fingerprintRange
	if request.Stored == nil {
		for _, b := range request.State.getSortedBranches() {
			probes = append(probes, b.ID.Fingerprint())
		}
	} else {
		for _, root := range request.Stored.Gaps.Roots {
			probes = append(probes, root.Fingerprint)
		}
		ranges = request.computeRanges()
	}
	dst = appendFingerprints(binary.LittleEndian.AppendUint64(append(dst, haveSetFingerprintRequest), uint64(digest)), probes)
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	for _, r := range ranges {
		dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(binary.AppendUvarint(dst, r.firstGeneration), r.count), r.sum)
	}
	return append(dst, encodedHaveSet...)
}

// computeRanges doubles the size of the ranges towards the older generations, where two nodes rarely differ.
func (r *FingerprintRequest) computeRanges() []fingerprintRange {
	blocks := r.Stored.Blocks
	for _, b := range r.State.branches {
		blocks.addAncestors(b)
	}
	for index := 0; r.Refused != nil && index < len(r.Refused.branches); index++ {
		blocks.addAncestors(&r.Refused.branches[index])
	}
	generations, fingerprints := blocks.listDistinct(r.Stored.MinGeneration)
	ranges := []fingerprintRange{{}}
	for index, generation := range slices.Backward(generations) {
		if last := ranges[len(ranges)-1]; generation != last.firstGeneration && last.count >= BlockGenerations<<len(ranges) {
			ranges = append(ranges, fingerprintRange{})
		}
		last := &ranges[len(ranges)-1]
		*last = fingerprintRange{generation, last.count + 1, last.sum + mixKey(fingerprints[index])}
	}
	ranges[len(ranges)-1].firstGeneration = r.Stored.MinGeneration
	return ranges
}

func appendFingerprints(dst []byte, fingerprints []uint64) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(fingerprints)))
	for _, fingerprint := range fingerprints {
		dst = binary.LittleEndian.AppendUint64(dst, fingerprint)
	}
	return dst
}

func (d *decoder) readFingerprints() []uint64 {
	fingerprints := make([]uint64, d.readCount("fingerprint", maxTransferFingerprints, 8))
	for index := range fingerprints {
		fingerprints[index] = d.ReadUint64()
	}
	return fingerprints
}

// readFingerprintRequest consumes what precedes the have set proper.
func (d *decoder) readFingerprintRequest() (request decodedRequest) {
	if !RequestsFingerprints(d.Data) || d.ReadUint8() == haveSetFingerprints {
		return request
	}
	const maxRangeCount = 64
	request.digest, request.probes = Digest(d.ReadUint64()), d.readFingerprints()
	endGeneration := uint64(math.MaxUint64)
	for range d.readCount("fingerprint range", maxRangeCount, 10) {
		r := fingerprintRange{d.ReadUvarint(), d.ReadUvarint(), d.ReadUint64()}
		if r.firstGeneration >= endGeneration || r.firstGeneration%BlockGenerations != 0 {
			d.reportInvalid("fingerprint ranges are not descending blocks")
		}
		request.ranges, endGeneration = append(request.ranges, r), r.firstGeneration
	}
	return request
}

// AppendFingerprintTransfer appends encodedTransfer, which is that of s, with the fingerprints that encodedHaveSet requests.
// It modifies the blocks of stored. s is nil if the receiver may not read the document.
func AppendFingerprintTransfer(dst, encodedTransfer, encodedHaveSet []byte, s *State, stored StoredFingerprints, isUnacknowledged func(*Leaf) bool) ([]byte, error) {
	d := newDecoder(encodedHaveSet)
	request := d.readFingerprintRequest()
	if err := d.getError(); err != nil {
		return dst, err
	}
	if encodedHaveSet[0] == haveSetFingerprints || s == nil {
		stored.Blocks.Truncate(MaxExportedFingerprintBytes)
		return append(stored.Blocks.appendEncoding(append(dst, transferFingerprints)), encodedTransfer...), nil
	}
	if request.digest == s.Digest() {
		encodedTransfer = binary.LittleEndian.AppendUint64([]byte{transferOmitted}, uint64(request.digest))
	} else if request.digest != 0 && len(request.ranges) > 0 {
		// The ranges count the paths of a transfer that the receiver will not merge.
		return append(dst, encodedTransfer...), nil
	}
	var unacknowledged []uint64
	for _, b := range s.getSortedBranches() {
		stored.Blocks.addAncestors(b)
		if isUnacknowledged != nil && isUnacknowledged(&b.Leaf) {
			unacknowledged = append(unacknowledged, b.ID.Fingerprint())
		}
	}
	dst = appendFingerprints(appendFingerprints(append(dst, transferFingerprintReply), request.matchProbes(s, stored.Blocks)), unacknowledged)
	if len(request.ranges) == 0 {
		return append(append(FingerprintBlocks{}.appendEncoding(dst), scopeProbes), encodedTransfer...), nil
	}
	missing := request.selectMissing(stored.Blocks)
	stored.Gaps.RaiseFloor(max(missing.Truncate(8*maxTransferFingerprints), max(1, request.ranges[len(request.ranges)-1].firstGeneration)-1))
	scope := byte(scopeMissing)
	if request.ranges[0] == (fingerprintRange{}) {
		scope = scopeAll
	}
	return append(AppendGaps(append(missing.appendEncoding(dst), scope), &stored.Gaps), encodedTransfer...), nil
}

// matchProbes returns the fingerprints of the leaves of s, and those of ancestors, that r asks about.
func (r *decodedRequest) matchProbes(s *State, ancestors FingerprintBlocks) (matches []uint64) {
	isProbed := make(map[uint64]bool)
	for _, probe := range r.probes {
		isProbed[probe], isProbed[ToggleCovered(probe)] = true, true
	}
	matchFingerprint := func(_, fingerprint uint64) {
		if isProbed[fingerprint] {
			matches, isProbed[fingerprint] = append(matches, fingerprint), false
		}
	}
	ancestors.Visit(matchFingerprint)
	for _, b := range s.getSortedBranches() {
		matchFingerprint(b.ID.generation, b.ID.Fingerprint())
	}
	return matches
}

// selectMissing returns the fingerprints of ancestors that the receiver may lack.
func (r *decodedRequest) selectMissing(ancestors FingerprintBlocks) FingerprintBlocks {
	missing := FingerprintBlocks{}
	generations, fingerprints := ancestors.listDistinct(0)
	for _, held := range r.ranges {
		first, _ := slices.BinarySearch(generations, held.firstGeneration)
		start, end := held.findMissingRun(fingerprints[first:])
		for index := first + start; index < first+end; index++ {
			missing.Add(generations[index], fingerprints[index])
		}
		generations, fingerprints = generations[:first], fingerprints[:first]
	}
	return missing
}

// findMissingRun returns the consecutive fingerprints without which the others have the count and sum of r, or else all.
// A node stores fingerprints in the order in which it prunes them, so those that a receiver has missed are usually consecutive.
func (r fingerprintRange) findMissingRun(fingerprints []uint64) (start, end int) {
	if r.count > uint64(len(fingerprints)) {
		return 0, len(fingerprints)
	}
	length, sum := len(fingerprints)-int(r.count), uint64(0)
	for _, fingerprint := range fingerprints[length:] {
		sum += mixKey(fingerprint)
	}
	for ; sum != r.sum; start++ {
		if start+length == len(fingerprints) {
			return 0, len(fingerprints)
		}
		sum += mixKey(fingerprints[start]) - mixKey(fingerprints[start+length])
	}
	return start, start + length
}

// readFingerprintReply consumes what precedes the transfer proper. It returns nil if nothing does.
func (d *decoder) readFingerprintReply() *fingerprintReply {
	if len(d.Data) == 0 || d.Data[0] != transferFingerprints && d.Data[0] != transferFingerprintReply {
		return nil
	}
	reply := &fingerprintReply{members: make(map[uint64]bool)}
	if d.ReadUint8() == transferFingerprints {
		reply.blocks, reply.isWhole = d.readFingerprintBlocks(), true
	} else {
		reply.matches, reply.unacknowledged, reply.blocks = d.readFingerprints(), d.readFingerprints(), d.readFingerprintBlocks()
		if scope := d.ReadUint8(); scope != scopeProbes {
			reply.gaps, reply.isWhole = new(d.readGaps()), scope == scopeAll
		}
	}
	for _, fingerprint := range reply.matches {
		reply.members[fingerprint] = true
	}
	reply.blocks.Visit(func(_, fingerprint uint64) { reply.members[fingerprint] = true })
	return reply
}

// InheritFingerprints returns encodedTransfer with the fingerprints of earlierTransfer too, which its sender may have evicted since.
// It changes only a transfer that has all fingerprints of its sender, and modifies neither argument.
func InheritFingerprints(encodedTransfer, earlierTransfer []byte) []byte {
	d, earlierDecoder := newDecoder(encodedTransfer), newDecoder(earlierTransfer)
	reply, earlier := d.readFingerprintReply(), earlierDecoder.readFingerprintReply()
	if reply == nil || earlier == nil || !reply.isWhole || d.getError() != nil || earlierDecoder.getError() != nil {
		return encodedTransfer
	}
	blocks := FingerprintBlocks{}
	earlier.blocks.Visit(func(generation, fingerprint uint64) {
		if !reply.members[fingerprint] {
			blocks.Add(generation, fingerprint)
		}
	})
	if len(blocks) == 0 {
		return encodedTransfer
	}
	reply.blocks.Visit(blocks.Add)
	maxDeletedGeneration := blocks.Truncate(8 * maxTransferFingerprints)
	if reply.gaps == nil {
		return append(blocks.appendEncoding([]byte{transferFingerprints}), d.Data...)
	}
	reply.gaps.RaiseFloor(maxDeletedGeneration)
	prefix := appendFingerprints(appendFingerprints([]byte{transferFingerprintReply}, reply.matches), reply.unacknowledged)
	return append(AppendGaps(append(blocks.appendEncoding(prefix), scopeAll), reply.gaps), d.Data...)
}

// RestoreOmittedState returns encodedReply with refusedTransfer, the encoding of FingerprintRequest.Refused, if the sender has omitted that.
func RestoreOmittedState(encodedReply, refusedTransfer []byte) []byte {
	d := newDecoder(encodedReply)
	if len(refusedTransfer) == 0 || d.readFingerprintReply() == nil {
		return encodedReply
	}
	prefix := d.getBytesSince(encodedReply)
	if refused, err := DecodeTransfer(refusedTransfer); err != nil || d.ReadUint8() != transferOmitted || Digest(d.ReadUint64()) != refused.Digest() {
		return encodedReply
	}
	return slices.Concat(prefix, refusedTransfer)
}
