package delta

// A reverse delta is exact, because it is stored beside the bytes that it refers to. For each match
// it has the text before it as a field, the number of source bytes skipped, and its length.

// AppendReverse appends a delta from which ApplyReverse rebuilds earlier, given current. Both may alias dst.
func (s *Stamper) AppendReverse(dst, current, earlier []byte) []byte {
	var previous match
	for _, m := range s.differ.findMatches(current, earlier) {
		dst = appendCount(appendCount(appendField(dst, earlier[previous.getNewEnd():m.newStart]), m.oldStart-previous.getOldEnd()), m.length)
		previous = m
	}
	return dst
}

// ApplyReverse returns the earlier bytes of AppendReverse, or nil if reverse is empty or does not fit current.
func ApplyReverse(current, reverse []byte) (earlier []byte) {
	r, source := reader{data: reverse}, reader{data: current}
	for len(r.data) > 0 {
		earlier = append(earlier, r.readField()...)
		source.readBytes(r.readCount(len(current)))
		earlier = append(earlier, source.readBytes(r.readCount(len(current)))...)
	}
	if !r.isConsumed() || !source.isConsumed() {
		return nil
	}
	return earlier
}
