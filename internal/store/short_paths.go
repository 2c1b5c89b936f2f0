package store

import (
	"errors"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet of release 0.3.0 has stored leaves without their paths. Paths are outside the digest, so no offer
// brings them. A migration therefore schedules one pass that requests them. See journal/bug-126-gaps-in-paths-after-upgrade.md.

// shortPathKey exists until that pass ends. Its value is shortPathPrefix and the last id that the pass has finished.
const shortPathKey, shortPathPrefix = "short-paths", ">"

func buildShortPathEntry(afterID string) MetadataEntry {
	return MetadataEntry{shortPathKey, []byte(shortPathPrefix + afterID)}
}

// SetShortPathPosition records, behind every earlier Merge, that the documents up to afterID have been requested.
func (d *Database) SetShortPathPosition(afterID string) error {
	return d.PutMetadataLazily(buildShortPathEntry(afterID))
}

// ListShortPaths returns the ID and the HaveSet of up to limit documents after that position whose paths an upstream
// may extend. It ends the pass if there are none.
func (d *Database) ListShortPaths(limit int) (requests []TransferRequest, _ error) {
	var position []byte
	if err := d.read(func(r *reader) error {
		value, err := r.readValue(d.space.AppendKey(nil, layout.KindMetadata, shortPathKey))
		position = append(position, value...)
		return err
	}); err != nil || position == nil {
		return nil, err
	}
	bounds := kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer))
	bounds.Lower = kv.ComputeSuccessor(d.space.AppendKey(nil, layout.KindPointer, strings.TrimPrefix(string(position), shortPathPrefix)))
	if err := d.scanPaged(bounds, func(key, _ []byte) error {
		id := string(key[layout.KeyPrefixLength:])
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
	}); err != nil || len(requests) > 0 {
		return requests, err
	}
	return nil, d.PutMetadataLazily(MetadataEntry{Key: shortPathKey})
}
