package history

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/editgraph"
)

// AttachmentContentType is the content type of every attachment in a record.
const AttachmentContentType = "application/octet-stream"

// computeRevision returns the id that a node must give to edit.
func computeRevision(edit Edit) string {
	parent, _ := revtree.ParseRevisionID(edit.Parent) // zero for a new document
	attachments := make([]revtree.Attachment, len(edit.Attachments))
	for index, attachment := range edit.Attachments {
		attachments[index] = revtree.Attachment{Name: attachment.Name, ContentType: AttachmentContentType}
		hash, _ := hex.DecodeString(attachment.SHA256) // An invalid hash gives an id that no reply matches.
		copy(attachments[index].SHA256[:], hash)
	}
	id := document.ComputeRevisionID(parent, edit.Deleted, []byte(edit.Body), attachments)
	if len(edit.mergedLosers) > 0 {
		id = revhistory.MarkRevisionID(id, revhistory.ManualMerge, edit.mergedLosers)
	}
	return id.String()
}

// markResolution gives the edits of a resolution the form that a node with history writes, if a reply has an id of that form.
func markResolution(operation *Operation, shownIDs map[string]bool) {
	edits := slices.Clone(operation.Edits)
	edits[0].mergedLosers = nil
	for _, tombstone := range edits[1:] {
		loser, _ := revtree.ParseRevisionID(tombstone.Parent)
		edits[0].mergedLosers = append(edits[0].mergedLosers, loser)
	}
	merge, _ := revtree.ParseRevisionID(computeRevision(edits[0]))
	for index, loser := range edits[0].mergedLosers {
		edits[index+1].Body = string(revhistory.BuildTombstone(loser, merge).Body)
	}
	if operation.Revision == merge.String() || slices.ContainsFunc(edits, func(edit Edit) bool { return shownIDs[computeRevision(edit)] }) {
		operation.Edits = edits
	}
}

// revision is a vertex of a document's edit graph.
type revision struct {
	Edit
	id         string
	generation int
	channels   []string
	parent     *revision
	children   []*revision
	// attempts are the writes of this revision that were not refused, earliest first. With more than
	// one, it may have entered the fleet twice, which the promise of no false conflict excludes.
	attempts []*Operation
	// The revision's subtree is graph.preorder[index:subtreeEnd].
	index, subtreeEnd int
}

func (r *revision) GetID() string        { return r.id }
func (r *revision) GetParent() *revision { return r.parent }
func (r *revision) GetGeneration() int   { return r.generation }
func (r *revision) String() string       { return r.toLeaf().String() }

func (r *revision) toLeaf() editgraph.Leaf { return editgraph.Leaf{ID: r.id, IsDeleted: r.Deleted} }

// isAncestorOf takes constant time, for the checks that test every revision of a graph.
func (r *revision) isAncestorOf(other *revision) bool {
	return r.index < other.index && other.index < r.subtreeEnd
}

// isOutside reports whether r names channels, and none of these.
func (r *revision) isOutside(channels []string) bool {
	return len(r.channels) > 0 && !intersects(r.channels, channels)
}

func compareWinners(first, second *revision) int {
	return editgraph.CompareWinners(first.toLeaf(), second.toLeaf())
}

// graph is the unpruned forest of every write to one document that may have been stored.
type graph struct {
	byID     map[string]*revision
	preorder []*revision
}

// buildGraph takes one document's operations in order of Start.
func buildGraph(operations []*Operation, shownIDs map[string]bool) *graph {
	g := &graph{byID: map[string]*revision{}}
	var tombstones []*revision
	var creations []*Operation
	addAttempt := func(id string, edit Edit, operation *Operation) {
		r := g.byID[id]
		if r == nil {
			r = &revision{Edit: edit, id: id, channels: edit.ListChannels()}
			g.byID[id] = r
			if r.Deleted {
				tombstones = append(tombstones, r)
			}
		}
		r.attempts = append(r.attempts, operation)
	}
	for _, operation := range operations {
		if operation.isRefused() {
			continue
		} else if operation.Kind == KindResolve {
			markResolution(operation, shownIDs)
		}
		for _, edit := range operation.Edits {
			addAttempt(computeRevision(edit), edit, operation)
			if edit.Parent == "" {
				creations = append(creations, operation)
			}
		}
	}
	// A write without a parent extends the winning tombstone if the node has one, and takes a branch id if the node has hidden or dropped the document.
	for _, operation := range creations {
		for _, tombstone := range tombstones {
			if edit := (Edit{Content: operation.Edits[0].Content, Parent: tombstone.id}); shownIDs[computeRevision(edit)] {
				addAttempt(computeRevision(edit), edit, operation)
			}
		}
		contentID, _ := revtree.ParseRevisionID(computeRevision(operation.Edits[0]))
		for id := range shownIDs {
			if strings.HasPrefix(id, "1-") && document.IsBranchID(id, contentID) {
				addAttempt(id, operation.Edits[0], operation)
			}
		}
	}
	var roots []*revision
	for _, r := range g.byID {
		r.parent = g.byID[r.Parent]
		if r.parent != nil {
			r.parent.children = append(r.parent.children, r)
		} else {
			roots = append(roots, r)
		}
	}
	g.numberSubtrees(roots, 1)
	return g
}

func (g *graph) numberSubtrees(revisions []*revision, generation int) {
	slices.SortFunc(revisions, func(a, b *revision) int { return strings.Compare(a.id, b.id) })
	for _, r := range revisions {
		r.index, r.generation = len(g.preorder), generation
		g.preorder = append(g.preorder, r)
		g.numberSubtrees(r.children, generation+1)
		r.subtreeEnd = len(g.preorder)
	}
}

// canLeave reports whether a write that began before deadline routes the document outside channels.
// Empty channels stand for all.
func (g *graph) canLeave(channels []string, deadline Time) bool {
	return len(channels) > 0 && slices.ContainsFunc(g.preorder, func(r *revision) bool {
		return r.isOutside(channels) && r.attempts[0].Start < deadline
	})
}

// canDrop reports whether a node that subscribes to channels may have dropped r before deadline: the
// document can leave, and some revision that is not a proper ancestor of r is no live revision in channels.
func (g *graph) canDrop(r *revision, channels []string, deadline Time) bool {
	return g.canLeave(channels, deadline) && slices.ContainsFunc(g.preorder, func(d *revision) bool {
		return (d.Deleted || d.isOutside(channels)) && !d.isAncestorOf(r) && d.attempts[0].Start < deadline
	})
}

type frontier = editgraph.Frontier[*revision]

func sortPreorder(revisions []*revision) []*revision {
	return slices.SortedFunc(slices.Values(revisions), func(a, b *revision) int { return a.index - b.index })
}
