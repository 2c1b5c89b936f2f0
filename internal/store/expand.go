package store

import (
	"bytes"
	"errors"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// ExpandDeltas returns an Incoming for each entry of one block. Its Transfer is nil if the entry
// failed, and then its ID is empty unless the entry has one. The document must then be requested.
//
// An entry refers only to a state that the Access of h may read, so its success reveals nothing.
// A transfer that is safe only for the current state fails a later Merge with revtree.ErrStaleHaveSet.
func (h *Handle) ExpandDeltas(entries []delta.Entry) ([]Incoming, error) {
	documents := make([]Incoming, len(entries))
	expander := delta.Expander{OmitsRouting: h.omitsRouting}
	if !h.trustsLeaves() {
		budget, _ := h.database.deltaBudgets.LoadOrStore(h.access.Name, delta.NewBudget())
		expander.Budget = budget.(*delta.Budget)
	}
	err := h.database.read(func(r *reader) (err error) {
		// The Merge that follows needs the same records.
		r.fillsCache = true
		references := referenceResolver{handle: h, reader: r}
		for index := range entries {
			entry, incoming := &entries[index], &documents[index]
			expand := func(id string) (isExpanded bool, err error) {
				if r.loadedBytes < delta.MaxExpandedBytes {
					err = h.expandDelta(r, &expander, entry, id, incoming)
				}
				return incoming.Transfer != nil, err
			}
			incoming.ID = entry.ID
			if entry.ID != "" {
				_, err = expand(entry.ID)
			} else {
				err = references.visitMatches(entry.Reference, expand)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return documents, nil
}

// expandDelta sets incoming if entry applies to the document id.
func (h *Handle) expandDelta(r *reader, expander *delta.Expander, entry *delta.Entry, id string, incoming *Incoming) error {
	var stored layout.Record
	var pointer layout.Header
	var err error
	if entry.NeedsLocal() {
		pointer, err = r.readCachedHeader(id)
	}
	if err == nil && pointer.IsHeld() && pointer.Flags&layout.FlagWide == 0 && h.read.MeetsCurrentChannels(pointer.Channels) {
		stored, err = r.readRecord(id, &pointer)
	}
	if errors.Is(err, ErrCorruption) {
		return nil // The request that follows reports and repairs it.
	} else if err != nil {
		return err
	}
	payload := splitPayload(stored.Payload)
	local := delta.Local{Digest: pointer.Digest, State: payload.state}
	if h.isTrusted() { // Others may not have been able to read the fork.
		local.Fork, _ = payload.decodeFork(pointer.Sequence)
	}
	data := expander.Expand(entry, id, local)
	if data == nil {
		return nil
	}
	r.loadedBytes += len(data)
	if transfer, err := revtree.DecodeTransfer(data); err == nil {
		*incoming = Incoming{ID: id, Transfer: data, Digest: transfer.Digest()}
		if pointer.Payload == nil && h.database.engine.documents == nil {
			incoming.source.sequence, incoming.source.payload = pointer.Sequence, bytes.Clone(stored.Payload)
		}
	}
	return nil
}

// reuseSource lets c load the record that incoming was expanded from, if that is still current.
// Only a rewrite changes a record without a new sequence.
func (c *change) reuseSource(incoming *Incoming) {
	if source := &incoming.source; source.payload != nil && source.sequence == c.previous.Sequence && c.previous.Flags&layout.FlagRewritten == 0 {
		c.previous.Payload = source.payload
	}
}
