package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// HasSupersededAll reports whether this node holds a descendant of each of revisions.
// It is false unless the document id has ever had a channel that h reads.
func (h *Handle) HasSupersededAll(id string, revisions []revtree.RevisionID) (isSuperseded bool, err error) {
	wasReadable := false
	err = h.database.readHeaders(1, func(int) string { return id }, func(_ *reader, _ int, pointer *layout.Header) error {
		wasReadable = pointer.Exists() && h.read.MeetsHistory(pointer.Channels)
		return nil
	})
	if err != nil || !wasReadable {
		return false, err
	}
	err = h.database.WithAccess(FullAccess).viewOne(id, viewRevisions, func(d *Document) error {
		for _, revision := range revisions {
			if isKnown, err := d.knowsRevision(revision); err != nil || !isKnown || d.State.Leaf(revision) != nil {
				return err
			}
		}
		isSuperseded = true
		return nil
	})
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return isSuperseded, err
}
