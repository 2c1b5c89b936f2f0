package httpapi

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

type treeDot struct {
	Writer  string `json:"writer"` // hexadecimal, because JavaScript rounds 64-bit numbers
	Counter uint64 `json:"counter"`
}

type treeLeaf struct {
	Revision revtree.RevisionID `json:"rev"`
	Deleted  bool               `json:"deleted"`
	Channels []string           `json:"channels"`
	Dots     []treeDot          `json:"dots"`
}

type treeRevision struct {
	Revision revtree.RevisionID `json:"rev"`
	Parent   revtree.RevisionID `json:"parent,omitzero"` // absent for a root; above generation 1 the parent was pruned
}

type treeResponse struct {
	ID              string             `json:"id"`
	Winner          revtree.RevisionID `json:"winner"`
	Leaves          []treeLeaf         `json:"leaves"` // winner first
	Revisions       []treeRevision     `json:"revisions"`
	Summary         []treeDot          `json:"summary"`
	DeleteConflict  bool               `json:"delete_conflict,omitzero"`
	ChannelConflict bool               `json:"channel_conflict,omitzero"`
	// Channels is the current channels, which in a conflict need not be the winner's channels.
	Channels       []string `json:"channels"`
	ChannelHistory []string `json:"channel_history,omitempty"`
}

func convertDots(dots []revtree.Dot) []treeDot {
	converted := make([]treeDot, len(dots))
	for index, dot := range dots {
		converted[index] = treeDot{fmt.Sprintf("%016x", uint64(dot.Writer)), dot.Ordinal()}
	}
	return converted
}

func (h *documentReader) getTree() error {
	err := h.handle.View(h.documentID, func(d *store.Document) error {
		conflicts := d.State.Conflicts()
		tree := treeResponse{
			ID: d.ID, Winner: d.State.Winner().ID, Summary: convertDots(d.State.ListWriterEntries()),
			DeleteConflict: conflicts.HasDeleteConflict, ChannelConflict: conflicts.HasChannelConflict, Channels: d.State.CurrentChannels(),
		}
		if h.access.ReadAll {
			tree.ChannelHistory = d.State.Routing().History
		}
		for _, leaf := range d.State.Leaves() {
			tree.Leaves = append(tree.Leaves, treeLeaf{leaf.ID, leaf.Deleted, leaf.Channels, convertDots(leaf.Dots)})
		}
		for revision, parent := range d.State.Revisions() {
			tree.Revisions = append(tree.Revisions, treeRevision{revision, parent})
		}
		slices.SortFunc(tree.Revisions, func(a, b treeRevision) int { return a.Revision.Compare(b.Revision) })
		return h.appendJSON(tree)
	})
	if err != nil {
		return err
	}
	return h.finish(http.StatusOK)
}
