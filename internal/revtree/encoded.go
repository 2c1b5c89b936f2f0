package revtree

import "encoding/binary"

// The functions in this file work on the output of AppendState. For a narrow
// state of few leaves, which most documents are, they allocate nothing.

// encodedLeaf locates the fields of a leaf. All slices alias the encoding.
type encodedLeaf struct {
	header []byte // the encoding up to the ancestors
	dots   []byte
	path   path
	body   []byte
}

func (d *decoder) skipDots() []byte {
	start := d.data
	for range d.readCount("summary entry", maxNarrowSummaryEntries, 9) {
		d.readBytes(8)
		d.readUvarint()
	}
	return start[:len(start)-len(d.data)]
}

func (d *decoder) skipChannels() {
	for range d.readCount("channel", MergeLimitFactor*MaxChannelHistory, 1) {
		d.readBytes(d.readUvarint())
	}
}

// skipStateHeader reads up to the first leaf of a narrow state.
func (d *decoder) skipStateHeader() (encodedSummary []byte, leafCount int) {
	encodedSummary = d.skipDots()
	d.skipChannels()
	if leafCount = d.readCount("leaf", maxNarrowLeaves, 1); leafCount == 0 {
		d.reportInvalid("a state without a leaf")
	}
	return encodedSummary, leafCount
}

func (d *decoder) skipTransferHeader() (leafCount int) {
	if d.readByte() != transferWhole {
		d.reportInvalid("expected the transfer of a whole state")
	}
	_, leafCount = d.skipStateHeader()
	return leafCount
}

// skipLeafFields reads from a leaf's flags up to its ancestors. It returns the encoded dots,
// unless they are the summary.
func (d *decoder) skipLeafFields() (dots []byte) {
	flags := d.readByte()
	if flags&flagDotsAreSummary == 0 {
		dots = d.skipDots()
	}
	if flags&flagChannelsAreHistory == 0 {
		d.skipChannels()
	}
	if flags&flagHasAttachments != 0 {
		d.readBytes(d.readUvarint())
	}
	return dots
}

// locateLeaves appends the leaves of a narrow state to dst. header is the encoding before them.
// It returns no leaves for any other state, and for malformed input.
func locateLeaves(dst []encodedLeaf, encodedState []byte) (leaves []encodedLeaf, header, encodedSummary []byte) {
	d := decoder{data: encodedState}
	encodedSummary, leafCount := d.skipStateHeader()
	header = encodedState[:len(encodedState)-len(d.data)]
	for range leafCount {
		dst = append(dst, encodedLeaf{})
		leaf, start := &dst[len(dst)-1], d.data
		leaf.path.tip = d.readRevisionID()
		if leaf.dots = d.skipLeafFields(); leaf.dots == nil {
			leaf.dots = encodedSummary
		}
		leaf.header = start[:len(start)-len(d.data)]
		leaf.path.ancestors = d.readAncestors(leaf.path.tip.generation)
		leaf.body = d.readBody()
	}
	if d.checkEnd() != nil {
		return nil, nil, nil
	}
	return dst, header, encodedSummary
}

// AppendEncodedTransfer is AppendTransfer for an encoded state.
func AppendEncodedTransfer(dst, encodedState, encodedBasis []byte, options TransferOptions) ([]byte, error) {
	if !options.mayLimit(len(encodedState)) {
		if transfer, ok := appendNarrowTransfer(dst, encodedState, encodedBasis); ok {
			return transfer, nil
		}
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendTransfer(dst, s, encodedBasis, options)
}

// mayLimit reports whether a limit could apply to a narrow state of stateBytes.
func (o *TransferOptions) mayLimit(stateBytes int) bool {
	return o.MaxBodyBytes > 0 && stateBytes > o.MaxBodyBytes || o.MaxPathBytes > 0 && stateBytes > o.MaxPathBytes || stateBytes > DefaultMaxPathBytes
}

// appendNarrowTransfer returns false unless the state is narrow and has all its bodies, and the
// basis is valid and not a sketch.
func appendNarrowTransfer(dst, encodedState, encodedBasis []byte) ([]byte, bool) {
	var leafBuffer [4]encodedLeaf
	var summaryBuffer [32]Dot
	var dotBuffer [2]Dot
	var leafIDBuffer [2]RevisionID
	leaves, header, _ := locateLeaves(leafBuffer[:0], encodedState)
	receiver, err := decodeBasis(encodedBasis, summaryBuffer[:0], leafIDBuffer[:0])
	if len(leaves) == 0 || err != nil || receiver.sketch != nil {
		return nil, false
	}
	dst = append(append(dst, transferWhole), header...)
	for index := range leaves {
		leaf := &leaves[index]
		d := decoder{data: leaf.dots}
		ancestors, needsBody := receiver.selectPayload(leaf.path, d.readDots(dotBuffer[:0]))
		if d.err != nil || leaf.body == nil {
			return nil, false
		}
		if !needsBody {
			leaf.body = nil
		}
		dst = appendLeafPayload(append(dst, leaf.header...), ancestors, leaf.body)
	}
	return dst, true
}

// AppendEncodedBasis is AppendBasis for an encoded state.
func AppendEncodedBasis(dst, encodedState []byte) ([]byte, error) {
	var leafBuffer [4]encodedLeaf
	if leaves, _, encodedSummary := locateLeaves(leafBuffer[:0], encodedState); len(leaves) > 0 {
		dst = binary.AppendUvarint(append(append(dst, basisLeaves), encodedSummary...), uint64(len(leaves)))
		for index := range leaves {
			dst = AppendRevisionID(dst, leaves[index].path.tip)
		}
		return dst, nil
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendBasis(dst, s), nil
}
