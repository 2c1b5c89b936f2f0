package coppice

import (
	"bytes"
	"encoding/json"
	"iter"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// pageSize bounds the entries that an iterator reads at a time.
const pageSize = 256

// Document is one current revision of a document.
type Document struct {
	ID       string
	Revision string
	// Body is a JSON object. Its numbers are exactly as they were written.
	Body        json.RawMessage
	Attachments []Attachment
	// HasConflicts tells that the document has other live leaves, see [DB.GetLeaves], a delete conflict or a channel conflict.
	HasConflicts bool
	// HasDeleteConflict tells that one node deleted the document while another edited it. It lasts
	// until [DB.Resolve] keeps the edit or [DB.Delete] repeats the deletion.
	HasDeleteConflict bool
	// HasChannelConflict tells that no live leaf names the document's current channels, as after a move that was overruled.
	// It lasts until [DB.Resolve].
	HasChannelConflict bool

	// tombstones lists the deleted leaves of a delete conflict, which [DB.Resolve] may override.
	tombstones []string
}

// Decode unmarshals the body into value with encoding/json.
func (d Document) Decode(value any) error { return json.Unmarshal(d.Body, value) }

// loadDocument copies leaf out of stored, which is valid only during a view.
func loadDocument(stored *store.Document, leaf *revtree.Leaf) (Document, error) {
	if leaf == nil || leaf.Deleted {
		return Document{}, ErrNotFound
	}
	leaf, err := stored.LoadLeaf(leaf)
	if err != nil {
		return Document{}, err
	}
	return newDocument(stored.ID, stored.State, leaf, bytes.Clone(leaf.Body)), nil
}

func newDocument(id string, state *revtree.State, leaf *revtree.Leaf, body []byte) Document {
	conflicts := state.Conflicts()
	return Document{
		ID: id, Revision: leaf.ID.String(), Body: body, Attachments: convertAttachments(leaf.Attachments),
		HasConflicts: state.IsConflicted(), HasDeleteConflict: conflicts.HasDeleteConflict, HasChannelConflict: conflicts.HasChannelConflict,
	}
}

func (db *DB) viewDocument(id string, visit func(*store.Document) error) error {
	handle, err := db.getHandle()
	if err != nil {
		return err
	}
	return handle.View(id, visit)
}

// Get returns the winning revision of a document, or [ErrNotFound].
func (db *DB) Get(id string) (Document, error) {
	var winner Document
	handle, err := db.getHandle()
	if err == nil {
		err = handle.ViewWinner(id, func(stored *store.Document) (err error) {
			winner, err = loadDocument(stored, stored.State.Winner())
			return err
		})
	}
	return winner, wrapDocumentError("get", id, err)
}

// GetLeaves returns the live leaves of a document, winner first, or [ErrNotFound].
// More than one leaf is a conflict. A delete conflict may have only one.
func (db *DB) GetLeaves(id string) ([]Document, error) {
	var leaves []Document
	err := db.viewDocument(id, func(stored *store.Document) error {
		if stored.State.LiveLeafCount() == 0 {
			return ErrNotFound
		}
		tombstones := listConflictingTombstones(stored.State)
		for _, leaf := range stored.State.Leaves()[:stored.State.LiveLeafCount()] {
			loaded, err := loadDocument(stored, leaf)
			if err != nil {
				return err
			}
			loaded.tombstones = tombstones
			leaves = append(leaves, loaded)
		}
		return nil
	})
	if err != nil {
		return nil, wrapDocumentError("get", id, err)
	}
	return leaves, nil
}

func listConflictingTombstones(state *revtree.State) (tombstones []string) {
	if state.HasDeleteConflict() {
		for _, leaf := range state.Leaves()[state.LiveLeafCount():] {
			tombstones = append(tombstones, leaf.ID.String())
		}
	}
	return tombstones
}

// iteratePages yields the items of successive pages until readPage reports the last one or fails.
// No lock or snapshot is held while the caller's loop body runs.
func iteratePages[T any](yield func(T, error) bool, readPage func() (items []T, isLast bool, err error)) {
	for {
		items, isLast, err := readPage()
		if err != nil {
			var zero T
			yield(zero, err)
			return
		}
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
		if isLast {
			return
		}
	}
}

// Documents iterates over the winners of the live documents whose id starts with prefix, in
// id order. It is no snapshot: the loop may write. An error ends the iteration.
func (db *DB) Documents(prefix string) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		// No UTF-8 text contains the byte 0xff.
		start, end := prefix, prefix+"\xff"
		iteratePages(yield, func() (documents []Document, isLast bool, err error) {
			handle, err := db.getHandle()
			if err != nil {
				return nil, true, err
			}
			var ids []string
			err = handle.ListDocuments(store.IDRange{Start: &start, End: &end}, func(entry store.Entry) bool {
				ids = append(ids, entry.ID)
				return len(ids) < pageSize/8 // a page holds bodies of up to 8 MB each
			})
			if err != nil || len(ids) == 0 {
				return nil, true, err
			}
			start = ids[len(ids)-1] + "\x00"
			err = handle.ViewMany(ids, func(_ int, stored *store.Document) error {
				if stored == nil || stored.State.LiveLeafCount() == 0 {
					return nil
				}
				winner, err := loadDocument(stored, stored.State.Winner())
				documents = append(documents, winner)
				return err
			})
			return documents, false, err
		})
	}
}
