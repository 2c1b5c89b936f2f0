package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet of release 0.3.0 has stored leaves without their paths. Paths are outside the digest, so no offer
// brings them. A migration therefore schedules one pass that requests them. See journal/bug-126-gaps-in-paths-after-upgrade.md.

// shortPathKey is the migration.positionKey of that pass.
const shortPathKey = "short-paths"

// SetShortPathPosition records, behind every earlier Merge, that the documents up to afterID have been requested.
func (d *Database) SetShortPathPosition(afterID string) error {
	return d.PutMetadataLazily(buildPositionEntry(shortPathKey, afterID))
}

// ListShortPaths returns the ID and the HaveSet of up to limit documents after that position whose paths an upstream
// may extend. It ends the pass if there are none.
func (d *Database) ListShortPaths(limit int) (requests []TransferRequest, _ error) {
	isPending, err := d.scanUnmigratedPointers(shortPathKey, func(id string, _ []byte) error {
		err := d.readLocked(id, func(r *reader, pointer *layout.Header) error {
			if !pointer.IsVisible() {
				return nil
			}
			state, err := r.loadState(id, pointer)
			if err == nil && state.HasShortPath(d.RevsLimit()) {
				requests = append(requests, TransferRequest{ID: id, HaveSet: revtree.AppendPathHaveSet(nil, state)})
			}
			return err
		})
		switch {
		case errors.Is(err, ErrCorruption):
			_ = d.reportCorruptDocument(id, err) // It is fetched whole.
			return nil
		case err == nil && len(requests) == limit:
			return kv.ErrStopIteration
		}
		return err
	})
	if err != nil || !isPending || len(requests) > 0 {
		return requests, err
	}
	return nil, d.PutMetadataLazily(MetadataEntry{Key: shortPathKey})
}

// ScheduleWholePaths starts the pass once, to replace abbreviated ancestors.
func (d *Database) ScheduleWholePaths() error {
	const scheduledKey = "whole-paths"
	if value, err := d.GetMetadata(scheduledKey); err != nil || value != nil {
		return err
	}
	return d.PutMetadata(buildPositionEntry(shortPathKey, ""), MetadataEntry{scheduledKey, []byte("1")})
}
