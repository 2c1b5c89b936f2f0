package couchclient

import (
	"context"
	"errors"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// A copy skips superseded revisions, so the store cannot tell which of two branches with different channels has changed them.
// The copy writes such leaves one by one, and marks those whose channels are former ones.

// A channelFork describes the stored document, for a pulled live leaf that starts a branch and names channels that no live leaf has.
type channelFork struct {
	currentChannels []string
	// currentPaths has the paths of the live leaves that name currentChannels, winner first.
	currentPaths [][]revtree.RevisionID
	// assignedGeneration is that of the revision that asked for currentChannels, or 0 if that was the first or is unknown.
	assignedGeneration uint64
	// isWinner tells that the pulled leaf precedes every stored live leaf in the winner order.
	isWinner bool
}

// findChannelFork returns nil unless revision is such a leaf, and a stored live leaf names the current channels.
func (p *puller) findChannelFork(revision *document.Parsed) (fork *channelFork) {
	// The write reports a document that is unreadable here.
	_ = p.local.View(revision.ID, func(d *store.Document) error {
		currentChannels := d.State.CurrentChannels()
		if revision.Deleted || slices.Equal(revision.Channels, currentChannels) {
			return nil
		}
		found := channelFork{currentChannels: slices.Clone(currentChannels), assignedGeneration: d.State.Routing().Current().Revision.Generation, isWinner: true}
		for _, leaf := range d.State.Leaves() {
			if slices.Contains(revision.Path, leaf.ID) || !leaf.Deleted && slices.Equal(leaf.Channels, revision.Channels) {
				return nil
			}
			found.isWinner = found.isWinner && (leaf.Deleted || revision.Revision.Compare(leaf.ID) > 0)
			if !leaf.Deleted && slices.Equal(leaf.Channels, currentChannels) {
				found.currentPaths = append(found.currentPaths, d.State.Path(leaf.ID))
			}
		}
		if len(found.currentPaths) > 0 {
			fork = &found
		}
		return nil
	})
	return fork
}

// findForkedIDs returns the documents whose live leaves in revisions differ in their channels, or include one with a channelFork.
func (p *puller) findForkedIDs(revisions []document.Parsed) map[string]bool {
	isForked, channelsByID := map[string]bool{}, map[string][]string{}
	for index := range revisions {
		revision := &revisions[index]
		if revision.Deleted || isForked[revision.ID] {
			continue
		}
		if channels, hasLeaf := channelsByID[revision.ID]; hasLeaf && !slices.Equal(channels, revision.Channels) || p.findChannelFork(revision) != nil {
			isForked[revision.ID] = true
		}
		channelsByID[revision.ID] = revision.Channels
	}
	return isForked
}

// hasFormerChannels returns store.Edit.HasFormerChannels for revision. The body of the common ancestor tells which branch has changed
// the channels. If both have, or the source lacks that body, a branch from before the current assignment moves the document only as its winner.
func (p *puller) hasFormerChannels(ctx context.Context, revision *document.Parsed) (bool, error) {
	fork := p.findChannelFork(revision)
	if fork == nil {
		return false, nil
	}
	currentPath, err := p.findUndeletedPath(ctx, revision.ID, fork.currentPaths)
	if currentPath == nil || err != nil {
		return false, err
	}
	ancestorID, found := findCommonAncestor(revision.Path, currentPath)
	if !found {
		return !fork.isWinner, nil
	}
	ancestors, err := p.readRevisions(ctx, url.Values{}, revisionReference{revision.ID, ancestorID.String()})
	hasAncestorChannels := func(channels []string) bool {
		return slices.ContainsFunc(ancestors, func(ancestor document.Parsed) bool {
			return ancestor.Revision == ancestorID && !ancestor.Deleted && slices.Equal(ancestor.Channels, channels)
		})
	}
	isMove := fork.isWinner || ancestorID.Generation() >= fork.assignedGeneration || hasAncestorChannels(fork.currentChannels)
	return !isMove || hasAncestorChannels(revision.Channels), err
}

// findUndeletedPath returns the first of paths whose leaf the source has not replaced by tombstones alone, or nil. Those are copied last.
func (p *puller) findUndeletedPath(ctx context.Context, id string, paths [][]revtree.RevisionID) ([]revtree.RevisionID, error) {
	for _, path := range paths {
		leaves, err := p.readRevisions(ctx, url.Values{"latest": {"true"}}, revisionReference{id, path[0].String()})
		if len(leaves) == 0 || slices.ContainsFunc(leaves, func(leaf document.Parsed) bool { return !leaf.Deleted }) {
			return path, err
		}
	}
	return nil, nil
}

// readRevisions returns the valid revisions with which _bulk_get answers reference under query, or a refusalError during an outage.
func (p *puller) readRevisions(ctx context.Context, query url.Values, reference revisionReference) (revisions []document.Parsed, err error) {
	err = p.remote.streamBulkGet(ctx, query, []revisionReference{reference}, func(_ revisionReference, data jsontext.Value, cause remote.StatusError) error {
		if isReadFailure(cause) {
			return refusalError{newAncestorError(reference, cause)}
		}
		if revision, err := document.Parse(data); err == nil {
			revisions = append(revisions, revision)
		}
		return nil
	})
	return revisions, err
}

// isReadFailure reports whether cause, from streamBulkGet, is the failure of a shard or a request, so that the source may have the revision.
func isReadFailure(cause remote.StatusError) bool {
	return cause.StatusCode != 0 || cause.Kind == shardErrorKind
}

func newAncestorError(reference revisionReference, cause remote.StatusError) error {
	return errors.New("the source cannot supply revision " + reference.Revision + ", whose channels are compared: " + cause.Kind + ": " + cause.Reason)
}

// findCommonAncestor returns the newest revision that is on both paths.
func findCommonAncestor(left, right []revtree.RevisionID) (ancestor revtree.RevisionID, found bool) {
	for _, id := range left {
		if index := right[0].Generation() - id.Generation(); index < uint64(len(right)) && right[index] == id {
			return id, true
		}
	}
	return ancestor, false
}
