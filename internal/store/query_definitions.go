package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
)

// MaxIndexCount limits the indexes that a database stores. Queries on further ones read every document.
const MaxIndexCount = 64

type indexDefinitions struct {
	designVersion uint64
	indexes       []index.Named
}

// ListIndexes returns the local indexes by name, then those in the winners of all design documents by
// id and name. The caller must not modify the result.
func (d *Database) ListIndexes() ([]index.Named, error) {
	loaded := &indexDefinitions{designVersion: d.indexes.designVersion.Load()}
	if cached := d.indexes.definitions.Load(); cached != nil && cached.designVersion == loaded.designVersion {
		return cached.indexes, nil
	}
	loaded.indexes = d.settings.Load().getLocalDesign().ListIndexes("")
	if err := d.WithAccess(FullAccess).VisitDesignDocuments(func(id string, winner *revtree.Leaf) {
		if design := index.ParseDesign(winner.Body); design != nil {
			loaded.indexes = append(loaded.indexes, design.ListIndexes(id)...)
		}
	}); err != nil {
		return nil, err
	}
	d.indexes.definitions.Store(loaded)
	return loaded.indexes, nil
}

// VisitDesignDocuments visits the winner of each live design document, with its body, in id order.
func (h *Handle) VisitDesignDocuments(visit func(id string, winner *revtree.Leaf)) error {
	var ids []string
	if err := h.ListDocuments(IDRange{Start: new(document.DesignPrefix), End: new(document.DesignPrefix + selector.AfterEveryKey)}, func(entry Entry) bool {
		ids = append(ids, entry.ID)
		return true
	}); err != nil {
		return err
	}
	return h.viewMany(ids, viewRevisions, func(_ int, d *Document) error {
		if d == nil || d.State.Winner().Deleted {
			return nil
		}
		winner, err := d.LoadLeaf(d.State.Winner())
		if err == nil {
			visit(d.ID, winner)
		}
		return err
	})
}

func (s *settings) getLocalDesign() *index.Design {
	if design := index.ParseDesign(s.LocalDesign); design != nil {
		return design
	}
	return index.NewDesign()
}

// UpdateLocalIndexes durably changes the indexes that only this node defines.
func (d *Database) UpdateLocalIndexes(update func(*index.Design) error) error {
	defer d.noteDefinitionChange()
	return d.updateSettings(func(s *settings) (err error) {
		design := s.getLocalDesign()
		if err = update(design); err == nil {
			s.LocalDesign, err = design.Encode()
		}
		return err
	})
}

func (d *Database) noteDefinitionChange() {
	d.indexes.designVersion.Add(1)
	d.indexes.builder.requestPass()
}

// checkIndexDefinitions lets only servers and administrators define or remove indexes, which every hub then builds and maintains.
func (a *leafAdmitter) checkIndexDefinitions(added []*revtree.Leaf) (err error) {
	id, winner := a.change.id, a.change.previousWinner
	if a.handle.access.WriteAll || !isDesignID(id) || len(added) == 0 {
		return nil
	}
	definesIndexes := func(leaf *revtree.Leaf) bool { return !leaf.Deleted && index.ParseDesign(leaf.Body) != nil }
	if a.change.previous.IsHeld() && a.change.loadError == nil && !winner.Deleted {
		if winner.Body, err = a.transaction.reader.loadBody(id, &winner); err != nil {
			return err
		}
	}
	if definesIndexes(&winner) || slices.ContainsFunc(added, definesIndexes) {
		return fmt.Errorf("%w: design document %q defines indexes, which needs a write grant for every channel", ErrForbidden, id)
	}
	return nil
}
