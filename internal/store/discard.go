package store

import (
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
)

// Discard durably forgets the state of id, with the edits that no other node has, and marks id for
// recheck so that an upstream's state replaces it. It returns ErrConflict unless the state has digest.
//
// The stub has an empty witness. So no summary covers the discarded dots, and if another node has
// them after all, they return as ordinary edits.
func (d *Database) Discard(id string, digest revtree.Digest) error {
	var point durabilityPoint
	if err := d.update([]string{id}, &point, func(t *transaction) error {
		c := t.byID[id]
		if !c.previous.isHeld() {
			return ErrNotFound
		}
		if c.previous.digest != digest {
			return fmt.Errorf("%w: the document has changed since the export", ErrConflict)
		}
		if err := t.load(c); err != nil {
			return err
		}
		t.replaceWithStub(c)
		c.markForRecheck(nil)
		return nil
	}); err != nil {
		return err
	}
	return d.waitForPoint(point)
}
