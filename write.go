package coppice

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Edit is one write of [DB.Write].
type Edit struct {
	ID string
	// Parent is the current revision that the edit replaces, or "" to create the document.
	Parent string
	// Body is as for [DB.Put]. It is unused if Deleted is set.
	Body    any
	Deleted bool
}

// NewAttachment is a file for [DB.Save].
type NewAttachment struct {
	Name, ContentType string
	// Content is streamed, up to 1 GiB. Nil removes the attachment.
	Content io.Reader
}

// WriteResult is the outcome of one [Edit]: the new revision, or an error.
type WriteResult struct {
	Revision string
	Err      error
}

// Put replaces the revision parent, or creates the document if parent is "", and returns the
// new revision. It keeps the attachments of parent.
//
// body is JSON text as []byte or [json.RawMessage], or a value for [json.Marshal]. It must be an
// object. Top-level member names that start with an underscore are reserved.
func (db *DB) Put(id, parent string, body any) (revision string, err error) {
	return db.writeOne(Edit{ID: id, Parent: parent, Body: body})
}

// Save is [DB.Put] that also adds, replaces or removes attachments. Either one revision has all of it, or nothing is stored.
func (db *DB) Save(id, parent string, body any, attachments ...NewAttachment) (revision string, err error) {
	return db.editDocument("write", id, "", func(editor edit.Editor, none revtree.RevisionID) (revtree.RevisionID, error) {
		prepared, err := prepareEdit(editor, Edit{ID: id, Parent: parent, Body: body})
		if err != nil {
			return none, err
		}
		for _, attachment := range attachments {
			if attachment.Content == nil {
				if !edit.RemoveAttachment(&prepared, attachment.Name) {
					return none, fmt.Errorf("%w: %q", edit.ErrAttachmentNotFound, attachment.Name)
				}
				continue
			}
			release, err := editor.AddAttachment(&prepared, document.AttachmentInput{Name: attachment.Name, ContentType: attachment.ContentType}, attachment.Content)
			if err != nil {
				return none, err
			}
			defer release()
		}
		return editor.Put(prepared)
	})
}

// Delete replaces the revision parent with a tombstone, which syncs like any other edit.
// If the document has conflicts, another leaf becomes the winner. If the document is absent or
// parent is a tombstone, the error is [ErrNotFound].
func (db *DB) Delete(id, parent string) (revision string, err error) {
	return db.writeOne(Edit{ID: id, Parent: parent, Deleted: true})
}

func (db *DB) writeOne(requested Edit) (string, error) {
	results, err := db.Write([]Edit{requested})
	if err != nil {
		return "", err
	}
	return results[0].Revision, results[0].Err
}

// Write applies edits in order and returns one result for each. The edits share disk flushes
// but are no transaction: each succeeds or fails alone. After a non-nil err, any of them
// may have been stored.
func (db *DB) Write(edits []Edit) (results []WriteResult, err error) {
	handle, err := db.getHandle()
	if err != nil {
		return nil, err
	}
	editor := edit.Editor{Handle: handle}
	results = make([]WriteResult, len(edits))
	prepared, indexes := make([]store.Edit, 0, len(edits)), make([]int, 0, len(edits))
	for index, requested := range edits {
		storeEdit, err := prepareEdit(editor, requested)
		results[index].Err = wrapDocumentError("write", requested.ID, err)
		if err == nil {
			prepared, indexes = append(prepared, storeEdit), append(indexes, index)
		}
	}
	written, err := editor.Write(prepared)
	if err != nil {
		return nil, err
	}
	for position, result := range written {
		results[indexes[position]] = WriteResult{result.Revision.String(), wrapDocumentError("write", prepared[position].ID, result.Err)}
	}
	return results, nil
}

// editDocument runs one operation of an editor on the revision parent, which may be "".
func (db *DB) editDocument(operation, id, parent string, run func(edit.Editor, revtree.RevisionID) (revtree.RevisionID, error)) (string, error) {
	handle, err := db.getHandle()
	var revision revtree.RevisionID
	if err == nil && parent != "" {
		revision, err = parseRevision(parent)
	}
	if err == nil {
		revision, err = run(edit.Editor{Handle: handle}, revision)
	}
	return revision.String(), wrapDocumentError(operation, id, err)
}

func prepareEdit(editor edit.Editor, requested Edit) (prepared store.Edit, err error) {
	var parent revtree.RevisionID
	if err = document.ValidateID(requested.ID); err == nil && (requested.Parent != "" || requested.Deleted) {
		parent, err = parseRevision(requested.Parent)
	}
	if err != nil {
		return prepared, err
	}
	if requested.Deleted {
		return editor.PrepareDeletion(requested.ID, parent)
	}
	if prepared, err = parseBody(requested.Body); err != nil {
		return prepared, err
	}
	prepared.ID, prepared.Parent = requested.ID, parent
	err = editor.KeepAttachments(&prepared)
	return prepared, err
}

func parseRevision(text string) (revtree.RevisionID, error) {
	revision, err := revtree.ParseRevisionID(text)
	if err != nil {
		return revision, wrapInvalid(err)
	}
	return revision, nil
}

// parseBody returns an edit that has only body.
func parseBody(body any) (content store.Edit, err error) {
	text, err := encodeJSON(body)
	if err != nil {
		return content, err
	}
	parsed, err := document.Parse(text)
	if err != nil {
		return content, wrapInvalid(err)
	}
	if name := document.FindReservedMember(text); name != "" {
		return content, fmt.Errorf("%w: body has the reserved member %s", ErrInvalid, name)
	}
	return edit.Convert(&parsed), nil
}

// encodeJSON returns JSON text as it is, and marshals any other value.
func encodeJSON(value any) ([]byte, error) {
	switch text := value.(type) {
	case []byte:
		return text, nil
	case json.RawMessage:
		return text, nil
	}
	text, err := json.Marshal(value)
	if err != nil {
		return nil, wrapInvalid(err)
	}
	return text, nil
}
