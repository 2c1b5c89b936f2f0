package revhistory

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// A Revert is the edit that undoes one row.
type Revert struct {
	Body []byte
	// IsDeletion tells that the row created the document, and that nothing else remains of it.
	IsDeletion bool
	// Skipped is that of fieldmerge.Policy.Revert.
	Skipped []jsontext.Pointer
}

// PlanRevert returns the content of current without the changes in the row of revision. ok is false if there is no such row,
// if it has no changes, or if it spans revisions that another server has sent, which may be those of several authors.
func (g *Graph) PlanRevert(revision revtree.RevisionID, current *revtree.Leaf) (revert Revert, ok bool) {
	v := g.vertices[revision]
	if !slices.Contains(g.listRecorded(), v) {
		return revert, false
	}
	row, before, after, isVisible := g.buildRow(v)
	if !isVisible || !row.HasChanges || row.UploadedBy == "" && row.Parent.Generation()+1 < revision.Generation() {
		return revert, false
	}
	isCreation := row.Parent.IsZero() || g.vertices[row.Parent].isTombstone(before)
	if isCreation {
		before = fieldmerge.Content{Body: []byte("{}")}
	}
	if revert.Body, revert.Skipped = g.policy.Revert(getContent(current), before, after); !isCreation {
		return revert, true
	}
	isAdded := func(attachment revtree.Attachment) bool {
		return !slices.ContainsFunc(after.Attachments, func(created revtree.Attachment) bool {
			return created.Name == attachment.Name && created.SHA256 == attachment.SHA256
		})
	}
	if string(revert.Body) == "{}" && !slices.ContainsFunc(current.Attachments, isAdded) {
		return Revert{Body: revert.Body, IsDeletion: true}, true
	}
	// What later edits have added stays with its readers.
	revert.Body, revert.Skipped = g.policy.Revert(getContent(current), after.SelectMember("channels"), after)
	return revert, true
}

// isTombstone reports whether v, which has content, was deleted. A stock peer's id proves nothing, and then an empty content decides.
func (v *vertex) isTombstone(content fieldmerge.Content) bool {
	return v.hasContentID(content, true) || content.IsEmpty() && !v.hasContentID(content, false)
}
