package revtree

// The functions in this file work on the output of AppendState. For a narrow
// state of one leaf, which most documents are, they allocate nothing.

// soleLeaf locates the fields of an encoded state. All slices alias the encoding.
type soleLeaf struct {
	header        []byte // the encoding up to the leaf's ancestors
	summary, dots []byte // encoded lists
	path          path
	body          []byte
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

// locateFields returns false for any other state, and for malformed input.
func (l *soleLeaf) locateFields(encodedState []byte) bool {
	d := decoder{data: encodedState}
	l.summary = d.skipDots()
	d.skipChannels()
	if d.readUvarint() != 1 {
		return false
	}
	if l.path.tip, l.dots = d.skipLeafHeader(); l.dots == nil {
		l.dots = l.summary
	}
	l.header = encodedState[:len(encodedState)-len(d.data)]
	l.path.ancestors = d.readAncestors(l.path.tip.generation)
	l.body = d.readBody()
	return d.checkEnd() == nil
}

// AppendEncodedTransfer is AppendTransfer for an encoded state.
func AppendEncodedTransfer(dst, encodedState, encodedBasis []byte, options TransferOptions) ([]byte, error) {
	var leaf soleLeaf
	if leaf.locateFields(encodedState) && leaf.body != nil {
		if len(encodedBasis) == 0 {
			return append(append(dst, transferWhole), encodedState...), nil
		}
		var summaryBuffer [32]Dot
		var dotBuffer [2]Dot
		var leafIDBuffer [2]RevisionID
		receiver, err := decodeBasis(encodedBasis, summaryBuffer[:0], leafIDBuffer[:0])
		if err != nil {
			return dst, err
		}
		if receiver.sketch == nil {
			d := decoder{data: leaf.dots}
			ancestors, needsBody := receiver.selectPayload(leaf.path, d.readDots(dotBuffer[:0]))
			if !needsBody {
				leaf.body = nil
			}
			return appendLeafPayload(append(append(dst, transferWhole), leaf.header...), ancestors, leaf.body), d.err
		}
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendTransfer(dst, s, encodedBasis, options)
}

// AppendEncodedBasis is AppendBasis for an encoded state.
func AppendEncodedBasis(dst, encodedState []byte) ([]byte, error) {
	var leaf soleLeaf
	if leaf.locateFields(encodedState) {
		return AppendRevisionID(append(append(append(dst, basisLeaves), leaf.summary...), 1), leaf.path.tip), nil
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendBasis(dst, s), nil
}
