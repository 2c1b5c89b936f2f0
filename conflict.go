package coppice

import (
	"fmt"
	"iter"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Conflicts iterates over the ids of the documents that have more than one live leaf, in id
// order. A channel other than "" selects its documents. The loop may resolve them.
func (db *DB) Conflicts(channel string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		afterID := ""
		iteratePages(yield, func() (ids []string, isLast bool, err error) {
			handle, err := db.getHandle()
			if err != nil {
				return nil, true, err
			}
			entries, err := handle.ListConflicts(channel, afterID, pageSize)
			for _, entry := range entries {
				ids, afterID = append(ids, entry.ID), entry.ID
			}
			return ids, len(entries) == 0, err
		})
	}
}

// Resolve ends a conflict atomically: it replaces leaves[0] with body and deletes the other leaves.
// leaves is the result of [DB.GetLeaves] in any order; if the document's live leaves have changed
// since, the error is [ErrConflict].
//
// The new revision gets the attachments listed in all of leaves. Of several with one name, it gets the first.
func (db *DB) Resolve(leaves []Document, body any) (revision string, err error) {
	if len(leaves) == 0 {
		return "", fmt.Errorf("%w: leaves is empty", ErrInvalid)
	}
	id := leaves[0].ID
	resolved, err := db.resolveLeaves(leaves, body)
	if err != nil {
		return "", wrapDocumentError("resolve", id, err)
	}
	return resolved.String(), nil
}

func (db *DB) resolveLeaves(leaves []Document, body any) (resolved revtree.RevisionID, err error) {
	edit, err := prepareEdit(Edit{ID: leaves[0].ID, Parent: leaves[0].Revision, Body: body})
	if err != nil {
		return resolved, err
	}
	expected := make([]revtree.RevisionID, len(leaves))
	for index, leaf := range leaves {
		if expected[index], err = parseRevision(leaf.Revision); err != nil {
			return resolved, err
		}
	}
	err = db.viewParent(edit.ID, edit.Parent, func(stored *store.Document, _ *revtree.Leaf) error {
		edit.Attachments, err = collectAttachments(stored.State, leaves, expected)
		return err
	})
	if err != nil {
		return resolved, err
	}
	handle, err := db.getHandle()
	if err != nil {
		return resolved, err
	}
	for _, attachment := range edit.Attachments {
		_, release, isPresent := handle.Database().Blobs().Pin(attachment.SHA256)
		if !isPresent {
			return resolved, fmt.Errorf("attachment %q: %w", attachment.Name, ErrConflict)
		}
		defer release()
	}
	return handle.Resolve(edit.ID, expected, edit)
}

// collectAttachments returns the stored form of the first attachment of each name that leaves list.
func collectAttachments(state *revtree.State, leaves []Document, revisions []revtree.RevisionID) ([]revtree.Attachment, error) {
	var attachments []revtree.Attachment
	sourceIndexes := map[string]int{}
	for index, leaf := range leaves {
		for _, listed := range leaf.Attachments {
			if _, found := sourceIndexes[listed.Name]; !found {
				sourceIndexes[listed.Name] = index
			}
		}
		stored := state.Leaf(revisions[index])
		if stored == nil {
			return nil, ErrConflict
		}
		for _, attachment := range stored.Attachments {
			if sourceIndex, found := sourceIndexes[attachment.Name]; found && sourceIndex == index {
				if index > 0 {
					attachment.RevisionPosition = 0 // new on the surviving branch
				}
				attachments = append(attachments, attachment)
			}
		}
	}
	return attachments, nil
}
