package store

import (
	"cmp"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// WriteBranch durably stores edit, which creates a document, as a new branch if h could once read the document and
// no longer can. Such a writer can read no parent, so a conflict would never end. Otherwise it returns ErrConflict.
// A deletion opens a delete conflict.
func (h *Handle) WriteBranch(edit Edit) (revision revtree.RevisionID, err error) {
	if h.isTrusted() || !edit.Parent.IsZero() || edit.Path != nil || len(edit.AttachmentStubs) > 0 {
		return revision, ErrConflict
	}
	var point durabilityPoint
	err = h.database.update([]string{edit.ID}, &point, func(t *transaction) error {
		c := t.byID[edit.ID]
		if wasReader, err := h.hasBeenReadable(&c.previous); err != nil || !wasReader || h.isReader(c) {
			return cmp.Or(err, ErrConflict)
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return cmp.Or(err, c.loadError)
		}
		attachments, err := buildAttachments(&edit, 1, nil, nil)
		if err != nil {
			return err
		}
		revision = selectBranchID(c.state, document.ComputeRevisionID(revtree.RevisionID{}, edit.Deleted, edit.Body, attachments))
		edit.Path = []revtree.RevisionID{revision}
		write := routing.Write{Revision: revision.RoutingRevision(), IsDeleted: edit.Deleted, LeavesNoLiveLeaf: edit.Deleted}
		return h.tryFormerAccess(func(h *Handle) (err error) {
			if err = cmp.Or(h.checkWriteRules(c.id, &c.previous, edit.Channels), h.checkStaleEdit(c, &edit), t.checkLocalIndexEdit(c, &edit)); err == nil {
				_, err = h.applyEdit(t, c, &edit, func(*revtree.Leaf) (routing.State, error) { return h.routeUnseenBranch(c, write) })
			}
			return err
		})
	})
	return revision, cmp.Or(h.database.waitForEdits(point), err)
}

// selectBranchID returns the id of the leaf that an earlier request with this content has added, or else an unused one.
func selectBranchID(state *revtree.State, contentID revtree.RevisionID) revtree.RevisionID {
	for _, leaf := range state.Leaves() {
		if leaf.ID.Generation() == 1 && document.IsBranchID(leaf.ID.String(), contentID) {
			return leaf.ID
		}
	}
	return document.GenerateBranchID(contentID)
}
