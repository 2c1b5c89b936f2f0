package store

import (
	"bytes"

	"github.com/portmere/coppice/internal/store/layout"
)

// Earlier releases derived other headers from the same states: 0.1.0 another winner among ambiguous ones, and up to
// 0.2.0 the channels of all live leaves, and no delete conflict. 0.3.0 kept those headers until the next change.
// None up to 0.5.0 listed a channel conflict.

// staleHeaderKey is the migration.positionKey of the pass that rebuilds them.
const staleHeaderKey = "stale-winner/"

// rebuildStaleHeader enters id into the feed if its header differs from its state's.
func (d *Database) rebuildStaleHeader(id string, pointer *layout.Header) error {
	if !mayBeStale(pointer) {
		return nil
	}
	return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[id]
		if err := t.load(c); err != nil || c.state.LeafCount() == 0 {
			return err
		}
		header := layout.BuildHeader(c.state, c.getHistory())
		header.AddLocalFlags(c.previous.Flags)
		const derivedFlags = layout.FlagConflicted | layout.FlagAmbiguousWinner
		c.isModified = !bytes.Equal(header.Channels, c.previous.Channels) || (header.Flags^c.previous.Flags)&derivedFlags != 0
		return nil
	})
}

// mayBeStale is false for a single leaf with one channel in its history, which every release routes alike.
func mayBeStale(pointer *layout.Header) bool {
	return pointer.IsHeld() && (pointer.LeafCount > 1 || len(pointer.Channels.GetHistory()) > 1)
}
