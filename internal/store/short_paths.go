package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet of release 0.3.0 has stored leaves without their paths. Paths are outside the digest, so no offer
// brings them. A migration therefore schedules one pass that requests them. See journal/bug-126-gaps-in-paths-after-upgrade.md.

const (
	// shortPathKey is the migration.positionKey of that pass.
	shortPathKey = "short-paths"
	// wholePathsKey is stored by ScheduleWholePaths.
	wholePathsKey = "whole-paths"
)

// ScheduleWholePaths starts that pass for abbreviated ancestors, once in the life of a tablet's database.
// NeedsWholeIDs holds from then on, so that no server abbreviates a path again.
func (d *Database) ScheduleWholePaths() error {
	if value, err := d.GetMetadata(wholePathsKey); err != nil || value != nil {
		return err
	}
	if err := d.NotePeerNeedsWholeIDs(); err != nil {
		return err
	}
	entries := []MetadataEntry{EncodeMetadata(wholePathsKey, true)}
	if d.AppliedSequence() > 0 {
		entries = append(entries, buildPositionEntry(shortPathKey, ""))
	}
	return d.PutMetadata(entries...)
}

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
