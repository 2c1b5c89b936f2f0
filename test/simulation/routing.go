package simulation

import (
	"fmt"
	"slices"
	"strings"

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
	copied.IsCurrentRevisionALeaf = slices.ContainsFunc(state.Leaves(), func(leaf *revtree.Leaf) bool { return leaf.ID.RoutingRevision() == stored.Current().Revision })
	var all []model.Assignment
	for _, a := range slices.Concat(stored.Assignments, stored.Requests) {
		all = append(all, model.Assignment{Author: strings.Clone(a.Author), Number: a.Number, Time: a.Time, Generation: a.Revision.Generation, Fingerprint: a.Revision.Fingerprint,
			Source: cloneStrings(a.Source), Channels: cloneStrings(a.Channels), IsFinal: a.IsFinal, IsMigrated: a.IsMigrated, IsOverruled: a.IsOverruled})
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
	o.routing.IsDamaged = p.isDamaged.Load()
	if err := d.CheckRouting(o.leaves, o.routing, d.listSubstituteChannels()); err != nil {
		return err
	}
	if p.role != node.RoleTablet && (len(o.routing.Requests) > 0 || len(o.routing.Assignments) == 0) {
		return fmt.Errorf("a server stores a request, or no assignment: %+v", o.routing)
	}
	if p.role == node.RoleHub && d.IsNative() && !p.fleet.isActionEnabled("use cloned disk") {
		if err := d.checkCreations(o); err != nil {
			return err
		}
	}
	for _, move := range o.routing.Assignments {
		if move.Number > 0 && !move.IsMigrated && d.IsNative() && !p.fleet.isActionEnabled("use cloned disk") {
			if err := d.checkMoveAuthor(move); err != nil {
				return err
			}
		}
	}
	mayBeOverruled := func(r *model.Revision) bool {
		return d.isUnservedMove(r) || r.SetsChannels() && slices.ContainsFunc(d.authors[r], func(author *replica) bool {
			return author.isRestricted && (r.Parent != nil || author.mayLackGrant(r.Channels))
		})
	}
	if move := d.FindLastMove(o.leaves); move != nil && d.IsNative() && !slices.ContainsFunc(d.Revisions, mayBeOverruled) {
		p.fleet.counters["checked last move"]++
		if !slices.Equal(o.routing.Channels, move.Channels) {
			return fmt.Errorf("lost move: the leaves %v are in %v, expected %v of %v", o.leaves, o.routing.Channels, move.Channels, move)
		}
	}
	return nil
}

// checkCreations requires that a second creation of the id has joined the state of a hub only with the rights to edit the first.
func (d *document) checkCreations(o *observation) error {
	creations := slices.DeleteFunc(slices.Clone(o.routing.Assignments), func(a model.Assignment) bool { return a.Number > 0 })
	if slices.ContainsFunc(creations, func(a model.Assignment) bool { return a.IsMigrated }) {
		return nil
	}
	for _, a := range creations {
		isUnrestricted := func(other model.Assignment) bool {
			return other.Author == "" && slices.Equal(other.Channels, a.Channels)
		}
		if !slices.Equal(a.Channels, creations[0].Channels) && !slices.ContainsFunc(creations, isUnrestricted) {
			return fmt.Errorf("forbidden creation: %+v have merged", creations)
		}
	}
	for _, leaf := range o.leaves {
		root := leaf.GetRoot()
		author := d.authors[root][0]
		isCreator := func(a model.Assignment) bool {
			return a.Author == author.name || slices.Equal(a.Channels, root.Channels)
		}
		isGranted := func(r *model.Revision) bool {
			return !slices.Contains(d.authors[r], author) && r.IsInChannels(slices.Concat(author.subscriptions...))
		}
		if author.role == node.RoleTablet && author.isRestricted && author.isWriteRestricted && len(d.creations) == 0 &&
			!slices.ContainsFunc(creations, isCreator) && !slices.ContainsFunc(d.Revisions, isGranted) && len(d.listSubstituteChannels()) == 0 {
			return fmt.Errorf("forbidden edit: %s has added %v to the document of %+v", author.name, root, creations)
		}
	}
	return nil
}

// checkMoveAuthor requires that the author of an issued move could make it, and that a hub's move outranks those of other nodes.
func (d *document) checkMoveAuthor(move model.Assignment) error {
	const hubStep = 1 << 16
	index := slices.IndexFunc(d.Revisions, func(r *model.Revision) bool {
		return uint64(r.Generation) == move.Generation && parseRevisionID(r).Fingerprint() == move.Fingerprint
	})
	// A release repeats the current assignment, which may be a creation.
	if index < 0 || len(move.Source) == 0 {
		return nil
	}
	revision := d.Revisions[index]
	if !revision.SetsChannels() || !slices.Equal(revision.Channels, move.Channels) {
		return fmt.Errorf("wrong channels: %v has not asked for %+v", revision, move)
	}
	author := d.authors[revision][0]
	if author.role == node.RoleHub && move.Number%hubStep != 0 {
		return fmt.Errorf("wrong number: %s has written %+v", author.name, move)
	}
	isOwnSource := func(r *model.Revision) bool {
		// A move by a client with full access names no author, so a depot that may make it counts as its author.
		isAdopted := author.role == node.RoleDepot && (r.Parent == nil || r.Parent.IsInChannels(slices.Concat(author.subscriptions...))) &&
			slices.ContainsFunc(d.authors[r], func(other *replica) bool { return other.role != node.RoleHub && !other.isRestricted })
		return r.SetsChannels() && slices.Equal(r.Channels, move.Source) && (isAdopted || slices.Contains(d.authors[r], author))
	}
	isHolder := !author.isRestricted || model.Intersects(slices.Concat(author.subscriptions...), move.Source)
	if move.IsFinal && !isHolder && !slices.ContainsFunc(d.Revisions, isOwnSource) && !slices.ContainsFunc(d.creations, func(c creation) bool { return c.author == author }) {
		return fmt.Errorf("forbidden move: %s has never held the source of %+v", author.name, move)
	}
	return nil
}

// listSubstituteChannels returns the grants of each tablet that has deleted its creation of d in an ungranted channel.
// A server creates such a document in one of them.
func (d *document) listSubstituteChannels() (channels []string) {
	for _, revision := range d.Revisions {
		for _, author := range d.authors[revision] {
			if revision.Deleted && author.role == node.RoleTablet && author.isWriteRestricted && author.mayLackGrant(revision.GetRoot().Channels) {
				channels = unionChannels(channels, slices.Concat(author.subscriptions...))
			}
		}
	}
	return channels
}

// recordDeletion notes whether the acknowledged tombstone of w has left a live leaf, if o, which was read afterwards, proves either.
func (p *process) recordDeletion(w *write, o *observation) {
	mayHaveBeenLive := func(leaf *model.Revision) bool {
		return leaf != w.revision && (!leaf.Deleted || !slices.Contains(w.shownBefore, leaf))
	}
	if o != nil && slices.Contains(o.leaves, w.revision) && !slices.ContainsFunc(o.leaves, mayHaveBeenLive) {
		p.withLiveLock(func() { w.revision.IsDeletion = true })
	}
	if o != nil && slices.ContainsFunc(o.listLiveLeaves(), func(leaf *model.Revision) bool { return slices.Contains(w.shownBefore, leaf) }) {
		p.withLiveLock(func() { w.revision.IsBranchDeletion = !p.mayHaveDropped(w.document) })
	}
}
