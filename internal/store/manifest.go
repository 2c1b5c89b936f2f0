package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// VisitEntries visits each of ids that is visible and readable. An entry lacks Origin and Winner.
// It may not be durable yet, so it must decide only how changes are sent.
func (h *Handle) VisitEntries(ids []string, visit func(index int, entry *Entry)) error {
	return h.database.read(func(r *reader) error {
		for index, id := range ids {
			pointer, err := r.readHeader(id)
			if errors.Is(err, ErrCorruption) {
				continue // A transfer of the document reports the damage.
			} else if err != nil {
				return err
			}
			entry := Entry{ID: id}
			if pointer.Exists() && pointer.IsVisible() && h.read.MeetsCurrentChannels(pointer.Channels) && fillEntry(&entry, &pointer, false) == nil {
				entry.Digest = h.convertDigest(pointer.Digest, pointer.RoutingDigest)
				visit(index, &entry)
			}
		}
		return nil
	})
}

// ReplaceEditsWithForks gives each of entries that was edited after uploadedSequence the Digest and WinnerGeneration of its fork,
// which is the state that an upstream knows. It removes such an entry if it has no fork. It modifies entries.
func (h *Handle) ReplaceEditsWithForks(entries []Entry, uploadedSequence uint64) (kept []Entry, _ error) {
	kept = entries[:0]
	err := h.database.read(func(r *reader) error {
		for _, entry := range entries {
			if entry.Origin == 0 && entry.Sequence > uploadedSequence {
				fork, err := r.loadFork(entry.ID)
				if err != nil {
					return err
				} else if fork == nil || fork.Winner() == nil {
					continue
				}
				entry.Digest, entry.WinnerGeneration = h.convertDigest(fork.Digest(), fork.RoutingDigest()), fork.Winner().ID.Generation()
			}
			kept = append(kept, entry)
		}
		return nil
	})
	return kept, err
}

// loadFork returns nil if the document has no fork that is intact.
func (r *reader) loadFork(id string) (*revtree.State, error) {
	var stored layout.Record
	pointer, err := r.readHeader(id)
	if err == nil && pointer.IsHeld() {
		stored, err = r.readRecord(id, &pointer)
	}
	if errors.Is(err, ErrCorruption) {
		return nil, nil //nolint:nilnil // The push of the document reports the damage.
	}
	encoded, _ := splitRecord(&stored).decodeFork(pointer.Sequence)
	if err != nil || encoded == nil {
		return nil, err
	}
	fork, _ := revtree.DecodeState(encoded) // The window of a wide state may not decode.
	return fork, nil
}
