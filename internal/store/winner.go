package store

import (
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Release d3e9d77 selects another winner than CouchDB among some hashes that are not 32 hexadecimal
// digits; see revtree.State.HasAmbiguousWinner. This file keeps a fleet with both versions on one winner.

// DisambiguateWinners extends each ambiguous winner among entries with a copy of itself, which wins by
// its generation on every version. It reports whether it wrote one. The writes are not yet durable.
func (d *Database) DisambiguateWinners(entries []Entry) (isChanged bool, err error) {
	var ids []string
	for index := range entries {
		if entries[index].HasAmbiguousWinner {
			ids = append(ids, entries[index].ID)
		}
	}
	err = d.updateAmbiguousWinners(ids, func(t *transaction, c *change) {
		winner := *c.state.Winner()
		_, err := t.loadHeldContent(c, &winner)
		if err == nil {
			_, err = d.WithAccess(FullAccess).applyEdit(t, c, &Edit{
				Parent: winner.ID, Deleted: winner.Deleted, Body: winner.Body, Channels: winner.Channels, Attachments: winner.Attachments,
			})
		}
		isChanged = isChanged || err == nil
		if err != nil && !c.isHidden {
			d.raiseAlarm("a peer of an older version selects another winner: "+err.Error(), c.id)
		}
	})
	return isChanged, err
}

// updateAmbiguousWinners calls mutate for each of ids whose stored state has an ambiguous winner.
func (d *Database) updateAmbiguousWinners(ids []string, mutate func(*transaction, *change)) error {
	return d.updateInBatches(len(ids), new(durabilityPoint),
		func(index int) (string, int) { return ids[index], 0 },
		func(t *transaction, index int) error {
			c := t.byID[ids[index]]
			if err := t.load(c); err != nil || !c.state.HasAmbiguousWinner() {
				return err
			}
			mutate(t, c)
			return nil
		})
}

// buildStaleWinnerPrefix returns a prefix that has a key while indexes may name a winner of format version 1.
func (d *Database) buildStaleWinnerPrefix() []byte {
	return d.space.AppendKey(nil, layout.KindMetadata, "stale-winner/")
}

// reindexStaleWinners enters each document whose indexes name the winner of format version 1 into
// the feed. It runs in the background after each open, until it has finished once.
func (d *Database) reindexStaleWinners() error {
	markers, isPending := kv.NewPrefixRange(d.buildStaleWinnerPrefix()), false
	if err := d.scanPaged(markers, func(_, _ []byte) error {
		isPending = true
		return nil
	}); err != nil || !isPending {
		return err
	}
	if err := d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		// The next read reports a damaged pointer.
		if pointer, err := layout.DecodePointer(value); err != nil || pointer.LeafCount < 2 || pointer.Flags&(layout.FlagConflicted|layout.FlagDeleted) == 0 {
			return nil
		}
		return d.updateAmbiguousWinners([]string{string(key[layout.KeyPrefixLength:])}, func(_ *transaction, c *change) {
			c.isModified = c.previous.Flags&layout.FlagAmbiguousWinner == 0
		})
	}); err != nil {
		return err
	}
	return d.commitDurably(func(batch kv.Batch) { batch.DeleteRange(markers.Lower, markers.Upper) })
}
