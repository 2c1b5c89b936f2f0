// Package edit implements the writes of a client. The Go API and the HTTP API both call it, so
// that they apply the same rules and produce the same revisions.
package edit

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// ErrDeleted reports an operation that needs a live revision but finds a tombstone. It wraps store.ErrNotFound.
var ErrDeleted = fmt.Errorf("%w: it is deleted", store.ErrNotFound)

// An Editor writes to one database with the grants of its Handle.
type Editor struct {
	Handle *store.Handle
	// Logger is required only for replicated edits.
	Logger *slog.Logger
}

// Convert returns the edit of a parsed document, without its attachments.
func Convert(parsed *document.Parsed) store.Edit {
	return store.Edit{ID: parsed.ID, Parent: parsed.Revision, Deleted: parsed.Deleted, Body: parsed.Body, Channels: parsed.Channels, Routing: parsed.Routing}
}

// Write is store.Handle.Write with the rules for new edits. A replicated edit is exempt from them,
// because its revision already exists elsewhere.
func (e Editor) Write(edits []store.Edit) ([]store.WriteResult, error) {
	accepted, refusals := edits, map[int]error{}
	for index := range edits {
		if err := e.checkEdit(&edits[index]); err != nil {
			refusals[index] = err
		}
	}
	if len(refusals) > 0 {
		accepted = nil
		for index := range edits {
			if refusals[index] == nil {
				accepted = append(accepted, edits[index])
			}
		}
	}
	written, err := e.Handle.Write(accepted)
	e.logValidationFunctions(accepted, written)
	if err != nil || len(refusals) == 0 {
		return written, err
	}
	results := make([]store.WriteResult, len(edits))
	for index := range results {
		results[index].Err = refusals[index]
		if refusals[index] == nil {
			results[index], written = written[0], written[1:]
		}
	}
	return results, nil
}

func (e Editor) checkEdit(edit *store.Edit) error {
	if edit.Path != nil {
		return nil
	}
	if HasValidationFunction(edit) {
		return ErrValidationFunction
	}
	for _, channel := range edit.Channels {
		if err := e.checkChannelName(edit.ID, channel); err != nil {
			return err
		}
	}
	return nil
}

// checkChannelName refuses to start a channel that a comma-separated list cannot name. One that
// already has documents, from replication, stays usable.
func (e Editor) checkChannelName(id, channel string) error {
	if !strings.Contains(channel, ",") && strings.TrimSpace(channel) == channel {
		return nil
	}
	isUsed, err := IsChannelUsed(e.Handle, channel)
	if err != nil || isUsed || slices.Contains(e.Handle.Access().Write, channel) {
		return err
	}
	// The document may be in a channel that the handle cannot scan.
	err = e.Handle.View(id, func(d *store.Document) error {
		for _, leaf := range d.State.Leaves() {
			isUsed = isUsed || slices.Contains(leaf.Channels, channel)
		}
		return nil
	})
	if isUsed || err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return fmt.Errorf("%w: the name of the new channel %q has a comma, or white space at an end", store.ErrInvalidArgument, channel)
}

// IsChannelUsed reports whether handle may read channel, and a document is or was in it.
func IsChannelUsed(handle *store.Handle, channel string) (bool, error) {
	page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{Channel: channel}}, Limit: 1})
	if errors.Is(err, store.ErrForbidden) {
		return false, nil
	}
	return len(page.Entries) > 0, err
}

// Put writes one edit and returns its revision.
func (e Editor) Put(edit store.Edit) (revtree.RevisionID, error) {
	results, err := e.Write([]store.Edit{edit})
	if err != nil {
		return revtree.RevisionID{}, err
	}
	return results[0].Revision, results[0].Err
}

// PrepareDeletion returns the edit that Delete writes.
func (e Editor) PrepareDeletion(id string, parent revtree.RevisionID) (store.Edit, error) {
	if err := document.ValidateID(id); err != nil {
		return store.Edit{}, err
	}
	return store.Edit{ID: id, Parent: parent, Deleted: true}, e.Handle.View(id, func(d *store.Document) error {
		switch leaf, err := d.State.ResolveParent(parent); {
		case err != nil:
			return err
		case leaf.Deleted:
			return ErrDeleted
		}
		return nil
	})
}

// Delete replaces the live leaf parent with a tombstone. It returns store.ErrNotFound if the document
// is absent, ErrDeleted if parent is a tombstone, and store.ErrConflict if parent is no leaf.
func (e Editor) Delete(id string, parent revtree.RevisionID) (revtree.RevisionID, error) {
	deletion, err := e.PrepareDeletion(id, parent)
	if err != nil {
		return revtree.RevisionID{}, err
	}
	return e.Put(deletion)
}

// viewParent visits the leaf parent. It returns store.ErrNotFound if the document is absent, and
// store.ErrConflict if parent is no leaf.
func (e Editor) viewParent(id string, parent revtree.RevisionID, visit func(*store.Document, *revtree.Leaf) error) error {
	return e.Handle.View(id, func(d *store.Document) error {
		leaf := d.State.Leaf(parent)
		if leaf == nil {
			return store.ErrConflict
		}
		return visit(d, leaf)
	})
}

// checkCreation converts the error of a view of an absent document, which only an edit without a parent may write.
func checkCreation(parent revtree.RevisionID, viewError error) error {
	switch {
	case !errors.Is(viewError, store.ErrNotFound):
		return viewError
	case !parent.IsZero():
		return store.ErrConflict
	}
	return nil
}

// CopyBody returns an edit that extends leaf with the same body and no attachments. It stays valid after the view of d ends.
func CopyBody(d *store.Document, leaf *revtree.Leaf) (store.Edit, error) {
	leaf, err := d.LoadLeaf(leaf)
	if err != nil {
		return store.Edit{}, err
	}
	edit := store.Edit{ID: d.ID, Parent: leaf.ID, Body: slices.Clone(leaf.Body)}
	for _, channel := range leaf.Channels {
		edit.Channels = append(edit.Channels, strings.Clone(channel))
	}
	return edit, nil
}
