package protocol

import (
	"slices"
	"testing"
)

func TestSamplesChangeNoSelectedPosition(t *testing.T) {
	samples, cursors := []Sample{{"order-1", 5}, {"order-2", 6}}, []Cursor{{"crew-1", 4}}
	for name, test := range map[string]struct {
		hints    []uint64
		expected []Sample
	}{
		"checkpoints only":         {[]uint64{0, 0}, samples},
		"hints for three peers":    {[]uint64{0, 4, 4, 4}, samples},
		"checkpoints, and no room": {[]uint64{0, 0, 0, 0}, nil},
	} {
		var m Proposal
		for index, hint := range test.hints {
			m.Positions = append(m.Positions, ProposedPosition{Source: Source{EpochID: uint64(index + 1), Hint: hint}, HighWatermark: 4})
			if hint == 0 {
				m.Positions[index].Cursors = cursors
			}
		}
		m.SetSamples(samples)
		if listed := m.ListSamples(); !slices.Equal(listed, test.expected) || len(m.Positions) > MaxSources {
			t.Errorf("%s: ListSamples = %v with %d positions, expected %v", name, listed, len(m.Positions), test.expected)
		}
		for index, hint := range test.hints {
			if selected := m.Select([]Epoch{{ID: uint64(index + 1), FirstSequence: 1}}); selected != index {
				t.Fatalf("%s: Select = %d, expected %d", name, selected, index)
			}
			if subscribe := m.BuildSubscribe(index); subscribe.Push.Hint != hint || slices.Equal(subscribe.Cursors, cursors) != (hint == 0) || hint > 0 && subscribe.Cursors != nil {
				t.Errorf("%s: position %d gives the hint %d and the cursors %v, expected the hint %d and no samples", name, index, subscribe.Push.Hint, subscribe.Cursors, hint)
			}
		}
	}
}
