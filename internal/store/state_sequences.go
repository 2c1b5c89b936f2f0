package store

import "github.com/portmere/coppice/internal/store/layout"

// A StateSequence identifies the state of a document or a pending record by its position in the feed.
type StateSequence struct {
	ID       string
	Sequence uint64
}

// ListStateSequences returns the present states of the documents ids and of their pending records, which together hold
// every acknowledged write to them. An unreadable document has DurableSequence.
func (d *Database) ListStateSequences(ids []string) (states []StateSequence) {
	for _, id := range ids {
		states = append(states, StateSequence{id, d.DurableSequence()})
	}
	_ = d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, pointer *layout.Header) error {
		states[index].Sequence = pointer.Sequence
		return nil
	})
	for _, id := range ids {
		states = append(states, d.ListRecordSequences(id)...)
	}
	return states
}

// ListRecordSequences returns the present states of the pending records of documentID.
func (d *Database) ListRecordSequences(documentID string) (states []StateSequence) {
	for _, entry := range d.pending.listForDocument(documentID) {
		if !entry.IsDiscarded {
			states = append(states, StateSequence{entry.GetStorageID(), entry.sequence})
		}
	}
	return states
}
