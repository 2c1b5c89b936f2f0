package store

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A document that arrives from a stock peer as a tombstone has no channels, so the write rules would refuse all its
// holders. A sender that shows one of its revision ids has held it, and may supply channels as for a new document.

// adoptChannels adds to such a document those of channels that h reads and writes, and reports whether it added one.
func (h *Handle) adoptChannels(id string, channels []string, sharesRevision func(*revtree.State) bool, point *durabilityPoint) (isAdopted bool, err error) {
	channels = slices.DeleteFunc(slices.Clone(channels), func(channel string) bool {
		return !h.read.Contains([]byte(channel)) || !h.write.Contains([]byte(channel))
	})
	if len(channels) == 0 || validateChannels(channels) != nil {
		return false, nil
	}
	err = h.database.update([]string{id}, point, func(t *transaction) error {
		c := t.byID[id]
		if !c.previous.IsVisible() || c.previous.Flags&layout.FlagDeleted == 0 {
			return nil
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return err
		}
		if isAdopted = sharesRevision(c.state) && residency.AdoptChannels(c.state, channels); isAdopted {
			t.noteOwnEdit(c, revtree.Result{Changed: true})
		}
		return nil
	})
	return isAdopted, err
}

// adoptRefusedEdits returns the indexes of the refused edits that have given their document a channel.
func (h *Handle) adoptRefusedEdits(edits []Edit, results []WriteResult, point *durabilityPoint) (indexes []int, err error) {
	for index, edit := range edits {
		if edit.Path == nil || !errors.Is(results[index].Err, ErrForbidden) {
			continue
		}
		isAdopted, err := h.adoptChannels(edit.ID, edit.Channels, func(state *revtree.State) bool { return slices.ContainsFunc(edit.Path, state.Contains) }, point)
		if err != nil {
			return nil, err
		}
		if isAdopted {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// adoptRefusedTransfers merges again the refused transfers that give their document a channel.
func (h *Handle) adoptRefusedTransfers(batch MergeBatch, results []MergeResult) error {
	var indexes []int
	for index, incoming := range batch.Documents {
		if !errors.Is(results[index].Err, ErrForbidden) || incoming.Removal != nil {
			continue
		}
		transfer, err := revtree.DecodeTransfer(incoming.Transfer)
		if err != nil {
			continue // The refusal stands.
		}
		isAdopted, err := h.adoptChannels(incoming.ID, transfer.ChannelHistory(), transfer.SharesRevision, new(durabilityPoint))
		if err != nil {
			return err
		}
		if isAdopted {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	_, err := h.mergeAgain(batch, indexes, results)
	return err
}
