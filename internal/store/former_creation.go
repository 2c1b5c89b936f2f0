package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/layout"
)

// errForeignDocument reports that a writer without a history creates a document that exists, and that it is not known to have read.
var errForeignDocument = errors.New("the document exists outside the writer's channels")

// WriteWithoutHistory durably stores an edit that Write has refused, for a replicator that keeps no revision history, such as RxDB.
// That repeats a refused request without end, unless the refusal is a conflict with a document that it can read. It omits
// the parent of a document that it cannot read. It gets what a replicator with a history gets:
//
//   - The repetition of a handover, or of a creation in a write-only channel, returns its revision.
//   - Former grants apply.
//   - A former reader's edit starts a branch. A deletion opens a delete conflict.
//   - An edit of an unreadable document that was migrated, or is in a write-only channel, becomes a pending record, and counts as stored.
//
// In any other case it returns refusal.
func (h *Handle) WriteWithoutHistory(edit Edit, refusal error) (revision revtree.RevisionID, err error) {
	if h.isTrusted() || edit.Path != nil {
		return revision, refusal
	}
	var point durabilityPoint
	err = h.database.update([]string{edit.ID}, &point, func(t *transaction) error {
		c := t.byID[edit.ID]
		if err := t.loadForEdit(c, &edit); err != nil || c.loadError != nil {
			return cmp.Or(err, refusal)
		}
		if !c.previous.Exists() || c.previous.IsHeld() && h.read.MeetsCurrentChannels(c.previous.Channels) {
			revision, err = h.applyEditWithFormerAccess(t, c, &edit, refusal)
		} else if err = refusal; c.previous.IsHeld() && edit.Parent.IsZero() && len(edit.AttachmentStubs) == 0 {
			revision, err = h.applyUnseenEdit(t, c, edit, refusal)
		}
		return err
	})
	if err = cmp.Or(h.database.waitForEdits(point), err); !errors.Is(err, errForeignDocument) {
		return revision, err
	}
	edit.Path = []revtree.RevisionID{revision}
	results, err := h.Write([]Edit{edit})
	if err != nil || errors.As(results[0].Err, new(heldPushError)) {
		return revision, err
	}
	return revision, results[0].Err
}

// ConvertDroppedCreation precedes the Write of an edit without a history. On a depot that has dropped the document, it makes edit
// a replicated root, which travels to the hubs as a pending record. As a write it would be a second creation of the id.
func (h *Handle) ConvertDroppedCreation(edit *Edit) error {
	if h.isTrusted() || !h.database.forwardsRecords() || h.database.isTablet() || edit.Path != nil || !edit.Parent.IsZero() || len(edit.AttachmentStubs) > 0 {
		return nil
	}
	return h.database.readHeaders(1, func(int) string { return edit.ID }, func(_ *reader, _ int, pointer *layout.Header) error {
		if !pointer.IsEvicted() {
			return nil
		}
		// Write reports an invalid edit. The id of the content alone may be that of the document's first revision.
		if revision, err := computeEditID(revtree.RevisionID{}, edit); err == nil {
			edit.Path, edit.IsDeletedAtSource = []revtree.RevisionID{document.GenerateBranchID(revision)}, edit.Deleted
		}
		return nil
	})
}

// isRepeatedConversion reports whether edits, the push of a pending record, is a result of ConvertDroppedCreation
// that applyUnseenEdit would take for the repetition of a stored edit.
func (h *Handle) isRepeatedConversion(edits []Edit) (isRepeated bool, _ error) {
	if h.isTrusted() || len(edits) != 1 || len(edits[0].Path) != 1 || len(edits[0].AttachmentStubs) > 0 {
		return false, nil
	}
	edit := &edits[0]
	contentID, err := computeEditID(revtree.RevisionID{}, edit)
	if err != nil || !document.IsBranchID(edit.Path[0].String(), contentID) {
		return false, err
	}
	err = h.database.update([]string{edit.ID}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[edit.ID]
		if !c.previous.IsHeld() || h.canRead(&c.previous) {
			return nil
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return err
		}
		revision, err := h.findRepeatedEdit(c.state, edit)
		isRepeated = err == nil && (!revision.IsZero() || c.state.Leaf(selectBranchID(c.state, contentID)) != nil)
		return err
	})
	return isRepeated, err
}

// applyEditWithFormerAccess is WriteWithoutHistory for a document that is absent or readable.
func (h *Handle) applyEditWithFormerAccess(t *transaction, c *change, edit *Edit, refusal error) (revision revtree.RevisionID, err error) {
	if !errors.Is(refusal, ErrForbidden) {
		return revision, refusal
	}
	err = h.tryFormerAccess(func(former *Handle) (err error) {
		if former == h {
			return refusal
		}
		if err = cmp.Or(former.checkWriteRules(c.id, &c.previous, edit.Channels), former.checkStaleEdit(c, edit), t.checkLocalIndexEdit(c, edit)); err != nil {
			return err
		}
		// Every application deletes in this form, so it must fail. After a conflict, RxDB reads the document again and continues.
		if edit.Deleted && !edit.Parent.IsZero() {
			return ErrConflict
		}
		revision, err = former.applyRoutedEdit(t, c, edit)
		return err
	})
	return revision, err
}

// applyUnseenEdit is WriteWithoutHistory for an unreadable document. errForeignDocument comes with the id of edit as a root.
func (h *Handle) applyUnseenEdit(t *transaction, c *change, edit Edit, refusal error) (revision revtree.RevisionID, err error) {
	if revision, err = h.findRepeatedEdit(c.state, &edit); err != nil || !revision.IsZero() {
		return revision, err
	}
	contentID, err := computeEditID(revtree.RevisionID{}, &edit)
	if err != nil {
		return revision, err
	}
	if wasReader, err := h.hasBeenReadable(&c.previous); err != nil {
		return revision, err
	} else if !wasReader && (h.mayHaveHeld(c) || h.write.MeetsHistory(c.previous.Channels)) {
		return contentID, errForeignDocument
	} else if !wasReader {
		return revision, refusal
	}
	revision = selectBranchID(c.state, contentID)
	edit.Path = []revtree.RevisionID{revision}
	write := routing.Write{Revision: revision.RoutingRevision(), IsDeleted: edit.Deleted, LeavesNoLiveLeaf: edit.Deleted}
	return revision, h.tryFormerAccess(func(h *Handle) (err error) {
		if err = cmp.Or(h.checkWriteRules(c.id, &c.previous, edit.Channels), h.checkStaleEdit(c, &edit), t.checkLocalIndexEdit(c, &edit)); err == nil {
			_, err = h.applyEdit(t, c, &edit, func(*revtree.Leaf) (routing.State, error) { return h.routeUnseenBranch(c, write) })
		}
		return err
	})
}

// computeEditID returns the id that edit, which has no stubs, gets as a child of parent.
func computeEditID(parent revtree.RevisionID, edit *Edit) (revtree.RevisionID, error) {
	attachments, err := buildAttachments(edit, parent.Generation()+1, nil, nil)
	return document.ComputeRevisionID(parent, edit.Deleted, edit.Body, attachments), err
}

// findRepeatedEdit returns the revision with which h has created or moved the document outside its own channels, if that has the
// content of edit, or else the zero value. The content of an earlier revision is a new edit, and h must not test guesses of a later one.
func (h *Handle) findRepeatedEdit(state *revtree.State, edit *Edit) (revtree.RevisionID, error) {
	for _, assignment := range state.Routing().Assignments {
		if assignment.Author == "" || assignment.Author != h.access.Name || slices.ContainsFunc(assignment.Channels, func(channel string) bool { return h.read.Contains([]byte(channel)) }) {
			continue
		}
		for id, parent := range state.Revisions() {
			if id.RoutingRevision() != assignment.Revision && (assignment.Number > 0 || id.Generation() > 1) {
				continue
			}
			if computed, err := computeEditID(parent, edit); err != nil || computed == id {
				return id, err
			}
		}
	}
	return revtree.RevisionID{}, nil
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
