package routing

import (
	"slices"
	"testing"
)

func TestHubConfirmsADepotsAnswerToAMigratedMoveThatChangesNoChannel(t *testing.T) {
	channels := []string{"crew"}
	creation := Assignment{Channels: channels, IsReadByAuthor: true, IsFinal: true}
	stored := Normalize(State{Assignments: []Assignment{creation}})
	claim := Normalize(State{Assignments: []Assignment{creation, {Number: 1, Channels: channels, IsMigrated: true}}})
	tablet, depot := Access{Name: "tablet", Read: channels, Write: channels}, Access{Name: "depot", Read: channels, WriteAll: true}

	provisional := Admit(Server{Access: depot, Time: 1}, tablet, stored, Push{State: claim})
	if provisional.Reason != ReasonNone {
		t.Fatalf("the depot refuses the tablet's push: %v", provisional.Reason)
	}
	final := Admit(Server{IsHub: true, Time: 2}, depot, stored, Push{State: provisional.State, IsFromDepot: true})
	if final.Reason != ReasonNone {
		t.Fatalf("the hub refuses the depot's push: %v", final.Reason)
	}
	if current := final.State.Current(); !current.IsFinal || !slices.Equal(current.Channels, channels) || provisional.State.IsAhead(final.State) {
		t.Errorf("the hub's assignment is %+v, expected a final one in %v that covers the depot's", current, channels)
	}
}
