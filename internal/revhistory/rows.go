package revhistory

import (
	"slices"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// A Row describes one recorded revision.
type Row struct {
	// Parent is the newest ancestor with a known content, or else the direct parent. It is zero for a root, and if it is unknown.
	Revision, Parent revtree.RevisionID
	// Provenance has no author or time if the row spans several revisions.
	Provenance
	IsAutomatic bool
	// HasChanges is false if the content of Revision or Parent is unknown.
	HasChanges bool
	Changes    []fieldmerge.Change
}

// maxPageBytes bounds the contents that the rows of one call of ListRows refer to.
const maxPageBytes = 32 << 20

// ListRows returns at most limit rows by descending revision, starting below after unless that is zero. It omits revisions
// that no leaf descends from, the tombstones of merges, and what RestrictToReader hides.
func (g *Graph) ListRows(after revtree.RevisionID, limit int) (rows []Row, hasMore bool) {
	byteCount := 0
	for _, v := range g.listRecorded() {
		if !after.IsZero() && v.id.Compare(after) >= 0 {
			continue
		}
		row, before, content, isVisible := g.buildRow(v)
		if !isVisible {
			continue
		} else if len(rows) == limit || byteCount > maxPageBytes {
			return rows, true
		}
		if row.HasChanges {
			row.Changes, byteCount = g.policy.ListEdits(before, content), byteCount+len(before.Body)+len(content.Body)
		}
		rows = append(rows, row)
	}
	return rows, false
}

// listRecorded returns the candidates for a row, by descending id.
func (g *Graph) listRecorded() []*vertex {
	var heads []*vertex
	for _, leaf := range g.leaves {
		heads = append(heads, g.vertices[leaf.ID])
	}
	recorded := slices.DeleteFunc(g.traverse(heads, func(v *vertex) []*vertex { return v.parents }), func(v *vertex) bool {
		return !v.hasRecord || v.leaf != nil && IsMergeTombstone(v.leaf)
	})
	slices.SortFunc(recorded, func(left, right *vertex) int { return right.id.Compare(left.id) })
	return recorded
}

// buildRow returns the row of v without its changes, and the contents of its parent and of v.
func (g *Graph) buildRow(v *vertex) (row Row, before, after fieldmerge.Content, isVisible bool) {
	row = Row{Revision: v.id, Provenance: v.provenance, IsAutomatic: v.kind.isAutomatic()}
	after, hasAfter := g.rebuildContent(v)
	if g.canRead != nil && v.leaf != nil && !v.leaf.Deleted && !g.canRead(v.leaf.Channels) {
		return row, before, after, false // The reader has the leaf, which another holder wrote.
	}
	if v.id.Generation() == 1 {
		row.HasChanges = hasAfter
		return row, fieldmerge.Content{Body: []byte("{}")}, after, g.canRead == nil || hasAfter && !after.IsEmpty()
	}
	// The walk passes revisions that have no row, and those of the same uploader whose rows lack their changes.
	isSpanned := func(ancestor *vertex) bool {
		return !ancestor.hasRecord || hasAfter && row.UploadedBy != "" && ancestor.provenance.UploadedBy == row.UploadedBy
	}
	for ancestor := v; len(ancestor.parents) > 0 && (ancestor == v || isSpanned(ancestor)); {
		ancestor = ancestor.parents[0]
		if before, row.HasChanges = g.rebuildContent(ancestor); row.HasChanges {
			row.Parent = ancestor.id
			break
		}
	}
	if !row.HasChanges && len(v.parents) > 0 {
		row.Parent = v.parents[0].id
	} else if row.HasChanges && row.Parent != v.parents[0].id {
		row.Author, row.TimeMillis = "", 0
	}
	// A tombstone names no channel, and belongs to the readers of what it has deleted.
	isVisible = g.canRead == nil || hasAfter && (!after.IsEmpty() || row.HasChanges && !before.IsEmpty())
	row.HasChanges = row.HasChanges && hasAfter
	return row, before, after, isVisible
}
