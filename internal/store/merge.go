package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// errIncomplete aborts a merge whose MergeResult lists missing bodies or blobs.
var errIncomplete = errors.New("bodies or blobs are missing")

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
		err = h.readmit(batch, results)
	}
	if err != nil {
		return nil, err
	}
	h.requestLostAttachments(batch, results)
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
			if err := t.load(c); err != nil {
				return err
			}
			switch {
			case incoming.Removal == nil:
				result.Err = h.mergeTransfer(t, c, incoming, &batch, result)
			case batch.FromUpstream:
				result.Err = t.applyRemoval(c, incoming.Removal, batch.Origin, result)
				c.recheck.answeredEpoch = batch.Origin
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
	if h.omitsChannels {
		h.omitUngrantedChannels(c, transfer)
	}
	routing, err := h.beginMerge(c, transfer, batch)
	if err != nil {
		return err
	}
	var stagedKeys [][]byte
	marker := t.database.rechecks.find(c.id)
	removedSummary, isRecheckPending := c.findRemovedSummary(&marker), marker.isPending
	admitLeaf := func(leaf *revtree.Leaf) error {
		stagedKey, err := h.admitLeaf(t, c, leaf, result)
		if stagedKey != nil {
			stagedKeys = append(stagedKeys, stagedKey)
		}
		return err
	}
	options := t.buildOptions(c, func(added []*revtree.Leaf, newChannels []string) error {
		if err := validateChannels(newChannels); err != nil {
			return err
		}
		if err := h.checkAddedChannels(c, newChannels); err != nil {
			return err
		}
		for _, leaf := range added {
			if leaf.IsTerminal() {
				leaf.Body = []byte("{}")
				continue
			}
			if err := admitLeaf(leaf); err != nil {
				return err
			}
		}
		if isRecheckPending && batch.FromUpstream && transfer.Digest() == c.state.Digest() {
			// The marker may stand for a damaged blob, which this sender holds.
			for _, leaf := range c.state.Leaves() {
				result.MissingBlobs = t.pinBlobs(result.MissingBlobs, leaf.Attachments)
			}
		}
		if batch.FromUpstream && len(result.MissingBlobs) == 0 { // otherwise PrepareDownloads names the file
			if err := t.checkMergeSpace(c, added); err != nil {
				return err
			}
		}
		if len(result.MissingBodies) > 0 || len(result.MissingBlobs) > 0 {
			return errIncomplete
		}
		return nil
	})
	options.LoadContent = func(leaf *revtree.Leaf, isReceived bool) ([16]byte, error) {
		if !isReceived {
			return t.loadHeldContent(c, leaf)
		}
		// The body stays nil if it must be fetched.
		if err := admitLeaf(leaf); err != nil || leaf.Body == nil {
			return [16]byte{}, err
		}
		return document.ComputeContentHash(leaf), nil
	}
	// A node that only forwards the document leaves this to its upstream: it would drop its dot with
	// the state, and add another at the sender's next push.
	if !h.trustsLeaves() && len(removedSummary) == 0 && t.isInSubscription(c, transfer) {
		options.VerifyID = verifyRevisionID
	}
	quota := h.newGrowthQuota(c, mergeLimitFactors[h.access.Tier])
	options.MaxSize = quota.maxSize
	merged, err := c.state.MergeTransfer(transfer, options)
	quota.chargeGrowth(c.state.Size())
	if errors.Is(err, errIncomplete) || errors.Is(err, revtree.ErrPathsOmitted) {
		slices.SortFunc(result.MissingBlobs, func(a, b revtree.Attachment) int { return bytes.Compare(a.SHA256[:], b.SHA256[:]) })
		result.MissingBlobs = slices.CompactFunc(result.MissingBlobs, func(a, b revtree.Attachment) bool { return a.SHA256 == b.SHA256 })
		result.IsIncomplete, result.Summary = true, transfer.Summary()
		return nil
	}
	if err != nil {
		*result = MergeResult{}
		return err
	}
	for _, key := range stagedKeys {
		t.batch.Delete(key)
	}
	if merged.Changed {
		routing.Finish(c.state, c.isPulledOnly())
	}
	if batch.FromUpstream && t.database.isDownstream() && c.state.AdoptChannelHistory(transfer) {
		// Another upstream may have kept the omitted channels.
		merged.Changed, c.recheck.isRevived = true, true
	}
	// An upstream that sends a state contradicts the removal that hid c.
	merged.Changed = merged.Changed || c.isHidden && batch.FromUpstream
	if t.noteResult(c, merged); merged.Changed {
		c.mergedBy = h
	}
	if merged.Changed && !batch.FromUpstream {
		// A client's stale copy does not make a removed document visible again.
		c.hasOwnEdit, c.isFromClient, c.isHidden = true, true, len(removedSummary) > 0 && removedSummary.Proves(c.id, c.state.Summary())
	}
	if result.Changed = merged.Changed; merged.Changed && c.state.Digest() == transfer.Digest() {
		c.origin = batch.Origin
	}
	isRestored := c.loadError != nil && c.state.Digest() == c.previous.Digest
	if c.state.LeafCount() > 0 && (batch.FromUpstream || isRestored) && coversAll(c.state, marker.announced, c.recheck.announced) {
		c.recheck.action = recheckClear
	}
	if batch.FromUpstream {
		c.recheck.answeredEpoch = batch.Origin
	}
	return nil
}

// isInSubscription reports whether the history of c or of transfer has a channel that this node holds.
func (t *transaction) isInSubscription(c *change, transfer *revtree.Transfer) bool {
	subscription := *t.database.subscription.Load()
	return subscription.MeetsHistory(c.previous.Channels) ||
		slices.ContainsFunc(transfer.ChannelHistory(), func(channel string) bool { return subscription.Contains([]byte(channel)) })
}

// coversAll avoids State.Summary, which is O(writers), for the usual empty summaries.
func coversAll(state *revtree.State, first, second revtree.Summary) bool {
	return len(first)+len(second) == 0 || state.Summary().Dominates(first.Union(second))
}

// admitLeaf completes and checks a leaf that a transfer adds, and lists what it lacks in result.
// If the body came from staging, it returns the key of that body.
func (h *Handle) admitLeaf(t *transaction, c *change, leaf *revtree.Leaf, result *MergeResult) (stagedKey []byte, err error) {
	if leaf.Body == nil {
		stagedKey = h.buildStagedKey(c.id, leaf.ID)
		value, err := t.reader.readValue(stagedKey)
		if err != nil {
			return nil, err
		}
		// A damaged body counts as missing, so that it is fetched again.
		if _, body, err := decodeStaged(value); err == nil && len(body) > 0 {
			leaf.Body = bytes.Clone(body)
		} else {
			result.MissingBodies = append(result.MissingBodies, leaf.ID)
		}
	}
	if !h.trustsLeaves() {
		if err := validateLeaf(leaf); err != nil {
			if stagedKey != nil {
				t.batch.Delete(stagedKey)
			}
			return nil, fmt.Errorf("revision %s: %w", leaf.ID, err)
		}
		limitRevisionPositions(leaf.Attachments, leaf.ID.Generation())
	}
	result.MissingBlobs, err = h.pinMergedBlobs(t, c, result.MissingBlobs, leaf.Attachments)
	return stagedKey, err
}

// trustsLeaves is false for a device even if it has every grant, because it may be defective.
func (h *Handle) trustsLeaves() bool { return h.isTrusted() && h.access.Tier != TierDevice }

// validateLeaf checks a leaf from an untrusted peer. The body is checked only if it is present.
func validateLeaf(leaf *revtree.Leaf) error {
	if len(leaf.Attachments) > document.MaxAttachmentCount {
		return fmt.Errorf("%w: %d attachments, the limit is %d", ErrLimitExceeded, len(leaf.Attachments), document.MaxAttachmentCount)
	}
	for _, attachment := range leaf.Attachments {
		if err := document.ValidateAttachment(attachment.Name, attachment.ContentType, attachment.Length); err != nil {
			return err
		}
	}
	if leaf.Body == nil {
		return nil
	}
	channels, err := document.ValidateBody(leaf.Body)
	if err == nil && !slices.Equal(channels, leaf.Channels) {
		err = fmt.Errorf("%w: the declared channels differ from those in the body", ErrInvalidArgument)
	}
	return err
}
