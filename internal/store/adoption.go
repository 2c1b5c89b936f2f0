package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// The channel history of a migrated document lacks the channels of its earlier revisions, so the write rules would refuse
// their holders. A sender that shows the id of one has held it. Its channels are adopted, and its revision is judged again.
// Any other channel that the revision names is stored as unconfirmed, and grants nothing.
// A mere reader has those ids too, so a depot that lacks the document records what its client only reads.

// A holderProof is what adoptChannels has established about the sender of one refused document.
type holderProof struct {
	// channels count as members of the history, for this sender only.
	channels []string
	// unconfirmedChannels enter the history as such, whatever the sender's grants.
	unconfirmedChannels []string
}

// withHolderProofs returns a Handle that applies proofs, by document id. It may add channels without their write grant, as unconfirmed ones.
func (h *Handle) withHolderProofs(proofs map[string]*holderProof) *Handle {
	lenient := *h
	lenient.holderProofs = proofs
	return &lenient
}

// adoptChannels records that h has held id in channels, if one of paths proves that. relayed is nil unless h is a depot
// that forwards paths with that version vector. proof is nil if the refusal of paths stands.
func (h *Handle) adoptChannels(id string, channels []string, paths [][]revtree.RevisionID, relayed revtree.VersionVector, point *durabilityPoint) (proof *holderProof, err error) {
	if validateChannels(channels) != nil {
		return nil, nil
	}
	err = h.database.update([]string{id}, point, func(t *transaction) error {
		c := t.byID[id]
		if !c.previous.IsVisible() {
			return nil
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return err
		}
		granted := h.selectHolderChannels(channels)
		sharedGeneration := t.findUnseenGeneration(c, paths, h.mayHaveSentRevision(c, granted, relayed != nil))
		// A reader has the ids from this node, so they prove nothing.
		isReader := h.read.MeetsHistory(c.encodeConfirmedHistory())
		switch {
		case relayed != nil && relayed.HasReadOnlyChannel(c.encodeConfirmedHistory().GetHistory()):
			return c.pruned.readError
		case sharedGeneration == 0, isReader && (relayed == nil || c.state.VersionVector().ReadUnroutedDeletion().Number == 0):
		case len(granted) > 0:
			t.noteOwnEdit(c, revtree.Result{Changed: residency.AdoptChannels(c.state, granted, sharedGeneration)})
		case !h.access.WriteAll && slices.ContainsFunc(paths, func(path []revtree.RevisionID) bool { return !c.state.Contains(path[0]) }):
			t.noteOwnEdit(c, revtree.Result{Changed: h.recordHolder(c, sharedGeneration)})
		}
		held, err := h.listHeldChannels(c)
		if sharedGeneration > 0 || len(held) > 0 {
			proof = &holderProof{channels: held}
		}
		return cmp.Or(err, c.pruned.readError)
	})
	return proof, err
}

// findUnseenGeneration returns the generation of an unseen revision that one of paths has forked from, or 0.
// With acceptsSeenFork, a fork from any other revision counts as one from the first generation.
func (t *transaction) findUnseenGeneration(c *change, paths [][]revtree.RevisionID, acceptsSeenFork bool) (unseenGeneration uint64) {
	for _, path := range paths {
		if generation := t.findSharedGeneration(c, path); residency.SharesUnseenRevision(c.state, generation) {
			return generation
		} else if generation > 0 && acceptsSeenFork {
			unseenGeneration = 1
		}
	}
	return unseenGeneration
}

// mayHaveSentRevision reports whether c may have a revision from a holder with the grants of h, whose channels it has not adopted.
// That holder's next revision, which names channels, forks from a seen one.
func (h *Handle) mayHaveSentRevision(c *change, channels []string, isRelayed bool) bool {
	return slices.ContainsFunc(channels, c.state.HasHolderChannel) || isRelayed && slices.ContainsFunc(h.access.Read, c.state.IsFirstHolderChannel)
}

// recordReadOnlyChannels follows a replicated edit. The upstream may know c under a channel that h only reads, and must then adopt nothing for h.
func (h *Handle) recordReadOnlyChannels(c *change) {
	if h.database.engine.store.options.Profile != ProfileTablet && h.database.isDownstream() && c.isLocalCreation() && !h.access.WriteAll && !h.hasFetchedHistory {
		isWritable := func(channel string) bool { return h.write.Contains([]byte(channel)) }
		c.state.RecordReadOnlyChannels(slices.DeleteFunc(slices.Clone(h.access.Read), isWritable), h.access.ReadAll)
	}
}

// selectHolderChannels is selectOwnChannels, except that a depot that reads none of channels forwards for a roaming holder, whose grants it has checked.
func (h *Handle) selectHolderChannels(channels []string) []string {
	own := h.selectOwnChannels(channels)
	if len(own) == 0 && h.isDepot() && h.access.WriteAll {
		return channels
	}
	return own
}

// recordHolder serves a deletion or a handover, which names no channel of its sender. A sender with one grant has held the document under it.
// Otherwise the channel is a guess, which other crews may share, so it counts for the name of h alone.
// sharedGeneration is 0 for a creator. The result reports whether c has changed.
func (h *Handle) recordHolder(c *change, sharedGeneration uint64) bool {
	own := h.selectOwnChannels(sortChannels(h.access.Write))
	if len(own) == 1 {
		return residency.AdoptChannels(c.state, own, sharedGeneration)
	}
	return len(own) > 0 && residency.AdoptHolder(c.state, h.access.Name, own, sharedGeneration)
}

// listHeldChannels returns the present or former grants of h that recordHolder has recorded in c.
func (h *Handle) listHeldChannels(c *change) (held []string, err error) {
	if c.state.GetUnseenGeneration() == 0 {
		return nil, nil
	}
	held = slices.Clone(h.access.Write)
	if h.listFormerAccess != nil {
		former, err := h.listFormerAccess()
		if err != nil {
			return nil, err
		}
		for _, access := range former {
			held = append(held, access.Write...)
		}
	}
	return slices.DeleteFunc(held, func(channel string) bool { return !c.state.HasHolder(h.access.Name, channel) }), nil
}

// selectOwnChannels returns the valid ones of channels that h reads and writes.
func (h *Handle) selectOwnChannels(channels []string) []string {
	return slices.DeleteFunc(slices.Clone(channels), func(channel string) bool {
		return !h.read.Contains([]byte(channel)) || !h.write.Contains([]byte(channel)) || validateChannels([]string{channel}) != nil
	})
}

// mayOmitFormerChannels reports whether the ancestors that the replicated leaf has skipped count as unseen. Those of an untrusted
// sender do only if the document is new to a hub, and the sender may have handed it over from another of its channels.
func (h *Handle) mayOmitFormerChannels(c *change, leaf *revtree.Leaf) bool {
	if h.trustsLeaves() {
		return h.database.engine.store.options.Profile != ProfileTablet
	}
	return !c.previous.Exists() && leaf.ID.Generation() > 1 && h.database.isHub() &&
		(h.access.WriteAll || len(h.selectOwnChannels(revtree.SubtractChannels(sortChannels(h.access.Write), leaf.Channels))) > 0)
}

// recordCreator requires mayOmitFormerChannels. It makes a creator that has handed the document over before its first push a former holder.
func (h *Handle) recordCreator(c *change, leaf *revtree.Leaf) {
	if !h.access.WriteAll && len(h.selectOwnChannels(leaf.Channels)) == 0 {
		h.recordHolder(c, 0)
	}
}

// adoptRefusedEdits returns the indexes of the refused edits that adoptChannels accepts, in the order of orderEdits, and their proofs.
func (h *Handle) adoptRefusedEdits(edits []Edit, results []WriteResult, point *durabilityPoint) (indexes []int, proofs map[string]*holderProof, err error) {
	if !slices.ContainsFunc(results, func(result WriteResult) bool { return result.Err != nil }) {
		return nil, nil, nil
	}
	proofs = map[string]*holderProof{}
	for _, index := range orderEdits(edits) {
		edit := &edits[index]
		if len(edit.Path) == 0 || !errors.Is(results[index].Err, ErrForbidden) {
			continue
		}
		proof, err := h.adoptChannels(edit.ID, edit.Channels, [][]revtree.RevisionID{edit.Path}, nil, point)
		if err != nil {
			return nil, nil, err
		}
		if proof != nil {
			indexes, proofs[edit.ID] = append(indexes, index), proof
		}
	}
	return indexes, proofs, nil
}

// adoptRefusedTransfers merges again the refused transfers that adoptChannels accepts.
func (h *Handle) adoptRefusedTransfers(batch MergeBatch, results []MergeResult) error {
	var indexes []int
	proofs := map[string]*holderProof{}
	for index, incoming := range batch.Documents {
		if !errors.Is(results[index].Err, ErrForbidden) || incoming.Removal != nil || h.awaitsVerification(incoming.ID) {
			continue
		}
		transfer, err := revtree.DecodeTransfer(incoming.Transfer)
		if err != nil {
			continue // The refusal stands.
		}
		channels := revtree.SubtractChannels(transfer.ChannelHistory(), transfer.ListUnconfirmedChannels())
		var relayed revtree.VersionVector
		if batch.FromDepot && h.access.WriteAll || h.isDepot() {
			relayed = append(revtree.VersionVector{}, transfer.VersionVector()...)
		}
		proof, err := h.adoptChannels(incoming.ID, channels, transfer.ListPaths(), relayed, new(durabilityPoint))
		if err != nil {
			return err
		}
		if proof != nil {
			proof.unconfirmedChannels = slices.Concat(proof.unconfirmedChannels, transfer.ListUnconfirmedChannels())
			indexes, proofs[incoming.ID] = append(indexes, index), proof
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	_, err := h.withHolderProofs(proofs).mergeAgain(batch, indexes, results)
	return err
}

// encodeConfirmedHistory returns the history of the loaded document c without its unconfirmed channels, unless it has no others.
func (c *change) encodeConfirmedHistory() layout.ChannelList {
	history := c.getHistory()
	if confirmed := revtree.SubtractChannels(history, c.state.ListUnconfirmedChannels()); len(confirmed) > 0 {
		history = confirmed
	}
	return layout.EncodeChannelList(history, nil)
}

// checkConfirmedHistory refuses a write to the loaded document c that only an unconfirmed channel permits.
func (h *Handle) checkConfirmedHistory(c *change) error {
	if h.access.WriteAll || len(c.state.ListUnconfirmedChannels()) == 0 {
		return nil
	}
	return h.checkWriteRules(channelHistory{c.id, true, c.encodeConfirmedHistory()}, nil)
}

// checkConfirmations refuses a transfer that confirms a channel of c without its write grant, or an attestation of
// a later assignment by a signer with that grant. Each confirmation comes with an assignment.
func (h *Handle) checkConfirmations(c *change, transfer *revtree.Transfer) error {
	for _, channel := range transfer.ListConfirmedChannels(c.state.ListUnconfirmedChannels()) {
		isAttested := h.findAttestations != nil && slices.ContainsFunc(h.findAttestations(c.id), func(a Attestation) bool {
			return a.AssignmentNumber > c.state.Assignment().Number && slices.Contains(a.History, channel) && h.database.WithAccess(a.Signer).write.Contains([]byte(channel))
		})
		if !isAttested && !h.write.Contains([]byte(channel)) {
			return fmt.Errorf("%w: no write grant for channel %q", ErrForbidden, channel)
		}
	}
	return nil
}

// buildGrantCheck returns whether h may add a channel to c as a confirmed one.
func (h *Handle) buildGrantCheck(c *change) func(channel string) bool {
	proof := h.holderProofs[c.id]
	if proof == nil {
		return func(string) bool { return true }
	}
	known := layout.NewChannelSet(h.findAttestedHistory(c).channels.GetHistory(), false)
	return func(channel string) bool {
		return !slices.Contains(proof.unconfirmedChannels, channel) && (h.write.Contains([]byte(channel)) || known.Contains([]byte(channel)))
	}
}

// A channelWithholder is a residency.Write or a residency.Merge.
type channelWithholder interface {
	WithholdUnconfirmedChannels(state *revtree.State, isHub bool, isGranted, mayConfirm func(channel string) bool)
}

// withholdUnconfirmedChannels follows the routing of c. batch is nil for a write.
func (h *Handle) withholdUnconfirmedChannels(c *change, routing channelWithholder, batch *MergeBatch) {
	if h.database.engine.store.options.Profile != ProfileTablet {
		isRelayed := batch != nil && (batch.FromUpstream || batch.FromDepot || h.isDepot()) // The grants of h are then not the author's.
		mayConfirm := func(channel string) bool { return !isRelayed && h.write.Contains([]byte(channel)) }
		routing.WithholdUnconfirmedChannels(c.state, !h.database.isDownstream(), h.buildGrantCheck(c), mayConfirm)
	}
}
