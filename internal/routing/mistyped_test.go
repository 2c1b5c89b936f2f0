package routing

import "testing"

func TestOnlyALaterDeletionExcusesAMoveToAnUngrantedChannel(t *testing.T) {
	crew := []string{"crew"}
	stored := Normalize(State{Assignments: []Assignment{{Channels: crew, IsReadByAuthor: true, IsFinal: true, Time: 1}}})
	for generation, expected := range map[uint64]Reason{2: ReasonChannelForbidden, 4: ReasonNone} {
		pushed := stored
		pushed.Deletions = []Deletion{{Revision: Revision{generation, 1}}}
		pushed.Requests = []Assignment{{Number: 1, Source: crew, Channels: []string{"typo"}, Revision: Revision{3, 2}}}
		if reason := Admit(Server{IsHub: true, Time: 2}, Access{Name: "tablet", Read: crew, Write: crew}, stored, Push{State: pushed}).Reason; reason != expected {
			t.Errorf("reason = %v with a deletion of generation %d, expected %v", reason, generation, expected)
		}
	}
}

func TestDormantRequestAddsNoUngrantedChannelOfItsClaimedSource(t *testing.T) {
	crew := []string{"crew"}
	stored := Normalize(State{Assignments: []Assignment{{Channels: crew, IsReadByAuthor: true, IsFinal: true, Time: 1}}})
	pushed := State{Requests: []Assignment{{Number: 1, Source: []string{"crew", "office"}, Channels: []string{"office"}, Revision: Revision{2, 1}}}}
	admission := Admit(Server{IsHub: true, Time: 2}, Access{Name: "tablet", Read: crew, Write: crew}, stored, Push{State: pushed})
	if hasChannel(admission.State.History, "office") {
		t.Fatalf("the history is %v, expected no channel that the sender may not write", admission.State.History)
	}
}

func TestPullEndsAMistypedRequestWhoseDeletionTheServerHasMerged(t *testing.T) {
	crew := []string{"crew"}
	served := Normalize(State{Assignments: []Assignment{{Channels: crew, IsFinal: true, Time: 1}}, Deletions: []Deletion{{Revision: Revision{4, 1}}}})
	local := served
	local.Requests = []Assignment{{Number: 1, Source: crew, Channels: []string{"typo"}, Revision: Revision{3, 2}}}
	for isTreeCovered, expected := range map[bool]string{true: "crew", false: "typo"} {
		merged, _ := Pull(local, served, Access{Name: "tablet", Read: crew, Write: crew}, isTreeCovered, func(Revision) bool { return true })
		if channels := merged.Channels(); len(channels) != 1 || channels[0] != expected {
			t.Errorf("channels = %v with isTreeCovered %t, expected [%s]", channels, isTreeCovered, expected)
		}
	}
}
