package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// This file derives the inputs of package residency from a Handle and a stored document.

// WithEarlierReleaseSender returns a Handle whose merges set residency.Link.IsEarlierRelease.
func (h *Handle) WithEarlierReleaseSender() *Handle {
	extended := *h
	extended.hasEarlierReleaseSender = true
	return &extended
}

// isReader reports whether h could read c before the transaction, or c had no state.
func (h *Handle) isReader(c *change) bool {
	return !c.previous.IsHeld() || h.read.MeetsCurrentChannels(c.previous.Channels)
}

func (h *Handle) beginWrite(c *change, edit *Edit) residency.Write {
	// A stock device has made a replicated edit, possibly offline.
	isServer := h.database.engine.store.options.Profile != ProfileTablet && (edit.Path == nil || h.access.Tier != TierDevice)
	author := residency.Author{IsReader: h.isReader(c), IsServer: isServer, IsHub: h.database.isHub()}
	if len(edit.Path) > 0 {
		return residency.BeginWrite(c.state, author, edit.Path[1:])
	}
	var ancestors []revtree.RevisionID
	if parent, _ := c.resolveParent(edit.Parent); parent != nil { // applyEdit reports the error.
		ancestors = []revtree.RevisionID{parent.ID}
	}
	return residency.BeginWrite(c.state, author, ancestors)
}

// applyRoutedEdit is applyEdit with its effect on the current channel set. A write to a hidden document has
// none, because its author has not seen the state. startSequence precedes the caller's whole batch.
func (h *Handle) applyRoutedEdit(t *transaction, c *change, edit *Edit, startSequence uint64) (revtree.RevisionID, error) {
	if err := h.checkImportedRouting(c, edit); err != nil {
		return revtree.RevisionID{}, err
	}
	if err := cmp.Or(t.checkForwardedEdit(c, edit), h.checkForwardedRevision(c, edit)); err != nil {
		return revtree.RevisionID{}, err
	}
	write, wasHidden, previousDigest := h.beginWrite(c, edit), c.isHidden, c.state.Digest()
	// The clients of a server must not read the hidden leaves, nor regain a dropped document from a stock device's stale copy.
	staysRemoved := h.database.engine.store.options.Profile != ProfileTablet &&
		(wasHidden || edit.Path != nil && c.state.LeafCount() == 0 && len(c.evictedVersion) > 0)
	sharedGeneration := c.state.FindSharedGeneration(edit.Path)
	isNewDeletion := edit.IsDeletedAtSource && !c.state.Contains(edit.Path[0])
	revision, err := h.applyEdit(t, c, edit)
	c.isHidden = c.isHidden || staysRemoved && c.state.LeafCount() > 0
	if err != nil || c.state.Digest() == previousDigest {
		return revision, err
	}
	offer := h.database.offeredLeaves.findOffer(offerKey{h.access.Name, c.id}, edit)
	if edit.Path != nil {
		write.SetPrunedLookup(offer.selectPrunedLookup(edit, h.database.RevsLimit(), t.buildPrunedLookup(c)))
	}
	if edit.Path != nil && c.previous.IsHeld() && (!wasHidden || edit.Deleted) {
		write.DetectDeleteConflict(c.state, revision, c.previous.Flags&layout.FlagDeleted != 0, c.previous.Sequence > startSequence)
	}
	if isNewDeletion {
		write.DetectUnlinkedDeletion(c.state)
	}
	if wasHidden {
		write.FinishHidden(c.state, revision)
		return revision, nil
	}
	write.Finish(c.state, revision)
	if offer != nil {
		offer.push.FinishWrite(&write, c.state, revision, offer.revisions)
	}
	if edit.Path != nil {
		write.FinishRecordedResolution(c.state, revision)
		write.RecordReplicatedCancellation(c.state, revision)
		cmp.Or(h.current, h).recordReadOnlyChannels(c)
	}
	h.withholdUnconfirmedChannels(c, &write, nil)
	if leaf := c.state.Leaf(revision); leaf != nil && edit.Path != nil && h.mayOmitFormerChannels(c, leaf) {
		residency.RecordUnseenRevisions(c.state, leaf, sharedGeneration)
		h.recordCreator(c, leaf)
	}
	c.isFromClient = c.isFromClient || edit.Path != nil
	return revision, nil
}

// checkForwardedEdit refuses a new channel for a document that this node only forwards. Its upstream
// would refuse the whole state, and with it the edits of the document's holders.
func (t *transaction) checkForwardedEdit(c *change, edit *Edit) error {
	if edit.Path != nil || c.previous.Flags&layout.FlagForwarded == 0 {
		return nil
	}
	if added := revtree.SubtractChannels(edit.Channels, c.state.ChannelHistory()); len(added) > 0 {
		return fmt.Errorf("%w: this node only forwards document %q, so it cannot add the channel %q", ErrForbidden, c.id, added[0])
	}
	return nil
}

// checkForwardedRevision is checkForwardedEdit for a replicated revision, which is then pending until the upstream answers a
// HistoryQuery. It exempts the push of a visible document, which may be new to the upstream too.
func (h *Handle) checkForwardedRevision(c *change, edit *Edit) error {
	isChecked := h.appliesPendingRevision || edit.Path != nil && !h.trustsLeaves() && !c.previous.IsVisible()
	if !isChecked || h.hasFetchedHistory || len(c.previous.Channels) == 0 || h.database.subscription.Load().MeetsHistory(c.previous.Channels) {
		return nil
	}
	if added := revtree.SubtractChannels(edit.Channels, h.findAttestedHistory(c).channels.GetHistory()); len(added) > 0 {
		return fmt.Errorf("%w: this node only forwards document %q, so it cannot add the channel %q", ErrForbidden, c.id, added[0])
	}
	return nil
}

// computeForwardedFlag requires c.next.
func (c *change) computeForwardedFlag(subscription layout.ChannelSet) uint64 {
	isForwarded := c.previous.Flags&layout.FlagForwarded != 0 || c.isFromClient && !c.previous.IsHeld()
	if isForwarded && !c.next.IsEvicted() && !subscription.MeetsHistory(c.next.Channels) {
		return layout.FlagForwarded
	}
	return 0
}

// isLocalCreation is layout.FlagLocalCreation for the working copy.
func (c *change) isLocalCreation() bool {
	return !c.isFromUpstream && (!c.previous.IsHeld() || c.previous.Flags&layout.FlagLocalCreation != 0)
}

// computeLocalCreationFlag requires c.next.
func (c *change) computeLocalCreationFlag(subscription layout.ChannelSet) uint64 {
	if subscription != nil && !c.next.IsEvicted() && c.isLocalCreation() {
		return layout.FlagLocalCreation
	}
	return 0
}

// checkForwardedState refuses a client's document if this node holds another creation of its id, and would only forward one of the two.
// The hub may refuse either creation, and would then refuse every state that has merged it.
func (h *Handle) checkForwardedState(t *transaction, c *change, transfer *revtree.Transfer, batch *MergeBatch) error {
	if batch.FromUpstream || c.state.LeafCount() == 0 || h.database.isHub() && !transfer.HasLiveLeaf() {
		return nil
	}
	subscription := *h.database.subscription.Load()
	isHeld := func(channel string) bool { return subscription.Contains([]byte(channel)) }
	isRoaming := !h.read.MeetsHistory(c.previous.Channels) && subscription.MeetsHistory(c.previous.Channels) && !slices.ContainsFunc(transfer.ChannelHistory(), isHeld)
	joinsForwarded := !h.trustsLeaves() && c.previous.Flags&layout.FlagForwarded != 0 &&
		len(revtree.SubtractChannels(transfer.ChannelHistory(), c.state.ChannelHistory())) > 0
	sharesRevision := func(path []revtree.RevisionID) bool { return t.findSharedGeneration(c, path) > 0 }
	if (isRoaming || joinsForwarded) && !c.state.IsRelated(transfer) && !slices.ContainsFunc(transfer.ListPaths(), sharesRevision) {
		return cmp.Or(c.pruned.readError, fmt.Errorf("%w: this node holds another document %q", ErrForbidden, c.id))
	}
	return nil
}

// beginMerge returns an error that wraps ErrForbidden if transfer cannot be routed yet.
func (h *Handle) beginMerge(t *transaction, c *change, transfer *revtree.Transfer, batch *MergeBatch) (residency.Merge, error) {
	if err := cmp.Or(h.checkForwardedState(t, c, transfer, batch), h.checkConfirmations(c, transfer)); err != nil {
		return residency.Merge{}, err
	}
	sender := residency.SenderForeignDevice
	switch {
	case batch.FromUpstream && h.database.isDownstream():
		sender = residency.SenderUpstream
	case h.access.Tier == TierHub:
		sender = residency.SenderHub
	case h.isReader(c) || h.isReassignmentAttested(c, transfer, func(signer *Handle) bool { return signer.isReader(c) }):
		sender = residency.SenderReader
	case h.awaitsVerification(c.id) && residency.MayReroute(c.state, transfer):
		return residency.Merge{}, fmt.Errorf("%w: the attestations of document %q are not verified yet", ErrForbidden, c.id)
	case h.isDepot() || h.isReassignmentAttested(c, transfer, (*Handle).isDepot):
		sender = residency.SenderForeignDepot
	}
	merge, err := residency.BeginMerge(c.state, transfer, residency.Link{
		Sender: sender, IsOldDevice: batch.FromOldDevice, IsHub: !h.database.isDownstream(), IsSenderDepot: batch.FromDepot,
		IsSenderHub: batch.FromHub, IsSenderTablet: batch.FromTablet, IsEarlierRelease: h.hasEarlierReleaseSender, IsLocalCreation: c.isLocalCreation(),
		IsOldServer: batch.FromOldServer, WasPruned: t.buildPrunedLookup(c),
	})
	if err != nil {
		return residency.Merge{}, fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	return merge, nil
}

func (h *Handle) isDepot() bool { return h.access.Tier == TierDepot }

// isReassignmentAttested reports whether a signer that satisfies isAccepted has attested an assignment or a channel that c lacks.
func (h *Handle) isReassignmentAttested(c *change, transfer *revtree.Transfer, isAccepted func(signer *Handle) bool) bool {
	if h.findAttestations == nil {
		return false
	}
	stored, received, hasNewAssignment := c.state.Assignment().Number, transfer.Assignment().Number, residency.HasNewAssignment(c.state, transfer)
	return slices.ContainsFunc(h.findAttestations(c.id), func(a Attestation) bool {
		// A tablet without the register attests no number. Its depot has recorded its move as the next one.
		isNextMove := a.AssignmentNumber == 0 && stored > 0 && received == (stored|1)+1 && hasNewAssignment
		isNew := isNextMove || a.AssignmentNumber > stored || a.AssignmentNumber == received && hasNewAssignment || len(revtree.SubtractChannels(a.History, c.state.ChannelHistory())) > 0
		return isNew && isAccepted(h.database.WithAccess(a.Signer))
	})
}
