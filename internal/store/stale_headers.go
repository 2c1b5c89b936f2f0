package store

import (
	"bytes"
	"strconv"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Earlier releases derived other headers from the same states: 0.1.0 another winner among ambiguous ones, and up to
// 0.2.0 the channels of all live leaves, and no delete conflict. 0.3.0 kept those headers until the next change.

// buildStaleHeaderPrefix returns a prefix that has a key while such headers may remain.
func (d *Database) buildStaleHeaderPrefix() []byte {
	return d.space.AppendKey(nil, layout.KindMetadata, "stale-winner/")
}

// mayHaveStaleHeaders reports whether rebuildStaleHeaders has not finished, or the engine is read-only and not migrated.
func (r *reader) mayHaveStaleHeaders() (isPending bool, _ error) {
	version, err := r.readValue(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	if err != nil || string(version) != strconv.Itoa(formatVersion) {
		return true, err
	}
	err = r.scan(kv.NewPrefixRange(r.database.buildStaleHeaderPrefix()), func(_, _ []byte) error {
		isPending = true
		return nil
	})
	return isPending, err
}

// rebuildStaleHeaders enters each document whose header differs from its state's into the feed.
// It runs in the background after each open, until it has finished once.
func (d *Database) rebuildStaleHeaders() error {
	var isPending bool
	if err := d.read(func(r *reader) (err error) {
		isPending, err = r.mayHaveStaleHeaders()
		return err
	}); err != nil || !isPending {
		return err
	}
	if err := d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		// The next read reports a damaged pointer.
		if pointer, err := layout.DecodePointer(value); err != nil || !mayBeStale(&pointer) {
			return nil
		}
		id := string(key[layout.KeyPrefixLength:])
		return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
			c := t.byID[id]
			if err := t.load(c); err != nil || c.state.LeafCount() == 0 {
				return err
			}
			hasOldRouting := bytes.Equal(c.previous.Channels, layout.EncodeChannelList(c.getHistory(), c.state.LeafChannels()))
			if hasOldRouting && !d.isDownstream() && residency.KeepOldRouting(c.state) {
				t.noteOwnEdit(c, revtree.Result{Changed: true})
				return nil
			}
			header := buildHeader(c.state, c.getHistory())
			header.AddLocalFlags(c.previous.Flags)
			const derivedFlags = layout.FlagConflicted | layout.FlagAmbiguousWinner
			c.isModified = !bytes.Equal(header.Channels, c.previous.Channels) || (header.Flags^c.previous.Flags)&derivedFlags != 0
			return nil
		})
	}); err != nil {
		return err
	}
	markers := kv.NewPrefixRange(d.buildStaleHeaderPrefix())
	return d.commitDurably(func(batch kv.Batch) { batch.DeleteRange(markers.Lower, markers.Upper) })
}

// mayBeStale is false for a single leaf with one channel in its history, which every release routes alike.
func mayBeStale(pointer *layout.Header) bool {
	return pointer.IsHeld() && (pointer.LeafCount > 1 || len(pointer.Channels.GetHistory()) > 1)
}
