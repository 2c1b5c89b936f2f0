package routing

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestReleaseOfAMigratedDocumentGivesNoFormerChannelTheDocument(t *testing.T) {
	claimed := Normalize(State{Assignments: []Assignment{
		{Channels: []string{"a", "b", "c"}, IsMigrated: true}, {Number: 128, Channels: []string{"c"}, IsMigrated: true},
	}})
	for acceptsMove, expected := range map[bool][]string{false: nil, true: {"c"}} {
		released, err := Release(State{}, Push{State: claimed}, acceptsMove, 1)
		require.NoError(t, err)
		if !slices.Equal(released.Channels(), expected) || claimed.IsAhead(released) {
			t.Errorf("Release(acceptsMove=%v) = %+v, expected the channels %v, and a number above the record's", acceptsMove, released, expected)
		}
	}
}
