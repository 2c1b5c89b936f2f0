package coppice

import (
	"encoding/json"
	"fmt"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Edit is one write of [DB.Write].
type Edit struct {
	ID string
	// Parent is the current revision that the edit replaces, or "" to create the document.
	Parent string
	// Body is as for [DB.Put]. It is ignored if Deleted is set.
	Body    any
	Deleted bool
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

// Delete replaces the revision parent with a tombstone, which syncs like any other edit.
// If the document has conflicts, another leaf becomes the winner.
func (db *DB) Delete(id, parent string) (revision string, err error) {
	return db.writeOne(Edit{ID: id, Parent: parent, Deleted: true})
}

func (db *DB) writeOne(edit Edit) (string, error) {
	results, err := db.Write([]Edit{edit})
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
	results = make([]WriteResult, len(edits))
	prepared, indexes := make([]store.Edit, 0, len(edits)), make([]int, 0, len(edits))
	for index, edit := range edits {
		storeEdit, err := prepareEdit(edit)
		if err == nil && !edit.Deleted && edit.Parent != "" {
			storeEdit.AttachmentStubs, err = db.listAttachmentStubs(edit.ID, storeEdit.Parent)
		}
		if results[index].Err = wrapDocumentError("write", edit.ID, err); err == nil {
			prepared, indexes = append(prepared, storeEdit), append(indexes, index)
		}
	}
	written, err := handle.Write(prepared)
	if err != nil {
		return nil, err
	}
	for position, result := range written {
		results[indexes[position]] = convertWriteResult(prepared[position].ID, result)
	}
	return results, nil
}

func convertWriteResult(id string, result store.WriteResult) WriteResult {
	if result.Err != nil {
		return WriteResult{Err: wrapDocumentError("write", id, result.Err)}
	}
	return WriteResult{Revision: result.Revision.String()}
}

// prepareEdit validates edit. The result has no attachments.
func prepareEdit(edit Edit) (prepared store.Edit, err error) {
	prepared = store.Edit{ID: edit.ID, Deleted: edit.Deleted, Body: []byte("{}")}
	if err := document.ValidateID(edit.ID); err != nil {
		return prepared, wrapInvalid(err)
	}
	if edit.Parent != "" || edit.Deleted {
		if prepared.Parent, err = parseRevision(edit.Parent); err != nil {
			return prepared, err
		}
	}
	if !edit.Deleted {
		prepared.Body, prepared.Channels, err = parseBody(edit.Body)
	}
	return prepared, err
}

func parseRevision(text string) (revtree.RevisionID, error) {
	revision, err := revtree.ParseRevisionID(text)
	if err != nil {
		return revision, wrapInvalid(err)
	}
	return revision, nil
}

func parseBody(body any) (compact []byte, channels []string, err error) {
	var text []byte
	switch value := body.(type) {
	case []byte:
		text = value
	case json.RawMessage:
		text = value
	default:
		if text, err = json.Marshal(body); err != nil {
			return nil, nil, wrapInvalid(err)
		}
	}
	parsed, err := document.Parse(text)
	if err != nil {
		return nil, nil, wrapInvalid(err)
	}
	if parsed.ID != "" || !parsed.Revision.IsZero() || parsed.Deleted || len(parsed.Attachments) > 0 {
		return nil, nil, fmt.Errorf("%w: body has a reserved member (_id, _rev, _deleted or _attachments)", ErrInvalid)
	}
	return parsed.Body, parsed.Channels, nil
}
