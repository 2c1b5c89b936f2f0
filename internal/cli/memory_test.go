package cli

import "testing"

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		name                string
		isTablet            bool
		idleMiB, liveMiB    uint64
		expectedHeadroomMiB uint64
	}{
		{"an idle tablet has room for a catch-up", true, 10, 10, 10},
		{"the goal stays while the live heap grows", true, 6, 10, 6},
		{"a large live heap grows by a quarter", true, 6, 40, 10},
		{"a heap that has shrunk gets no more room", true, 40, 5, 10},
		{"a hub doubles its heap and adds the headroom", false, 6, 8, 12},
	} {
		policy := heapPolicy{isTablet: test.isTablet, headroomBytes: heapHeadroomBytes, idleLiveBytes: test.idleMiB * mebibyte}
		if actual := test.liveMiB * uint64(policy.computeGCPercent(test.liveMiB*mebibyte)) / 100; actual != test.expectedHeadroomMiB {
			t.Errorf("%s: headroom of %d MiB, expected %d", test.name, actual, test.expectedHeadroomMiB)
		}
	}
}
