package store

import (
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/store/layout"
)

// ListHiddenEdits returns the sorted ids of the hidden documents with an edit that came from no upstream.
func (d *Database) ListHiddenEdits() (hiddenIDs []string, _ error) {
	// Every hidden document has a marker.
	d.refetches.mutex.RLock()
	ids := slices.Sorted(maps.Keys(d.refetches.ids))
	d.refetches.mutex.RUnlock()
	err := d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, h *layout.Header) error {
		if h.IsHidden() && h.Flags&layout.FlagPulledOnly == 0 {
			hiddenIDs = append(hiddenIDs, ids[index])
		}
		return nil
	})
	return hiddenIDs, err
}
