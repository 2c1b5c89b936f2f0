package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A transfer that the write rules refuse may still be legitimate. This file reconsiders it, so
// that an accepted transfer pays nothing.

// WithFormerAccess returns a Handle whose Merge, StageBodies and replicated edits also accept what one of the results of list
// permits by itself. Those grants allow no read and no new edit. list may run under a document's lock, so it must not write or read a document of this database.
func (h *Handle) WithFormerAccess(list func() ([]Access, error)) *Handle {
	extended := *h
	extended.listFormerAccess = list
	return &extended
}

// retryWithFormerGrants replaces the refusals among results that do not stand.
func (h *Handle) retryWithFormerGrants(batch MergeBatch, results []MergeResult) (err error) {
	var refused, covered []int
	for index, incoming := range batch.Documents {
		if !errors.Is(results[index].Err, ErrForbidden) || incoming.Removal != nil || h.awaitsVerification(incoming.ID) {
			continue
		}
		isCovered, needsMerge := h.checkCoverage(&incoming)
		if isCovered {
			covered = append(covered, index)
		}
		if !isCovered || needsMerge {
			refused = append(refused, index)
		}
	}
	var former []Access
	if len(refused) > 0 && h.listFormerAccess != nil {
		if former, err = h.listFormerAccess(); err != nil {
			return err
		}
	}
	// The current grants come last, so that a refusal names what they lack.
	for index := 0; index <= len(former) && len(refused) > 0 && err == nil; index++ {
		lenient := *h
		lenient.omitsChannels = true
		if index < len(former) {
			lenient.replaceWriteRules(former[index])
		}
		refused, err = lenient.mergeAgain(batch, refused, results)
	}
	for _, index := range covered {
		if errors.Is(results[index].Err, ErrForbidden) {
			results[index] = MergeResult{}
		}
	}
	return err
}

// tryFormerAccess runs operation with h and, while it returns ErrForbidden, with each former Access.
func (h *Handle) tryFormerAccess(operation func(*Handle) error) error {
	refusal := operation(h)
	if !errors.Is(refusal, ErrForbidden) || h.listFormerAccess == nil {
		return refusal
	}
	former, err := h.listFormerAccess()
	for _, access := range former {
		lenient := *h
		lenient.replaceWriteRules(access)
		if err := operation(&lenient); !errors.Is(err, ErrForbidden) {
			return err
		}
	}
	return cmp.Or(err, refusal)
}

// replaceWriteRules makes the write rules use access. h stays untrusted, and keeps its name.
func (h *Handle) replaceWriteRules(access Access) {
	h.current = new(*h)
	h.read, h.write = layout.NewChannelSet(access.Read, access.ReadAll), layout.NewChannelSet(access.Write, access.WriteAll)
	h.access = Access{Name: h.access.Name, Write: access.Write, WriteAll: access.WriteAll, Tier: h.access.Tier}
}

// mergeAgain merges the documents at indexes, and returns those that are still refused. The batch
// has no Origin, because the stored state may differ from the sender's and must be offered to it.
func (h *Handle) mergeAgain(original MergeBatch, indexes []int, results []MergeResult) (refused []int, err error) {
	batch := original
	batch.Origin, batch.FromUpstream, batch.Documents = 0, false, nil
	for _, index := range indexes {
		batch.Documents = append(batch.Documents, original.Documents[index])
	}
	repeated, err := h.mergeBatch(batch)
	for offset, result := range repeated {
		results[indexes[offset]] = result
		if errors.Is(result.Err, ErrForbidden) {
			refused = append(refused, indexes[offset])
		}
	}
	return refused, err
}

// awaitsVerification reports whether id will be sent again with attestations that may keep its history whole.
func (h *Handle) awaitsVerification(id string) bool {
	return h.findAttestations != nil && slices.ContainsFunc(h.findAttestations(id), func(a Attestation) bool { return a.IsUnverified })
}

// checkCoverage reports whether this node has every edit of incoming. isCovered is false if the sender
// expects a live document in a channel whose feed here would never list it. A covered transfer can
// still need a merge: the sender may know that a leaf is a pruned ancestor of another, or have omitted channels.
func (h *Handle) checkCoverage(incoming *Incoming) (isCovered, needsMerge bool) {
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	if err != nil {
		return false, false
	}
	err = h.database.readLocked(incoming.ID, func(r *reader, pointer *layout.Header) (err error) {
		state, versionVector := new(revtree.State), revtree.VersionVector(nil)
		if pointer.IsEvicted() {
			versionVector, err = r.loadEvictedVersion(incoming.ID, pointer)
		} else if pointer.Exists() {
			if state, err = r.loadState(incoming.ID, pointer); err == nil {
				versionVector = state.VersionVector()
			}
		}
		if err == nil {
			err = state.CompleteTransfer(transfer)
		}
		known := layout.NewChannelSet(pointer.Channels.GetHistory(), false)
		if err != nil || transfer.HasLiveLeaf() && slices.ContainsFunc(transfer.CurrentChannels(), func(channel string) bool {
			return h.read.Contains([]byte(channel)) && !known.Contains([]byte(channel))
		}) {
			return err
		}
		required := transfer.VersionVector()
		isReadOnly := !h.access.WriteAll && len(h.write) == 0
		if isReadOnly {
			required = transfer.ListWriterEntries() // The sender has only derived the others; see listRequiredEntries.
		}
		// After an import without a version vector, a reader has entries that no node can bring here.
		isCovered = len(required) > 0 && versionVector.Proves(incoming.ID, required) || isReadOnly && pointer.IsHeld() && transfer.HasLeavesOf(state)
		needsMerge = isCovered && pointer.IsHeld() && (transfer.SupersedesLeaf(state) || transfer.DiffersOnlyInHistory(state))
		return nil
	})
	return err == nil && isCovered, needsMerge
}

// omitUngrantedChannels removes the channels that only superseded revisions had, and that h may not
// add. They neither block the later revisions nor enter the history, where they would grant access.
func (h *Handle) omitUngrantedChannels(c *change, transfer *revtree.Transfer) {
	known := layout.NewChannelSet(h.findAttestedHistory(c).channels.GetHistory(), false)
	isGranted := func(channel string) bool { return known.Contains([]byte(channel)) || h.write.Contains([]byte(channel)) }
	// A document that was created in an omitted channel and deleted needs another for its tombstone.
	needsChannel := !c.previous.Exists() && !transfer.HasLiveLeaf() && !slices.ContainsFunc(transfer.ChannelHistory(), isGranted)
	if needsChannel && (transfer.HasContent() || slices.ContainsFunc(transfer.ChannelHistory(), h.mayForwardChannel)) {
		return // Another crew's tombstone must not reach the sender's channels.
	}
	if h.current != nil && !transfer.HasLiveLeaf() && slices.ContainsFunc(transfer.ChannelHistory(), func(channel string) bool {
		return !isGranted(channel) && h.current.read.Contains([]byte(channel))
	}) {
		return // The sender would keep the tombstone in a channel whose feed never lists it.
	}
	if h.access.Tier != TierDevice && !c.previous.Exists() && !transfer.HasLiveLeaf() && !isRoutedWithin(transfer, isGranted) {
		return // The holders in an omitted channel would never receive the tombstone.
	}
	transfer.OmitSupersededChannels(func(channel string) bool { return !isGranted(channel) })
	if !needsChannel || len(transfer.ChannelHistory()) > 0 {
		return
	}
	index := slices.IndexFunc(h.access.Write, func(channel string) bool { return h.read.Contains([]byte(channel)) })
	if index < 0 {
		index = slices.IndexFunc(h.access.Write, h.isVerifiableChannel)
	}
	if index >= 0 {
		transfer.AddSubstituteChannel(h.access.Write[index])
	}
}

// isRoutedWithin reports whether isAllowed accepts every channel that routes the deleted document in transfer.
func isRoutedWithin(transfer *revtree.Transfer, isAllowed func(channel string) bool) bool {
	channels := transfer.ChannelHistory()
	if assignment := transfer.Assignment(); assignment.Number > 0 {
		channels = assignment.Channels
	}
	return !slices.ContainsFunc(channels, func(channel string) bool { return !isAllowed(channel) })
}

// mayForwardChannel reports whether the sender may have received, and not written, a document in channel that
// this node lacks: from its own clients, under its read grant, or under a lost one for a channel not held here.
func (h *Handle) mayForwardChannel(channel string) bool {
	return h.access.Tier != TierDevice || h.read.Contains([]byte(channel)) || !h.database.subscription.Load().Contains([]byte(channel))
}
