package delta

import "github.com/portmere/coppice/internal/binread"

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
	r, source := binread.Decoder{Data: reverse}, binread.Decoder{Data: current}
	for len(r.Data) > 0 {
		earlier = append(earlier, r.ReadField()...)
		source.ReadBytes(r.ReadUvarint())
		earlier = append(earlier, source.ReadBytes(r.ReadUvarint())...)
	}
	if !r.IsConsumed() || !source.IsConsumed() {
		return nil
	}
	return earlier
}
