package simulation

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/simulation/model"
)

// copyRouting copies the stored fields and the derived results of state, for package model to check.
func copyRouting(state *revtree.State) model.Routing {
	stored, conflicts := state.Routing(), state.Conflicts()
	copied := model.Routing{
		History: cloneStrings(stored.History), Channels: cloneStrings(state.CurrentChannels()),
		HasDeleteConflict: conflicts.HasDeleteConflict, HasChannelConflict: conflicts.HasChannelConflict,
	}
	var all []model.Assignment
	for _, a := range slices.Concat(stored.Assignments, stored.Requests) {
		all = append(all, model.Assignment{Number: a.Number, Time: a.Time, Source: cloneStrings(a.Source), Channels: cloneStrings(a.Channels), IsFinal: a.IsFinal})
	}
	copied.Assignments, copied.Requests = all[:len(stored.Assignments)], all[len(stored.Assignments):]
	return copied
}

// checkRouting checks a stored state against the reference. If each move has seen the previous one, the last must hold
// on every node that has it, whether or not that node reaches a hub.
func (p *process) checkRouting(d *document, o *observation) error {
	if o.leaves == nil {
		return nil
	}
	if err := d.CheckRouting(o.leaves, o.routing); err != nil {
		return err
	}
	if p.role != node.RoleTablet && (len(o.routing.Requests) > 0 || len(o.routing.Assignments) == 0) {
		return fmt.Errorf("a server stores a request, or no assignment: %+v", o.routing)
	}
	mayBeOverruled := func(r *model.Revision) bool {
		return r.SetsChannels() && r.Parent != nil && slices.ContainsFunc(d.authors[r], func(author *replica) bool { return author.isRestricted })
	}
	if move := d.FindLastMove(o.leaves); move != nil && d.IsNative() && !slices.ContainsFunc(d.Revisions, mayBeOverruled) {
		p.fleet.counters["checked last move"]++
		if !slices.Equal(o.routing.Channels, move.Channels) {
			return fmt.Errorf("lost move: the leaves %v are in %v, expected %v of %v", o.leaves, o.routing.Channels, move.Channels, move)
		}
	}
	return nil
}

// recordDeletion marks the acknowledged tombstone of w as a deletion if o, which was read afterwards, proves that it left no live leaf.
func (p *process) recordDeletion(w *write, o *observation) {
	mayHaveBeenLive := func(leaf *model.Revision) bool {
		return leaf != w.revision && (!leaf.Deleted || !slices.Contains(w.shownBefore, leaf))
	}
	if o != nil && slices.Contains(o.leaves, w.revision) && !slices.ContainsFunc(o.leaves, mayHaveBeenLive) {
		p.withLiveLock(func() { w.revision.IsDeletion = true })
	}
}

// mayBeRefused reports whether the history of d has a cause for which a hub may refuse an upload: a lost disk of a server,
// a second creation, a stock peer's revision or a missing grant. Without one, every edit must reach the hubs.
func (f *fleet) mayBeRefused(d *document) bool {
	rootCount := len(d.creations)
	for _, revision := range d.Revisions {
		if revision.Parent == nil {
			rootCount++
		}
		if revision.AttemptCount > 0 && slices.ContainsFunc(d.authors[revision], func(author *replica) bool { return author.mayLackGrant(revision) }) {
			return true
		}
	}
	hasLostGrant := func(r *replica) bool {
		return r.isRestricted && len(r.subscriptions) > 1 && (r.losesGrants || r.hasLostDisk) && len(r.everHeld[d.index]) > 0
	}
	return rootCount > 1 || !d.IsNative() || f.configuration.HasRestrictedAccess && f.lostServerDiskCount > 0 || slices.ContainsFunc(f.replicas, hasLostGrant)
}

// mayLackGrant reports whether revision names a new channel that r may not write.
func (r *replica) mayLackGrant(revision *model.Revision) bool {
	access := r.getAccess()
	if access.WriteAll {
		return false
	}
	return revision.SetsChannels() && slices.ContainsFunc(revision.Channels, func(channel string) bool { return !slices.Contains(access.Write, channel) })
}

// isRefused reports whether r keeps a state of d that the first hub lacks, and may rightly refuse.
func (r *replica) isRefused(d *document, state fleetState) bool {
	client, hub := state[r][d.index], state[r.fleet.replicas[0]][d.index]
	isUnknown := func(a model.Assignment) bool {
		return !slices.ContainsFunc(hub.routing.Assignments, func(known model.Assignment) bool {
			return a.Number == known.Number && slices.Equal(a.Channels, known.Channels) || a.Number > 0 && known.IsFinal && known.Number >= a.Number
		})
	}
	isUnsent := len(hub.leaves.ListUncovered(client.listStoredLeaves())) > 0 || slices.ContainsFunc(client.routing.Assignments, isUnknown)
	return r.role != node.RoleHub && isUnsent && r.fleet.mayBeRefused(d)
}
