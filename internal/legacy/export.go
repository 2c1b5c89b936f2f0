package legacy

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// HasRegister reports whether a leaf that release 0.4.0 has exported has routing that its channels do not imply.
func HasRegister(exported *revtree.Routing, channels []string) bool {
	for channel, number := range exported.ChannelNumbers {
		if number > 0 || !slices.Contains(channels, channel) {
			return true
		}
	}
	return exported.NoChannelNumber > 0 || exported.DeleteConflictCounter > 0
}

// MergeExport merges the routing that release 0.4.0 has exported with the leaf id, which state has just received.
// The channels depend on all leaves, so each one derives the migrated assignments anew. isFinal is set on a hub.
// While state lacksLeaves of the export, the register alone decides, because the first line may be a former crew's.
func MergeExport(state *revtree.State, id revtree.RevisionID, exported *revtree.Routing, isFinal, lacksLeaves bool) {
	mergeExportedRegister(state, exported)
	tree := DescribeState(state)
	stored, derived := state.Routing(), DeriveRouting(tree, nil, isFinal)
	if r := tree.readRegister(); lacksLeaves && r.number > 0 {
		for index := range derived.Assignments {
			derived.Assignments[index].Channels = r.channels
		}
	}
	derived.Deletions = nil
	if counter := exported.DeleteConflictCounter; counter > 0 || exported.Ancestry != nil && exported.Ancestry.IsDeleted {
		isOpen := counter%2 == 1 || exported.Ancestry != nil && exported.Ancestry.IsDeleted
		derived.Deletions = []routing.Deletion{{Revision: id.RoutingRevision(), IsOverridden: !isOpen}}
	}
	kept := stored
	kept.Assignments = slices.DeleteFunc(slices.Clone(stored.Assignments), routing.Assignment.IsDerived)
	merged := routing.Join(kept, derived)
	if stored.IsAssigned() {
		merged.Requests = stored.Requests
	}
	state.SetRouting(merged)
}

func mergeExportedRegister(state *revtree.State, exported *revtree.Routing) {
	state.ExtendChannelHistory(exported.ListHistory())
	var own revtree.State
	own.ExtendChannelHistory(exported.ListHistory())
	raiseNumber := func(name string, number uint64) {
		if number > 0 {
			state.RaiseReservedNumber(name, number)
			own.RaiseReservedNumber(name, number)
		}
	}
	for _, channel := range exported.ListHistory() {
		raiseNumber(channel, exported.ChannelNumbers[channel])
	}
	raiseNumber(entryNoChannel, exported.NoChannelNumber)
	raiseNumber(entryForced, exported.ForcedNumber)
	if exported.Rank != nil {
		raiseNumber(DescribeState(&own).readRegister().formatRankName(), *exported.Rank+1)
	}
	// The parity of the counter decides which channels a document with one live leaf has.
	raiseNumber(entryDeleteConflict, exported.DeleteConflictCounter)
}
