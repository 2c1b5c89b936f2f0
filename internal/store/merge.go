package store

import (
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
)

// Merge merges each document whole or not at all. The result is applied but not yet durable:
// follow it with Database.PutMetadata or Database.WaitUntilDurable.
//
// Without full access, transfers are untrusted, and their bodies and channels are validated.
//
// A full disk fails a batch from an upstream document by document, so that the session can go on to
// upload and to drop. It fails any other batch as a whole, so that the client tries another server.
func (h *Handle) Merge(batch MergeBatch) ([]MergeResult, error) {
	results, err := h.mergeBatch(batch)
	if err != nil {
		return nil, err
	}
	h.holdRefusedTransfers(&batch, results)
	h.ignoreIndexDefinitions(batch, results)
	h.requestLostAttachments(batch, results)
	h.database.recordUnmergedChannels(&batch, results)
	return results, nil
}

func (h *Handle) mergeBatch(batch MergeBatch) ([]MergeResult, error) {
	results := make([]MergeResult, len(batch.Documents))
	processedCount := 0
	err := h.database.updateInBatches(len(results), new(durabilityPoint),
		func(index int) (string, int) { return batch.Documents[index].ID, len(batch.Documents[index].Transfer) },
		func(t *transaction, index int) error {
			incoming, result := &batch.Documents[index], &results[index]
			processedCount, t.mayUseReserve = index+1, batch.FromUpstream
			c := t.byID[incoming.ID]
			if result.Err = h.checkMergedID(c.id, &batch); result.Err != nil {
				return nil
			}
			c.reuseSource(incoming)
			if err := t.load(c); err != nil {
				return err
			}
			switch {
			case incoming.Removal == nil:
				result.Err = h.mergeTransfer(t, c, incoming, &batch, result)
			case batch.FromUpstream:
				result.Err = t.applyRemoval(c, incoming.Removal, batch.Origin, result)
			default:
				result.Err = fmt.Errorf("%w: only an upstream may remove a document", ErrForbidden)
			}
			return nil
		})
	if errors.Is(err, ErrDiskFull) && batch.FromUpstream && h.database.engine.Failure.Err() == nil {
		failChanges(results, processedCount, errBelowReserve)
	} else if err != nil {
		return nil, err
	}
	return results, nil
}

func (h *Handle) mergeTransfer(t *transaction, c *change, incoming *Incoming, batch *MergeBatch, result *MergeResult) error {
	transfer, err := incoming.takeTransfer()
	if err != nil {
		return err
	}
	if h.isReplay() { // The tablet may since have uploaded its leaves by another route.
		transfer.ClearUnacknowledged()
	}
	// The entries that the transfer itself lists cover every leaf that is new here, and are all that staging needs.
	listedEntries := transfer.VersionVector()
	if err := c.state.CompleteTransfer(transfer); err != nil {
		c.state.RecordFailedSketch(!batch.FromUpstream)
		return err
	}
	isSalvaged, err := t.salvageLeaves(c, transfer.VersionVector())
	if err != nil {
		return err
	}
	admission, err := h.routeTransfer(t, c, transfer, batch)
	if errors.Is(err, errCovered) {
		return nil
	} else if err != nil {
		return err
	}
	restoreCreation := func() {}
	if admission.DisplacesStored {
		if incoming.displaces != c.previous.Digest {
			return errDisplacesStored
		}
		restoreCreation = t.replaceCreation(c)
	}
	marker := t.database.refetches.find(c.id)
	admitter := h.newLeafAdmitter(t, c, mergeLimitFactors[h.access.Tier])
	admitter.leavesAttachments = batch.LeavesAttachments && batch.FromUpstream && !t.database.isHub()
	admitter.unobtainable = batch.Unobtainable
	c.blobs.unuploaded = append(c.blobs.unuploaded, incoming.UnuploadedBlobs...)
	options := admitter.buildOptions(func(added []*revtree.Leaf) error {
		// The marker may stand for a damaged blob, which this sender holds.
		includesHeldBlobs := marker.isPending && batch.FromUpstream && transfer.Digest() == c.state.Digest()
		return admitter.admitReceivedLeaves(added, batch.FromUpstream, includesHeldBlobs)
	})
	options.LoadContent, options.RepeatsSketch = admitter.loadContent, !batch.FromUpstream
	options.FingerprintDemand = t.selectFingerprintDemand(c, transfer, batch)
	options.KeepsAbbreviations = t.database.isTablet()
	if !h.trustsLeaves() {
		options.VerifyID = verifyRevisionID
	}
	previousLeafSum := h.sumAuthorLeaves(c)
	merged, err := c.state.MergeTransfer(transfer, options)
	admitter.chargeGrowth()
	if err != nil {
		restoreCreation()
	}
	if errors.Is(err, errIncomplete) || errors.Is(err, revtree.ErrPathsOmitted) {
		result.MissingBodies, result.MissingBlobs = admitter.missingBodies, admitter.listMissingBlobs()
		result.IsIncomplete, result.VersionVector = true, listedEntries
		result.ClaimedChannel = h.selectReadChannel(transfer.ChannelHistory())
		return nil
	}
	if err != nil {
		return err
	}
	for _, key := range admitter.stagedKeys {
		t.batch.Delete(key)
	}
	if t.database.needsRoutingDot(admission.State, c.state.Routing(), transfer.Routing(), batch.FromHub, merged.Changed) ||
		!merged.Changed && !batch.FromHub && t.database.isIncompleteCopy(transfer, c.state) {
		c.state.AddRoutingDot(t.buildOptions(c, nil)) // The merge may have replaced the writer of options.
		merged.Changed = true
	}
	merged.Changed = h.setRouting(c, admission.State, previousLeafSum) || merged.Changed
	if marker.isDisputed && batch.FromUpstream {
		c.isModified, c.refetch.action = true, refetchEndDispute
	}
	// An upstream that sends a state contradicts the removal that hid c. A record is always hidden.
	merged.Changed = merged.Changed || isSalvaged || c.isHidden && batch.FromUpstream && !IsPendingRecordID(c.id)
	admitter.writeMissingMarkers(batch)
	t.noteResult(c, merged)
	t.noteFingerprints(c, transfer, batch, merged)
	if merged.Changed {
		c.mergedBy, c.hasOwnEdit, c.inheritedStamps = h, c.hasOwnEdit || !batch.FromUpstream, nil
		c.history.noteMerge(h, batch)
		result.HasLiveConflict = hasMergeCandidate(c.state)
	}
	result.Changed, result.HasSupersededLeaf = merged.Changed, merged.HasSupersededLeaf
	if merged.Changed && !batch.FromUpstream && (c.state.LeafCount() > 1 || len(c.state.ChannelHistory()) > len(c.state.Winner().Channels)) {
		result.ConflictChannels = append([]string{}, c.state.CurrentChannels()...)
	}
	if merged.Changed && !batch.FromUpstream && c.state.LeafCount() > 1 {
		result.PreviousChannels = c.previous.Channels.GetCurrentChannels()
	}
	if (merged.Changed || c.refetch.action == refetchEndDispute) && h.convertDigest(c.state.Digest(), c.state.RoutingDigest()) == transfer.Digest() {
		c.origin, c.inheritedStamps = batch.Origin, incoming.inheritedStamps
	} else if merged.Changed && !batch.FromUpstream && transfer.HasLeavesOf(c.state) {
		c.origin = DeriveAmendedOrigin(batch.Origin) // This node has issued an assignment, or added its dot to a leaf whose id it cannot verify.
	}
	isRestored := c.loadError != nil && c.state.Digest() == c.previous.Digest
	if c.state.LeafCount() > 0 && (batch.FromUpstream || isRestored) && coversAll(c.state, marker.announced, c.refetch.announced) {
		c.refetch.action, c.refetch.lacksBlob = refetchClear, marker.exists() && t.keepsLostBlob(c, admitter.omittedBlobs)
	}
	return nil
}

// coversAll avoids State.VersionVector, which is O(writers), for the usual empty version vectors.
func coversAll(state *revtree.State, first, second revtree.VersionVector) bool {
	return len(first)+len(second) == 0 || state.VersionVector().Dominates(first.Union(second))
}
