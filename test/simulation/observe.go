package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// observation is one node's state of one document. Its zero value is a missing document.
type observation struct {
	leaves                   model.Frontier // winner first
	sequence                 uint64
	digest                   revtree.Digest
	history, currentChannels []string
	bodies                   []string // indexed like leaves
	// hiddenLeaves are those of a missing document whose state the node still keeps.
	hiddenLeaves                          model.Frontier
	hasChannelConflict, hasDeleteConflict bool
	versionVector                         revtree.VersionVector
	routing                               model.Routing
	// pendingRecords is set by observeFleet.
	pendingRecords []pendingRecord
	// isIncompleteOnHub is set by observeFleet for a hidden document whose content the first hub reports as missing.
	isIncompleteOnHub bool
}

// listStoredLeaves returns the leaves that the node keeps, whether or not it shows them.
func (o *observation) listStoredLeaves() model.Frontier {
	return slices.Concat(o.leaves, o.hiddenLeaves)
}

// listHeldLeaves adds the leaves of the pending records to the stored ones.
func (o *observation) listHeldLeaves() model.Frontier {
	return slices.Concat(o.listStoredLeaves(), listPendingLeaves(o.pendingRecords))
}

func (o *observation) listLiveLeaves() model.Frontier {
	return slices.DeleteFunc(slices.Clone(o.leaves), func(r *model.Revision) bool { return r.Deleted })
}

func readState(handle *store.Handle, id string) (o observation, leaves []model.Leaf, err error) {
	err = handle.View(id, func(stored *store.Document) error {
		state := stored.State
		o = observation{sequence: stored.Sequence, digest: state.Digest(), history: cloneStrings(revtree.UnionChannels(state.Routing().History, state.CurrentChannels())), currentChannels: cloneStrings(state.CurrentChannels())}
		o.versionVector, o.routing = slices.Clone(state.VersionVector()), copyRouting(state)
		o.hasChannelConflict, o.hasDeleteConflict, leaves = state.Conflicts().HasChannelConflict, state.HasDeleteConflict(), nil
		for _, leaf := range state.Leaves() {
			loaded, err := stored.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			converted := model.Leaf{Content: model.Content{Deleted: loaded.Deleted, Body: string(loaded.Body), Channels: cloneStrings(loaded.Channels)}}
			for _, attachment := range loaded.Attachments {
				converted.Attachments = append(converted.Attachments, model.Attachment{Name: string([]byte(attachment.Name)), SHA256: attachment.SHA256})
			}
			for _, revisionID := range state.Path(leaf.ID) {
				converted.Path = append(converted.Path, revisionID.String())
			}
			leaves, o.bodies = append(leaves, converted), append(o.bodies, converted.Body)
		}
		if winner := state.Winner(); winner == nil || winner.ID.String() != leaves[0].Path[0] {
			return fmt.Errorf("winner %v is not the first of %d leaves", winner, len(leaves))
		}
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		err = nil
	}
	return o, leaves, err
}

// cloneStrings copies strings that may alias the store's buffers.
func cloneStrings(texts []string) []string {
	var clones []string
	for _, text := range texts {
		clones = append(clones, string([]byte(text)))
	}
	return clones
}

// observeDocument reads d and runs every safety check on the answer. It returns nil if there is no answer.
// It bypasses the readiness check: a recovering node must not lose or invent anything either.
func (p *process) observeDocument(d *document) *observation {
	f := p.fleet
	var required, forwarded, refused model.Frontier
	f.withLock(func() {
		required, forwarded, refused = p.history.shown[d.index], p.history.forwarded[d], p.history.refused[d]
	})
	handle, err := p.getHandle()
	if !p.checkError("open database", err) {
		return nil
	}
	o, leaves, isHidden, err := readStoredState(handle, d.ID)
	if !p.checkError("read "+d.ID, err) {
		return nil
	}
	var missing, added model.Frontier
	if !p.withLiveLock(func() {
		f.counters["checked read"]++
		for _, leaf := range leaves {
			d.identifyRevision(leaf.Path[0])
		}
		if o.leaves, err = d.CheckLeaves(leaves); err != nil {
			return
		}
		shown := &p.history.shown[d.index]
		missing, added = o.leaves.ListUncovered(required), shown.ListUncovered(o.leaves)
		if len(missing)+len(added) > 0 {
			p.logEvent("%s has leaves %v at sequence %d", d.ID, o.leaves, o.sequence)
		}
		remaining := slices.DeleteFunc(slices.Clone(*shown), func(r *model.Revision) bool { return slices.Contains(missing, r) })
		*shown, p.everHeld[d.index] = remaining.Union(o.leaves), p.everHeld[d.index].Union(o.leaves)
		err = errors.Join(p.checkMissingLeaves(d, missing, o.leaves), p.checkVisibility(d, added), p.checkSecrecy(o.leaves),
			p.checkOmittedChannel(d, &o), p.checkRouting(d, &o), p.checkFingerprints(d, &o, leaves), p.checkRefusals(d, refused, o.leaves))
		if isHidden && err == nil {
			err = p.checkHidden(d, o.leaves)
		}
	}) {
		return nil
	}
	if err != nil {
		p.reportFailure("%s: %v", d.ID, err)
		return nil
	}
	if missing = missing.Union(o.leaves.ListUncovered(forwarded)); len(missing) > 0 {
		p.checkPendingRevisions(d, missing)
	}
	p.checkAttachments(handle.WithHidden(), d, &o, added)
	if isHidden {
		return &observation{hiddenLeaves: o.leaves, history: o.history, routing: o.routing}
	}
	return &o
}

// checkMissingLeaves requires a reason for each revision that the disk had shown and no longer covers.
func (p *process) checkMissingLeaves(d *document, missing, leaves model.Frontier) error {
	for _, revision := range missing {
		if !p.canDrop(d, revision) && !p.fleet.mayHaveDistinctCreations(d) {
			return fmt.Errorf("lost edit: %v was durable here, but the leaves are now %v", revision, leaves)
		}
	}
	return nil
}

// checkRefusals requires that the edit behind each conflict was real and durable.
func (p *process) checkRefusals(d *document, refused, leaves model.Frontier) error {
	for _, leaf := range leaves {
		if slices.Contains(refused, leaf) && !leaf.MayHaveUnrelatedDots() && !p.mayHaveDropped(d) {
			return fmt.Errorf("spurious conflict: an edit of %v was refused, but it is still a leaf", leaf)
		}
	}
	return nil
}

// checkVisibility requires that a tablet receives no body from outside its channels. A depot may: its
// tablets push to it unfiltered. A release shows the record's branches to the readers of the current channels.
func (p *process) checkVisibility(d *document, added model.Frontier) error {
	channels := p.listSubscribedChannels()
	if p.role != node.RoleTablet || channels == nil || p.fleet.hasAdHocSessions {
		return nil
	}
	for _, leaf := range added {
		// A local edit may extend a leaf that arrived unobserved, so only foreign leaves count.
		isReleased := slices.ContainsFunc(d.releasedLeaves, model.Frontier{leaf}.Covers)
		isUnmoved := slices.ContainsFunc(d.Revisions, func(move *model.Revision) bool {
			return (d.isUnservedMove(move) || d.mayFollowLosingCreation(move)) && move.Parent.IsInChannels(channels) && model.Frontier{leaf}.Covers(move)
		})
		if !isReleased && !isUnmoved && !slices.Contains(d.authors[leaf], p.replica) && len(d.creations) == 0 && !model.Intersects(d.listSubstituteChannels(), channels) {
			if err := d.CheckVisibility(leaf, channels); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFingerprints requires that, unless a tablet has a small budget, a leaf that this disk has superseded
// never returns, even through a stock peer.
func (p *process) checkFingerprints(d *document, o *observation, leaves []model.Leaf) error {
	previous := p.history.latest[d]
	if p.role == node.RoleTablet && p.fleet.configuration.FingerprintBytes != 0 || p.mayHaveDropped(d) || previous != nil && o.sequence <= previous.sequence {
		return nil
	}
	for _, leaf := range o.leaves {
		// A tablet may have discarded leaf for a counter without its id, and so may a server to which it has brought the descendant.
		// That is no evidence against a dot that a guard has issued.
		// The author of a child knows the id, unless it wrote that child on a disk which it has lost since.
		isChildLost := p.hasLostDisk && !p.history.hasLocalChild[leaf]
		mayLackID := d.HasReissuedLeaf && !p.history.shownAncestors[leaf] &&
			(isChildLost || !slices.ContainsFunc(d.Revisions, func(child *model.Revision) bool {
				return child.Parent == leaf && slices.Contains(d.authors[child], p.replica)
			}))
		if p.history.superseded[leaf] && !mayLackID {
			return fmt.Errorf("false conflict: superseded leaf %v returned despite its fingerprint; leaves are %v", leaf, o.leaves)
		}
	}
	p.history.latest[d] = o
	for _, leaf := range leaves {
		for _, id := range leaf.Path[1:] {
			p.history.shownAncestors[d.GetRevision(id)] = true
		}
	}
	if previous != nil {
		for _, leaf := range previous.leaves {
			p.history.superseded[leaf] = true
		}
	}
	for _, leaf := range o.leaves {
		delete(p.history.superseded, leaf)
	}
	return nil
}

func (p *process) readDocuments(*rand.Rand) {
	for _, d := range p.fleet.documents {
		p.observeDocument(d)
	}
}
