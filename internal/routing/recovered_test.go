package routing

import "testing"

func TestRecoveredStateIsTheSameDocumentAsItsMovedOriginal(t *testing.T) {
	original := Normalize(State{Assignments: []Assignment{
		{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true, Time: 1},
		{Number: HubStep, Source: []string{"a"}, Channels: []string{"b"}, IsFinal: true, Time: 2},
	}})
	for _, test := range []struct {
		history, channels []string
		isDistinct        bool
	}{
		{[]string{"a", "b"}, []string{"b"}, false},
		{[]string{"a", "b"}, nil, false},
		{[]string{"a", "c"}, []string{"c"}, true},
		{[]string{"c"}, nil, true},
		{nil, nil, true},
	} {
		recovered := NewRecoveredState(test.history, test.channels)
		if HaveDistinctCreations(original, recovered) != test.isDistinct || HaveDistinctCreations(recovered, original) != test.isDistinct {
			t.Errorf("HaveDistinctCreations is %t for %+v, expected %t", !test.isDistinct, recovered, test.isDistinct)
		}
	}
}
