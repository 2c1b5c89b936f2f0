package routing

import (
	"reflect"
	"testing"
)

func TestPullFromALaggingDepotKeepsTheFinalCreation(t *testing.T) {
	channels := []string{"c"}
	final := Normalize(State{Assignments: []Assignment{{Channels: channels, Author: "depot", IsReadByAuthor: true, IsFinal: true, Time: 2}}})
	provisional := Normalize(State{Assignments: []Assignment{{Channels: channels, IsReadByAuthor: true, Time: 1}}})
	for _, isTreeCovered := range []bool{false, true} {
		merged, displacesLocal := Pull(final, provisional, Access{WriteAll: true}, isTreeCovered, func(Revision) bool { return false })
		if displacesLocal || !reflect.DeepEqual(merged.Assignments, final.Assignments) {
			t.Errorf("Pull(isTreeCovered=%v) = %+v, %v, expected the assignments %+v", isTreeCovered, merged, displacesLocal, final.Assignments)
		}
	}
}

// The only hub has lost the document, and has it again from a depot's migrated copy.
func TestPullOfAMigratedCopyReplacesALostFinalCreation(t *testing.T) {
	channels := []string{"c"}
	lost := Normalize(State{Assignments: []Assignment{{Channels: channels, IsReadByAuthor: true, IsFinal: true, Time: 1}}})
	migrated := NewRecoveredState(channels, channels)
	if merged, _ := Pull(lost, migrated, Access{WriteAll: true}, true, func(Revision) bool { return false }); merged.Digest() != migrated.Digest() {
		t.Errorf("Pull = %+v, expected %+v", merged, migrated)
	}
}

// The depot has issued the creation for a tablet of 0.4.0, and has not heard of the hub's move.
func TestPullOfALaggingMigratedCopyAddsNoCreation(t *testing.T) {
	local := Normalize(State{Assignments: []Assignment{
		{Channels: []string{"b"}, IsMigrated: true, IsFinal: true},
		{Number: HubStep, Source: []string{"b"}, Channels: []string{"c"}, IsFinal: true, Time: 2},
	}})
	served := Normalize(State{Assignments: []Assignment{{Channels: []string{"b"}, IsReadByAuthor: true, IsMigrated: true, Time: 1}}})
	if merged, _ := Pull(local, served, Access{WriteAll: true}, false, func(Revision) bool { return false }); merged.Digest() != local.Digest() {
		t.Errorf("Pull = %+v, expected %+v", merged, local)
	}
}

// The depot keeps a provisional move that follows no assignment.
func TestPullFromALaggingDepotKeepsTheFinalCreationBesideADormantMove(t *testing.T) {
	channels := []string{"a"}
	creation := Assignment{Channels: channels, IsReadByAuthor: true, IsFinal: true, Time: 3}
	move := Assignment{Number: 1, Source: []string{"c"}, Channels: channels, Time: 2}
	expected := Normalize(State{Assignments: []Assignment{creation, move}})
	provisional := Normalize(State{Assignments: []Assignment{{Channels: channels, IsReadByAuthor: true, Time: 1}, move}})
	for name, local := range map[string]State{"with the move": expected, "without the move": Normalize(State{Assignments: []Assignment{creation}})} {
		if merged, _ := Pull(local, provisional, Access{WriteAll: true}, true, func(Revision) bool { return false }); merged.Digest() != expected.Digest() {
			t.Errorf("Pull of a client %s = %+v, expected %+v", name, merged, expected)
		}
	}
}
