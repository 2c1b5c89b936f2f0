package history

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/test/editgraph"
)

// checkReplies checks each reply by itself, and fills d.shown.
func (d *documentChecker) checkReplies() {
	checkedLeaves := map[int32]*revision{}
	for _, operation := range d.operations {
		if operation.Kind == KindRefusal {
			d.reportViolation("stalled document", operation, "%s", operation.Error) // The load writes within its grants.
		}
		if !operation.IsSuccessful() {
			continue
		}
		if operation.Edits != nil {
			d.checkAcknowledgement(operation)
			continue
		}
		var leaves []*revision
		for _, index := range operation.Leaves {
			r, isChecked := checkedLeaves[index]
			if !isChecked {
				r = d.checkLeaf(operation, &d.record.Leaves[index])
				checkedLeaves[index] = r
			}
			if r != nil {
				leaves = append(leaves, r)
			}
		}
		if len(leaves) > 0 {
			d.checkLeafSet(operation, leaves)
			d.shown[operation] = frontier{}.Union(leaves)
			d.checkVisibility(operation, d.shown[operation])
			d.checkSecrecy(operation, d.shown[operation])
		}
	}
}

func (d *documentChecker) checkAcknowledgement(operation *Operation) {
	d.report.Counts[CountAcknowledgedWrites]++
	written := d.graph.byID[operation.Revision]
	if written == nil || !slices.Contains(written.attempts, operation) {
		d.reportViolation("wrong revision id", operation, "got %s, expected %s", operation.Revision, computeRevision(operation.Edits[0]))
		return
	}
	revisions := []*revision{written}
	for _, edit := range operation.Edits[1:] {
		d.report.Counts["branches resolved"]++
		revisions = append(revisions, d.graph.byID[computeRevision(edit)])
	}
	d.shown[operation] = frontier{}.Union(revisions)
	if operation.Credential == "" {
		return
	}
	for _, channel := range written.channels {
		wasInHistory := func(r *revision) bool {
			return r != written && r.attempts[0].Start < operation.End && slices.Contains(r.channels, channel)
		}
		if !slices.Contains(d.credentials[operation.Credential].Write, channel) && !slices.ContainsFunc(d.graph.preorder, wasInHistory) {
			d.reportViolation("write outside grant", operation, "%v adds channel %s", written, channel)
		}
	}
}

// checkLeaf returns nil if no client may have written leaf.
func (d *documentChecker) checkLeaf(operation *Operation, leaf *Leaf) *revision {
	r := d.graph.byID[leaf.Revision]
	if r == nil {
		d.reportViolation("unknown leaf", operation, "%s was never written, or its write was refused", leaf.Revision)
		return nil
	}
	if operation.Kind != KindRead {
		return r
	}
	isSameAttachment := func(actual, expected Attachment) bool {
		if actual.SHA256 == "" {
			expected.SHA256 = ""
		} else {
			d.report.Counts[CountAttachments]++
		}
		return actual == expected
	}
	if leaf.Deleted != r.Deleted || leaf.Body != r.Body || !slices.EqualFunc(leaf.Attachments, r.Attachments, isSameAttachment) {
		d.reportViolation("wrong content", operation, "%v is %v, expected %v", r, leaf.Content, r.Content)
	}
	if !editgraph.HasPath(r.parent, leaf.Ancestors) {
		d.reportViolation("wrong path", operation, "%v has the ancestors %v", r, leaf.Ancestors)
	}
	return r
}

func (d *documentChecker) checkLeafSet(operation *Operation, leaves []*revision) {
	if operation.Kind == KindReadWinner && slices.MinFunc(leaves, compareWinners) != leaves[0] {
		d.reportViolation("wrong winner", operation, "got %v among %v", leaves[0], leaves)
	}
	sorted := sortPreorder(leaves)
	for index, r := range sorted[:len(sorted)-1] {
		switch next := sorted[index+1]; {
		case r == next:
			d.reportViolation("duplicate leaf", operation, "%v", r)
		case !r.isAncestorOf(next):
		case len(r.attempts) == 1, operation.Start >= d.record.FinalReadsStart:
			d.reportViolation("false conflict", operation, "leaf %v is an ancestor of leaf %v", r, next)
		default: // Only a fingerprint links the two, which the node may get later.
			d.report.Counts["reads with an ancestor leaf that was written twice"]++
		}
	}
	if countLive(leaves) > 1 {
		d.report.Counts[CountConflictReads]++
	}
	if leaf := d.record.Leaves[operation.Leaves[0]]; operation.Kind == KindRead && len(leaf.Ancestors)+1 < leaves[0].generation {
		d.report.Counts[CountPrunedReads]++
	}
	d.report.Counts["most leaves of a document"] = max(d.report.Counts["most leaves of a document"], len(leaves))
	d.report.Counts["highest generation"] = max(d.report.Counts["highest generation"], leaves[0].generation)
}

func countLive(leaves []*revision) (count int) {
	for _, r := range leaves {
		if !r.Deleted {
			count++
		}
	}
	return count
}

// hasLiveLeafIn reports whether leaves route the document to channels. Empty channels stand for all.
func hasLiveLeafIn(leaves []*revision, channels []string) bool {
	return slices.ContainsFunc(leaves, func(r *revision) bool { return !r.Deleted && (len(channels) == 0 || intersects(r.channels, channels)) })
}

func (d *documentChecker) checkVisibility(operation *Operation, leaves frontier) {
	if operation.Credential != "" {
		d.report.Counts["device reads answered"]++
		if grant := d.credentials[operation.Credential].Read; !d.mayRouteTo(leaves, grant) {
			d.reportViolation("leak", operation, "the leaves %v cannot be routed to the grant %v", leaves, grant)
		}
	}
	node := d.nodes[operation.Node]
	if len(node.Channels) == 0 || node.ForwardsForeignDocuments {
		return
	}
	// A live leaf in other channels arrives only beside a leaf in the node's own.
	for _, leaf := range leaves {
		if !leaf.Deleted && leaf.isOutside(node.Channels) && !hasLiveLeafIn(leaves, node.Channels) && !d.mayReceive(node, leaf, operation.End) &&
			(len(leaves) == 1 && !d.mayRouteTo(leaves, node.Channels) || len(leaves) > 1 && !d.hasIneffectiveMove(leaf, node.Channels)) {
			d.reportViolation("leak", operation, "%v of channels %v was never in a state of the subscription %v", leaf, leaf.channels, node.Channels)
		}
	}
}

// mayReceive reports whether leaf was written within node's channels, or can have shared a state with
// a revision in them.
func (d *documentChecker) mayReceive(node Node, leaf *revision, deadline Time) bool {
	writer := d.nodes[leaf.attempts[0].Node]
	if writer.Name == node.Name || slices.Contains(writer.Servers, node.Name) {
		return true
	}
	return slices.ContainsFunc(d.graph.preorder, func(r *revision) bool {
		return intersects(r.channels, node.Channels) && !r.isAncestorOf(leaf) && r.attempts[0].Start < deadline
	})
}

// hasIneffectiveMove reports whether leaf has left channels through a write by a node that does not
// read them. Such a write changes no current channels once another node has edited the document.
func (d *documentChecker) hasIneffectiveMove(leaf *revision, channels []string) bool {
	r := leaf
	for r.parent != nil && !intersects(r.parent.channels, channels) {
		r = r.parent
	}
	return d.isWrittenByFormerHolder(r)
}

func describeWrite(r *revision) string {
	return fmt.Sprintf("%v (channels %v, written on %s at %v)", r, r.channels, r.attempts[0].Node, r.attempts[0].Start)
}
