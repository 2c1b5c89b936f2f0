package store

import (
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

// withUnconfirmedChannels returns a Handle that may add channels without their write grant, as unconfirmed ones.
func (h *Handle) withUnconfirmedChannels() *Handle {
	lenient := *h
	lenient.addsUnconfirmedChannels = true
	return &lenient
}

// adoptChannels adds to the history of id those of channels that h reads and writes, if one of paths proves that h has held
// the document. It reports whether it does.
func (h *Handle) adoptChannels(id string, channels []string, paths [][]revtree.RevisionID, point *durabilityPoint) (isHolder bool, err error) {
	if validateChannels(channels) != nil {
		return false, nil
	}
	err = h.database.update([]string{id}, point, func(t *transaction) error {
		c := t.byID[id]
		if !c.previous.IsVisible() {
			return nil
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return err
		}
		var sharedGeneration uint64
		isHolder = slices.ContainsFunc(paths, func(path []revtree.RevisionID) bool {
			sharedGeneration = t.findSharedGeneration(c, path)
			return residency.SharesUnseenRevision(c.state, sharedGeneration)
		})
		// A reader has the ids from this node, so they prove nothing. A depot that queries has checked that for its client.
		if !isHolder || !h.answersDepotQuery && h.read.MeetsHistory(c.encodeConfirmedHistory()) && c.state.VersionVector().ReadUnroutedDeletion().Number == 0 {
			return c.pruned.readError
		}
		addsRevision := slices.ContainsFunc(paths, func(path []revtree.RevisionID) bool { return !c.state.Contains(path[0]) })
		granted := h.selectHolderChannels(channels, addsRevision)
		t.noteOwnEdit(c, revtree.Result{Changed: residency.AdoptChannels(c.state, granted, sharedGeneration)})
		return nil
	})
	return isHolder, err
}

// selectHolderChannels is selectOwnChannels. A deletion or a handover names none of those, so with addsRevision it falls back on the first grant.
// A depot that reads none of channels forwards for a roaming holder, whose grants it has checked.
func (h *Handle) selectHolderChannels(channels []string, addsRevision bool) []string {
	own := h.selectOwnChannels(channels)
	if len(own) == 0 && h.isDepot() && h.access.WriteAll {
		return channels
	} else if len(own) > 0 || !addsRevision {
		return own
	}
	own = h.selectOwnChannels(h.access.Write)
	return own[:min(len(own), 1)]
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

// adoptCreatorChannel requires mayOmitFormerChannels. It makes a creator that has handed the document over before its first push a former holder.
func (h *Handle) adoptCreatorChannel(c *change, leaf *revtree.Leaf) {
	if !h.access.WriteAll && len(h.selectOwnChannels(leaf.Channels)) == 0 {
		residency.AdoptChannels(c.state, h.selectHolderChannels(nil, true), 0)
	}
}

// adoptRefusedEdits returns the indexes of the refused edits that adoptChannels accepts, in the order of orderEdits.
func (h *Handle) adoptRefusedEdits(edits []Edit, results []WriteResult, point *durabilityPoint) (indexes []int, err error) {
	if !slices.ContainsFunc(results, func(result WriteResult) bool { return result.Err != nil }) {
		return nil, nil
	}
	for _, index := range orderEdits(edits) {
		edit := &edits[index]
		if len(edit.Path) == 0 || !errors.Is(results[index].Err, ErrForbidden) {
			continue
		}
		isHolder, err := h.adoptChannels(edit.ID, edit.Channels, [][]revtree.RevisionID{edit.Path}, point)
		if err != nil {
			return nil, err
		}
		if isHolder {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// adoptRefusedTransfers merges again the refused transfers that adoptChannels accepts.
func (h *Handle) adoptRefusedTransfers(batch MergeBatch, results []MergeResult) error {
	var indexes []int
	for index, incoming := range batch.Documents {
		if !errors.Is(results[index].Err, ErrForbidden) || incoming.Removal != nil || h.awaitsVerification(incoming.ID) {
			continue
		}
		transfer, err := revtree.DecodeTransfer(incoming.Transfer)
		if err != nil {
			continue // The refusal stands.
		}
		isHolder, err := h.adoptChannels(incoming.ID, transfer.ChannelHistory(), transfer.ListPaths(), new(durabilityPoint))
		if err != nil {
			return err
		}
		if isHolder {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	_, err := h.withUnconfirmedChannels().mergeAgain(batch, indexes, results)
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
	if !h.addsUnconfirmedChannels {
		return func(string) bool { return true }
	}
	known := layout.NewChannelSet(h.findAttestedHistory(c).channels.GetHistory(), false)
	return func(channel string) bool { return h.write.Contains([]byte(channel)) || known.Contains([]byte(channel)) }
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
