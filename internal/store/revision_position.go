package store

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// The position of a stored attachment states that every ancestor from that generation on had the same content.
// Reads of superseded revisions and the stubs of atts_since rely on it. A client's revpos does not: PouchDB keeps
// that of a stub which it takes from another branch, and CouchDB's COPY that of another document.

// FindAttachmentAt returns the attachment name of revision, if that is a leaf or a descendant leaf has kept the attachment.
func FindAttachmentAt(state *revtree.State, revision revtree.RevisionID, name string) (revtree.Attachment, bool) {
	return findKeptAttachment(state.DescendantLeaves(revision), revision, name)
}

func findKeptAttachment(descendants []*revtree.Leaf, revision revtree.RevisionID, name string) (revtree.Attachment, bool) {
	for _, leaf := range descendants {
		attachment, isFound := FindStub(AttachmentStub{Name: name}, []*revtree.Leaf{leaf})
		if isFound && (leaf.ID == revision || attachment.RevisionPosition <= revision.Generation()) {
			return attachment, true
		}
	}
	return revtree.Attachment{}, false
}

// correctRevisionPositions raises each position of a replicated leaf with path that state contradicts.
// If the content of the ancestors is unknown, it raises that of content which another branch has.
func correctRevisionPositions(state *revtree.State, leaf *revtree.Leaf, path []revtree.RevisionID) {
	generation := leaf.ID.Generation()
	if state.LeafCount() == 0 || !slices.ContainsFunc(leaf.Attachments, func(a revtree.Attachment) bool { return a.RevisionPosition < generation }) {
		return
	}
	var ancestor revtree.RevisionID
	var descendants []*revtree.Leaf
	if index := slices.IndexFunc(path, state.Contains); index >= 0 {
		ancestor, descendants = path[index], state.DescendantLeaves(path[index])
	}
	for index := range leaf.Attachments {
		attachment := &leaf.Attachments[index]
		switch kept, isKept := findKeptAttachment(descendants, ancestor, attachment.Name); {
		case attachment.RevisionPosition >= generation:
		case isKept && kept.SHA256 == attachment.SHA256:
			attachment.RevisionPosition = max(attachment.RevisionPosition, min(kept.RevisionPosition, generation))
		case attachment.RevisionPosition <= ancestor.Generation() && (isKept || state.Leaf(ancestor) != nil):
			attachment.RevisionPosition = generation
		default:
			if _, isOfOtherBranch := FindStub(AttachmentStub{Name: attachment.Name, MD5: attachment.MD5}, state.Leaves()); isOfOtherBranch {
				attachment.RevisionPosition = generation
			}
		}
	}
}
