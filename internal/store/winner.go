package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Release d3e9d77 selects another winner than CouchDB among some hashes that are not 32 hexadecimal
// digits; see revtree.State.HasAmbiguousWinner. This file keeps a fleet with both versions on one winner.

// staleWinnerPrefix is the metadata namespace of the documents whose indexes name the winner of format version 1.
const staleWinnerPrefix = "stale-winner/"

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
		if isChanged = isChanged || err == nil; err != nil && !c.isHidden {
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

// listStaleWinners is the migrationStep that finds the documents for reindexStaleWinners.
func listStaleWinners(d *Database, l *keyLoader) error {
	return d.read(func(r *reader) error {
		r.deferredBodies = new(compressedBodies)
		return r.scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
			var state *revtree.State
			pointer, err := layout.DecodePointer(value)
			if err == nil && pointer.LeafCount > 1 && pointer.Flags&(layout.FlagConflicted|layout.FlagDeleted) != 0 {
				state, err = r.loadPrivateState(string(key[layout.KeyPrefixLength:]), &pointer)
			}
			if state != nil && state.HasAmbiguousWinner() {
				l.batch.Set(d.space.AppendKey(nil, layout.KindMetadata, staleWinnerPrefix+string(key[layout.KeyPrefixLength:])), nil)
				return l.flushIfFull()
			}
			if errors.Is(err, ErrCorruption) {
				return nil // the next read reports it
			}
			return err
		})
	})
}

// reindexStaleWinners enters the documents that listStaleWinners found into the feed. It cannot be
// part of the migration, because their sequences must belong to the new epoch.
func (d *Database) reindexStaleWinners() error {
	prefix := d.space.AppendKey(nil, layout.KindMetadata, staleWinnerPrefix)
	var ids []string
	if err := d.scanPaged(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		ids = append(ids, string(key[len(prefix):]))
		return nil
	}); err != nil || len(ids) == 0 {
		return err
	}
	if err := d.updateAmbiguousWinners(ids, func(_ *transaction, c *change) { c.isModified = true }); err != nil {
		return err
	}
	return d.commitDurably(func(batch kv.Batch) { batch.DeleteRange(prefix, kv.ComputePrefixEnd(prefix)) })
}
