package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/residency"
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
	if err == nil && !h.isTrusted() {
		if err = h.adoptRefusedTransfers(batch, results); err == nil {
			err = h.retryWithFormerGrants(batch, results)
		}
	}
	if err != nil {
		return nil, err
	}
	h.ignoreIndexDefinitions(batch, results)
	h.requestLostAttachments(batch, results)
	h.database.reviewPendingRevisions(len(results), func(index int) string { return batch.Documents[index].ID })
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
			if result.Err = document.ValidateID(c.id); result.Err == nil {
				result.Err = h.checkWrite(c)
			}
			if result.Err != nil {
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
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	if err != nil {
		return err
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
	if h, err = h.limitAttestations(c, transfer); err != nil {
		return err
	}
	differsOnlyInHistory := !batch.FromUpstream && transfer.DiffersOnlyInHistory(c.state)
	if differsOnlyInHistory && h.access.Tier == TierDepot && t.database.isDownstream() {
		// Two depots that are each other's clients would otherwise offer the document in turn without end.
		differsOnlyInHistory = len(transfer.ChannelHistory()) > len(c.state.ChannelHistory())
	}
	if h.omitsChannels {
		h.omitUngrantedChannels(c, transfer)
	}
	routing, err := h.beginMerge(t, c, transfer, batch)
	if err != nil {
		return err
	}
	marker := t.database.refetches.find(c.id)
	removedVersionVector, isRefetchPending := c.findRemovedVersionVector(&marker), marker.isPending
	admitter := h.newLeafAdmitter(t, c, mergeLimitFactors[h.access.Tier])
	admitter.leavesAttachments = batch.LeavesAttachments && batch.FromUpstream && !t.database.isHub()
	admitter.unobtainable = batch.Unobtainable
	options := admitter.buildOptions(func(added []*revtree.Leaf) error {
		// The marker may stand for a damaged blob, which this sender holds.
		includesHeldBlobs := isRefetchPending && batch.FromUpstream && transfer.Digest() == c.state.Digest()
		return admitter.admitReceivedLeaves(added, batch.FromUpstream, includesHeldBlobs)
	})
	options.LoadContent, options.RepeatsSketch = admitter.loadContent, !batch.FromUpstream
	options.FingerprintDemand = t.selectFingerprintDemand(c, transfer, batch)
	// A node that only forwards the document leaves this to its upstream: it would drop its dot with
	// the state, and add another at the sender's next push.
	if !h.trustsLeaves() && len(removedVersionVector) == 0 && t.isInSubscription(c, transfer) {
		options.VerifyID = verifyRevisionID
	}
	merged, err := c.state.MergeTransfer(transfer, options)
	admitter.chargeGrowth()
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
	if merged.Changed {
		routing.Finish(c.state)
		h.withholdUnconfirmedChannels(c, &routing, batch)
	}
	if batch.FromUpstream && t.database.isDownstream() && c.state.AdoptChannelHistory(transfer) {
		merged.Changed = true
	}
	if !merged.Changed && differsOnlyInHistory {
		c.isModified = true // The client has another node's history, and must be offered this one again.
	}
	if marker.isDisputed && batch.FromUpstream {
		c.isModified, c.refetch.action = true, refetchEndDispute
	}
	// An upstream that sends a state contradicts the removal that hid c.
	merged.Changed = merged.Changed || isSalvaged || c.isHidden && batch.FromUpstream
	admitter.writeMissingMarkers(!batch.FromUpstream && !batch.IsAbsenceUnconfirmed || t.database.isHub())
	t.noteResult(c, merged)
	t.noteFingerprints(c, transfer, batch, merged)
	if merged.Changed {
		c.mergedBy, c.isFromUpstream = h, c.isFromUpstream || batch.FromUpstream || batch.FromHub && h.access.Tier == TierHub
	}
	if merged.Changed && !batch.FromUpstream {
		// A client's stale copy does not make a removed document visible again.
		c.hasOwnEdit, c.isFromClient, c.isHidden = true, true, residency.StaysRemoved(c.state, removedVersionVector)
	}
	result.Changed, result.HasSupersededLeaf = merged.Changed, merged.HasSupersededLeaf
	if merged.Changed && !batch.FromUpstream && (c.state.LeafCount() > 1 || len(c.state.ChannelHistory()) > len(c.state.Winner().Channels)) {
		result.ConflictChannels = append([]string{}, c.state.CurrentChannels()...)
	}
	if merged.Changed && !batch.FromUpstream && c.state.LeafCount() > 1 {
		for channel, isCurrent := range c.previous.Channels.All() {
			if isCurrent {
				result.PreviousChannels = append(result.PreviousChannels, string(channel))
			}
		}
	}
	if (merged.Changed || c.refetch.action == refetchEndDispute) && c.state.Digest() == transfer.Digest() {
		c.origin = batch.Origin
	} else if merged.Changed && options.VerifyID != nil && transfer.HasLeavesOf(c.state) {
		c.origin = DeriveAmendedOrigin(batch.Origin) // This node has added its dot to a leaf whose id it cannot verify.
	}
	isRestored := c.loadError != nil && c.state.Digest() == c.previous.Digest
	if c.state.LeafCount() > 0 && (batch.FromUpstream || isRestored) && coversAll(c.state, marker.announced, c.refetch.announced) {
		c.refetch.action, c.refetch.lacksBlob = refetchClear, marker.exists() && t.keepsLostBlob(c, admitter.omittedBlobs)
	}
	return nil
}

// isInSubscription reports whether the history of c or of transfer has a channel that this node holds.
func (t *transaction) isInSubscription(c *change, transfer *revtree.Transfer) bool {
	subscription := *t.database.subscription.Load()
	return subscription.MeetsHistory(c.previous.Channels) ||
		slices.ContainsFunc(transfer.ChannelHistory(), func(channel string) bool { return subscription.Contains([]byte(channel)) })
}

// coversAll avoids State.VersionVector, which is O(writers), for the usual empty version vectors.
func coversAll(state *revtree.State, first, second revtree.VersionVector) bool {
	return len(first)+len(second) == 0 || state.VersionVector().Dominates(first.Union(second))
}
