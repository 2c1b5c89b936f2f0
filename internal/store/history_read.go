package store

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Bounds of what one graph holds. It has the newest records, and the first leaves have their bodies. The rest is unknown to it.
const (
	maxGraphRecordCount = 50_000
	maxGraphBytes       = 64 << 20
)

// readHistory returns the newest records of id, by ascending generation.
func (r *reader) readHistory(id string) (records []revhistory.Record, err error) {
	bounds, byteCount := kv.NewPrefixRange(r.database.buildHistoryPrefix(id)), 0
	bounds.Descending = true
	err = r.scan(bounds, func(_, value []byte) error {
		if byteCount += len(value); byteCount > maxGraphBytes || len(records) == maxGraphRecordCount {
			return kv.ErrStopIteration
		}
		if stored, isValid := r.database.decodeStoredRecord(id, value); isValid {
			records = append(records, stored.Record)
		}
		return nil
	})
	slices.Reverse(records)
	return records, err
}

// A documentHistory is everything that this node knows about the revisions of a document. It refers to no shared memory.
type documentHistory struct {
	*revhistory.Graph
	tree       loadedTree
	conditions revhistory.Conditions
}

// loadHistory retains state.
func (r *reader) loadHistory(id string, state *revtree.State) (history documentHistory, err error) {
	history.tree = loadedTree{State: state, leaves: state.Leaves()}
	loader, byteCount := Document{ID: id, reader: r}, 0
	for index := 0; index < len(history.tree.leaves) && byteCount < maxGraphBytes; index++ {
		if history.tree.leaves[index], err = loader.LoadLeaf(history.tree.leaves[index]); err != nil {
			return history, err
		}
		byteCount += len(history.tree.leaves[index].Body)
	}
	records, err := r.readHistory(id)
	history.Graph = revhistory.NewGraph(history.tree, records, r.database.Policy())
	history.conditions = revhistory.Conditions{Channels: state.CurrentChannels(), HasDeleteConflict: state.HasDeleteConflict()}
	for _, leaf := range history.tree.leaves {
		if leaf.Deleted && slices.Contains(state.Routing().Deletions, routing.Deletion{Revision: leaf.ID.RoutingRevision()}) {
			history.conditions.Deletions = append(history.conditions.Deletions, leaf.ID)
		} else if leaf.Deleted && slices.ContainsFunc(state.Routing().Deletions, func(mark routing.Deletion) bool { return mark.Revision == leaf.ID.RoutingRevision() }) {
			history.conditions.OverriddenDeletions = append(history.conditions.OverriddenDeletions, leaf.ID)
		}
	}
	return history, err
}

// readDocumentHistory hides each replaced revision whose body names no channel that h may read.
func (h *Handle) readDocumentHistory(id string) (history documentHistory, err error) {
	if err := document.ValidateID(id); err != nil {
		return history, err
	}
	err = h.database.readLocked(id, func(r *reader, pointer *layout.Header) error {
		if err := h.checkStaleRead(id, pointer); err != nil {
			return err
		}
		if !h.canRead(pointer) {
			return ErrNotFound
		}
		state, err := r.loadPrivateState(id, pointer)
		if err != nil {
			return h.database.noteReadError(id, err)
		}
		history, err = r.loadHistory(id, state)
		return err
	})
	if err == nil && !h.access.ReadAll {
		history.RestrictToReader(func(channels []string) bool {
			return slices.ContainsFunc(channels, func(channel string) bool { return h.read.Contains([]byte(channel)) })
		})
	}
	return history, err
}

// A Diff explains the conflicts of one document.
type Diff struct {
	Winner revtree.RevisionID
	Rows   []revhistory.DiffRow
}

// GetDiff compares each live loser of id with the winner.
func (h *Handle) GetDiff(id string) (Diff, error) {
	return h.buildDiff(id, (*revhistory.Graph).ListDiffRows)
}

// GetMergeSteps is GetDiff with the rows of revhistory.Graph.ListMergeSteps.
func (h *Handle) GetMergeSteps(id string) (Diff, error) {
	return h.buildDiff(id, (*revhistory.Graph).ListMergeSteps)
}

func (h *Handle) buildDiff(id string, listRows func(*revhistory.Graph, revhistory.Conditions) []revhistory.DiffRow) (Diff, error) {
	history, err := h.readDocumentHistory(id)
	if err != nil {
		return Diff{}, err
	}
	return Diff{history.tree.leaves[0].ID, listRows(history.Graph, history.conditions)}, nil
}

// ListHistory is revhistory.Graph.ListRows for the document id.
func (h *Handle) ListHistory(id string, after revtree.RevisionID, limit int) (rows []revhistory.Row, hasMore bool, err error) {
	history, err := h.readDocumentHistory(id)
	if err != nil {
		return nil, false, err
	}
	rows, hasMore = history.ListRows(after, limit)
	return rows, hasMore, nil
}

// PlanRevert returns the edit of the winner that undoes the history row of revision, and the paths that it leaves.
// It returns ErrConflict while the document has a conflict, or a deletion other than revision.
func (h *Handle) PlanRevert(id string, revision revtree.RevisionID) (edit Edit, skipped []jsontext.Pointer, err error) {
	history, err := h.readDocumentHistory(id)
	if err != nil {
		return edit, nil, err
	} else if history.tree.IsConflicted() {
		return edit, nil, ErrConflict
	}
	current := history.selectRevertParent(revision)
	revert, isFound := history.PlanRevert(revision, current)
	if edit = (Edit{ID: id, Parent: current.ID, Body: revert.Body, Deleted: revert.IsDeletion}); !isFound {
		return edit, nil, fmt.Errorf("%w: this server's history of document %q lacks the changes of revision %s", ErrNotFound, id, revision)
	}
	if current.Deleted && current.ID != revision {
		return edit, nil, fmt.Errorf("%w: document %q is deleted; revert %s first", ErrConflict, id, current.ID)
	}
	for index := 0; index < len(current.Attachments) && !edit.Deleted; index++ {
		edit.AttachmentStubs = append(edit.AttachmentStubs, AttachmentStub{Name: current.Attachments[index].Name})
	}
	edit.Channels, err = document.ValidateBody(edit.Body)
	return edit, revert.Skipped, err
}

// selectRevertParent returns the live winner, or else the deletion, preferably revision. A tombstone that has ended a longer branch may win instead.
func (history documentHistory) selectRevertParent(revision revtree.RevisionID) *revtree.Leaf {
	candidates := history.tree.leaves
	if !candidates[0].Deleted {
		return candidates[0]
	}
	if deletions := history.conditions.Deletions; len(deletions) > 0 {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(leaf *revtree.Leaf) bool { return !slices.Contains(deletions, leaf.ID) })
	}
	return candidates[max(0, slices.IndexFunc(candidates, func(leaf *revtree.Leaf) bool { return leaf.ID == revision }))]
}
