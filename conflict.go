package coppice

import (
	"fmt"
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
)

// Conflicts iterates over the ids of the documents that have more than one live leaf or a delete
// conflict, in id order. A channel other than "" or "*" selects its documents. The loop may resolve them.
func (db *DB) Conflicts(channel string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		afterID := ""
		iteratePages(yield, func() (ids []string, isLast bool, err error) {
			handle, err := db.getHandle()
			if err != nil {
				return nil, true, err
			}
			entries, err := edit.ListConflicts(handle, channel, afterID, pageSize)
			for _, entry := range entries {
				ids, afterID = append(ids, entry.ID), entry.ID
			}
			return ids, len(entries) == 0, err
		})
	}
}

// Resolve ends a conflict atomically: it replaces leaves[0] with body and deletes the other leaves.
// leaves is the result of [DB.GetLeaves] in any order; if the document's live leaves have changed
// since, or a deletion has arrived, the error is [ErrConflict].
//
// The new revision gets the attachments listed in all of leaves; remove one from [Document.Attachments]
// to discard it. Of several with one name and different content, the first keeps the name, and each other
// one gets the start of its SHA-256 before the extension: "pump.jpg" becomes "pump-1a2b3c4d.jpg".
func (db *DB) Resolve(leaves []Document, body any) (revision string, err error) {
	if len(leaves) == 0 {
		return "", fmt.Errorf("%w: leaves is empty", ErrInvalid)
	}
	id := leaves[0].ID
	return db.editDocument("resolve", id, "", func(editor edit.Editor, none revtree.RevisionID) (revtree.RevisionID, error) {
		content, err := parseBody(body)
		revisions := make([]revtree.RevisionID, len(leaves))
		for index := 0; index < len(leaves) && err == nil; index++ {
			revisions[index], err = parseRevision(leaves[index].Revision)
		}
		tombstones := make([]revtree.RevisionID, len(leaves[0].tombstones))
		for index := 0; index < len(tombstones) && err == nil; index++ {
			tombstones[index], err = parseRevision(leaves[0].tombstones[index])
		}
		if err != nil {
			return none, err
		}
		return editor.Resolve(edit.Resolution{
			ID: id, Leaves: revisions, Content: &content, Tombstones: tombstones,
			// A Document that GetLeaves did not return has only the flag.
			OverridesAnyDeletion: leaves[0].HasDeleteConflict && len(tombstones) == 0,
			KeepsAttachment: func(index int, name string) bool {
				return slices.ContainsFunc(leaves[index].Attachments, func(listed Attachment) bool { return listed.Name == name })
			},
		})
	})
}
