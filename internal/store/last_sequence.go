package store

import "github.com/portmere/coppice/internal/store/layout"

// FindLastSequence returns the highest sequence of the documents ids, or DurableSequence if one is unreadable.
func (d *Database) FindLastSequence(ids []string) (sequence uint64) {
	if err := d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, _ int, pointer *layout.Header) error {
		sequence = max(sequence, pointer.Sequence)
		return nil
	}); err != nil {
		return d.DurableSequence()
	}
	return sequence
}
