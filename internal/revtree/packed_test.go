package revtree

import "testing"

func TestPackedTransferOmitsTheReceiversLeaf(t *testing.T) {
	s, encodedBasis := buildHotState(t, 895)
	bodyBytes := 0
	packed, err := PackTransfer(PackedTransfer{}, encodeTransfer(t, s, encodedBasis), encodedBasis, func(body []byte) { bodyBytes += len(body) })
	if expected := bodyBytes + int(s.Winner().ID.generation-895)*binaryHashLength; err != nil || len(packed.Verbatim) != expected {
		t.Errorf("verbatim length = %d, %v; expected %d", len(packed.Verbatim), err, expected)
	}
	if _, err := UnpackTransfer(packed, nil); err == nil {
		t.Error("UnpackTransfer accepted a reference outside the basis")
	}
}

func FuzzUnpackTransfer(f *testing.F) {
	for _, s := range buildSeedStates(f) {
		for _, encodedBasis := range [][]byte{nil, AppendBasis(nil, s)} {
			if packed, err := PackTransfer(PackedTransfer{}, encodeTransfer(f, s, encodedBasis), encodedBasis, func([]byte) {}); err == nil {
				f.Add(packed.Structure, packed.Verbatim, encodedBasis)
			}
		}
	}
	f.Fuzz(func(t *testing.T, structure, verbatim, encodedBasis []byte) {
		unpacked, _ := UnpackTransfer(PackedTransfer{structure, verbatim}, encodedBasis)
		if limit := 2*(len(structure)+len(verbatim)) + 1<<10; len(unpacked) > limit {
			t.Errorf("%d bytes were unpacked to %d, expected at most %d", len(structure)+len(verbatim), len(unpacked), limit)
		}
	})
}
