package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
)

// LocalNameSeparator follows the DesignID in the stored name of a local index that has one.
const LocalNameSeparator = "\x00"

type indexDefinitions struct {
	designVersion uint64
	indexes       []index.Named
}

// ListIndexes returns the local indexes by name, then those in the winners of all design documents by
// id and name, except those with both names of a local one. The caller must not modify the result.
func (d *Database) ListIndexes() ([]index.Named, error) {
	loaded := &indexDefinitions{designVersion: d.designVersion.Load()}
	if cached := d.indexDefinitions.Load(); cached != nil && cached.designVersion == loaded.designVersion {
		return cached.indexes, nil
	}
	loaded.indexes = d.settings.Load().getLocalDesign().ListIndexes("")
	for number, named := range loaded.indexes {
		if designID, name, found := strings.Cut(named.Name, LocalNameSeparator); found {
			loaded.indexes[number].DesignID, loaded.indexes[number].Name = designID, name
		}
	}
	local := loaded.indexes
	isOverridden := func(replicated index.Named) bool {
		return slices.ContainsFunc(local, func(n index.Named) bool { return n.DesignID == replicated.DesignID && n.Name == replicated.Name })
	}
	if err := d.WithAccess(FullAccess).VisitDesignDocuments(func(id string, winner *revtree.Leaf) {
		if design := index.ParseDesign(winner.Body); design != nil {
			loaded.indexes = append(loaded.indexes, slices.DeleteFunc(design.ListIndexes(id), isOverridden)...)
		}
	}); err != nil {
		return nil, err
	}
	d.indexDefinitions.Store(loaded)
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
	d.designVersion.Add(1)
	d.indexes.RequestPass()
}

// errIndexDefinition lets only servers and administrators define or remove indexes, which every hub then builds and maintains.
var errIndexDefinition = fmt.Errorf("%w: the design document defines indexes", ErrForbidden)

// affectsIndexes reports whether the stored winner of the design document c, or one of added, defines indexes.
func (t *transaction) affectsIndexes(c *change, added ...*revtree.Leaf) (_ bool, err error) {
	winner := c.previousWinner
	definesIndexes := func(leaf *revtree.Leaf) bool { return !leaf.Deleted && index.ParseDesign(leaf.Body) != nil }
	if c.previous.IsHeld() && c.loadError == nil && !winner.Deleted {
		if winner.Body, err = t.reader.loadBody(c.id, &winner); err != nil {
			return false, err
		}
	}
	return definesIndexes(&winner) || slices.ContainsFunc(added, definesIndexes), nil
}

func (a *leafAdmitter) checkIndexDefinitions(added []*revtree.Leaf) error {
	if a.handle.access.WriteAll || !document.IsDesignID(a.change.id) || len(added) == 0 {
		return nil
	}
	if isAffected, err := a.transaction.affectsIndexes(a.change, added...); !isAffected {
		return err
	}
	return fmt.Errorf("%w, so %q needs a write grant for every channel", errIndexDefinition, a.change.id)
}

// ignoreIndexDefinitions ends the refusals of the index definitions of a node that cannot write them; see checkLocalIndexEdit.
// It has pulled them from a server that has since lost them, or wrote them before its link or its upgrade. They stay on that node.
func (h *Handle) ignoreIndexDefinitions(batch MergeBatch, results []MergeResult) {
	if h.access.ReadAll && h.access.Tier != TierDevice {
		return
	}
	for number, incoming := range batch.Documents {
		err := results[number].Err
		if errors.Is(err, errIndexDefinition) || errors.Is(err, ErrForbidden) && isUnroutedIndexDefinition(incoming) {
			results[number] = MergeResult{}
		}
	}
}

// isUnroutedIndexDefinition reports whether incoming never had a channel, and each of its live leaves defines indexes.
// Below a hub, such an index is local.
func isUnroutedIndexDefinition(incoming Incoming) bool {
	if !document.IsDesignID(incoming.ID) {
		return false
	}
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	if err != nil || len(transfer.ChannelHistory()) > 0 {
		return false
	}
	for leaf := range transfer.Leaves() {
		if !leaf.Deleted && (validateLeaf(leaf) != nil || leaf.Body == nil || index.ParseDesign(leaf.Body) == nil) {
			return false
		}
	}
	return true
}

// HasOnlyLocalIndexes reports whether d belongs to a depot or tablet with an upstream, which may refuse a design document without channels.
func (d *Database) HasOnlyLocalIndexes() bool {
	return d.isDownstream() && d.firstUnacknowledged.Load() != 0
}

// checkLocalIndexEdit refuses an edit of the loaded document c that could never be uploaded. A depot that holds
// every channel may have the grant, and otherwise gets the upstream's refusal.
func (t *transaction) checkLocalIndexEdit(c *change, edit *Edit) error {
	if !document.IsDesignID(c.id) || !t.database.HasOnlyLocalIndexes() || len(edit.Path) > 0 && c.state.Contains(edit.Path[0]) {
		return nil
	}
	isSubscriber := t.database.Subscription() != nil
	if !isSubscriber && t.database.engine.store.options.Profile != ProfileTablet {
		return nil
	}
	// No upstream sends a subscriber a leaf without channels, so this node has written it, and may delete its indexes.
	if parent := c.state.Leaf(edit.Parent); isSubscriber && parent != nil && !parent.Deleted && len(parent.Channels)+len(edit.Channels) == 0 &&
		(edit.Deleted || len(c.state.ChannelHistory()) == 0) {
		return nil
	}
	if isAffected, err := t.affectsIndexes(c, &revtree.Leaf{Deleted: edit.Deleted, Body: edit.Body}); !isAffected {
		return err
	}
	return fmt.Errorf("%w, so this node cannot change %q; change it on a hub, or create an index without channels, which stays on this node", errIndexDefinition, c.id)
}
