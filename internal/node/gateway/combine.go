// Package gateway combines the links of a gateway, one for each shard, into the state of its database. It performs no I/O.
package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/protocol"
)

// A State is what one link knows about the documents of its shard, or what all links know about the database.
// Sequences are positions in the gateway's one feed.
type State struct {
	Verdict readiness.Verdict
	// Replicas tells which states two hubs hold.
	Replicas protocol.Replicas
	// UploadedSequence is the position up to which a hub has acknowledged the feed.
	UploadedSequence uint64
	// BackfillVersion is the latest version of the subscription, counted from 1, that a hub has delivered completely, or 0.
	BackfillVersion uint64
	// LackingHashes has the hashes of the ids that a recovering hub has not delivered. It is valid only with AreLackingHashesKnown.
	LackingHashes         []uint64
	AreLackingHashesKnown bool
}

// servicesByStrictness starts with the service that refuses the least.
var servicesByStrictness = []readiness.Service{readiness.ServeAll, readiness.ServeHeld, readiness.ServeCurrent, readiness.ServeNothing}

// Combine returns the state of a database whose links, indexed by shard, have states. It claims only what holds for every
// shard, and refuses or excludes what any shard does. It returns a single state unchanged. states must not be empty.
func Combine(states []State) State {
	if len(states) == 1 {
		return states[0]
	}
	combined := states[0]
	combined.Verdict.Reason, combined.LackingHashes = "", nil
	for index, state := range states {
		combined.Verdict = combineVerdicts(combined.Verdict, state.Verdict, index)
		combined.UploadedSequence = min(combined.UploadedSequence, state.UploadedSequence)
		combined.BackfillVersion = min(combined.BackfillVersion, state.BackfillVersion)
		combined.LackingHashes = append(combined.LackingHashes, state.LackingHashes...)
		combined.AreLackingHashesKnown = combined.AreLackingHashesKnown && state.AreLackingHashesKnown
		combined.Replicas.Sequence = min(combined.Replicas.Sequence, state.Replicas.Sequence)
		combined.Replicas.IsSingleCopy = combined.Replicas.IsSingleCopy || state.Replicas.IsSingleCopy
		combined.Replicas.BackupSequence = min(combined.Replicas.BackupSequence, state.Replicas.BackupSequence)
		combined.Replicas = combined.Replicas.Exclude(state.Replicas.Excluded)
	}
	if combined.Replicas.Sequence == 0 {
		combined.Replicas = protocol.Replicas{}
	}
	return combined
}

// combineVerdicts ignores the fields that only a hub or the database of credentials sets.
func combineVerdicts(combined, verdict readiness.Verdict, shardIndex int) readiness.Verdict {
	strictness := cmp.Compare(slices.Index(servicesByStrictness, verdict.Documents), slices.Index(servicesByStrictness, combined.Documents))
	if strictness > 0 {
		combined.Documents = verdict.Documents
	}
	if verdict.Reason != "" && (strictness > 0 || strictness == 0 && combined.Reason == "") {
		combined.Reason = fmt.Sprintf("%s (shard %d)", verdict.Reason, shardIndex)
	}
	combined.RefusesAbsence = combined.RefusesAbsence || verdict.RefusesAbsence
	combined.IsUp, combined.IsFollowing = combined.IsUp && verdict.IsUp, combined.IsFollowing && verdict.IsFollowing
	return combined
}
