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

// A tombstoneContext tells what a page does not show of a document whose tombstones it copies.
type tombstoneContext struct {
	// mayLackLiveLeaf: the source may have a live leaf outside the channels, the selector or the page.
	mayLackLiveLeaf bool
	// lacksFeedRow: no row of the page tells whether the source has a live leaf beside the tombstones.
	lacksFeedRow bool
}

// judgeTombstones reads the source's winner of each document that has only tombstones in batch, and a context that is not zero.
// With mayLackLiveLeaf, it removes the tombstones that would delete a document which is live at the source. A feed that
// passes the live leaf, or its deletion, lists them again. With lacksFeedRow, it records what the row would have told.
func (p *puller) judgeTombstones(ctx context.Context, batch []document.Parsed, result *pageResult, getContext func(id string) tombstoneContext) ([]document.Parsed, error) {
	hasLiveLeaf, deletedRevisions := map[string]bool{}, map[string][][]revtree.RevisionID{}
	for _, revision := range batch {
		hasLiveLeaf[revision.ID] = hasLiveLeaf[revision.ID] || !revision.Deleted
	}
	var references []revisionReference
	for _, revision := range batch {
		if hasLiveLeaf[revision.ID] || getContext(revision.ID) == (tombstoneContext{}) {
			continue
		}
		if deletedRevisions[revision.ID] == nil {
			references = append(references, revisionReference{ID: revision.ID})
		}
		deletedRevisions[revision.ID] = append(deletedRevisions[revision.ID], revision.Path)
	}
	if len(references) == 0 {
		return batch, nil
	}
	isOmitted, liveRevisions := map[string]bool{}, map[string][]revtree.RevisionID{}
	err := p.remote.fetchRevisions(ctx, references, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		id := reference.ID
		var leaf document.Parsed
		var err error
		if data != nil {
			if leaf, err = document.Parse(data); err == nil && !leaf.Deleted {
				if liveRevisions[id] = append(liveRevisions[id], leaf.Revision); getContext(id).mayLackLiveLeaf {
					isOmitted[id], err = p.includesAllLiveLeaves(id, deletedRevisions[id], leaf.Revision)
				}
			}
		} else if cause.Kind != "not_found" {
			err = errors.New("the source cannot supply the winner: " + cause.Kind + ": " + cause.Reason)
		}
		if err != nil {
			isOmitted[id] = true
			result.addFailure(id, deletedRevisions[id][0][0].String(), err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var offers []store.RevisionsRequest
	for id, paths := range deletedRevisions {
		if isOmitted[id] || !getContext(id).lacksFeedRow {
			continue
		}
		offer := store.RevisionsRequest{ID: id, Revisions: liveRevisions[id]}
		for _, path := range paths {
			offer.Revisions = append(offer.Revisions, path[0])
		}
		offers, result.deletedIDs[id] = append(offers, offer), len(liveRevisions[id]) == 0
	}
	_, err = p.local.DiffRevisions(offers) // The store judges a tombstone by the leaves that were offered with it.
	return slices.DeleteFunc(batch, func(revision document.Parsed) bool { return isOmitted[revision.ID] }), err
}

// includesAllLiveLeaves reports whether the tombstones with paths would replace each live leaf of the local document id,
// or open a delete conflict with it although the source has sourceWinner.
func (p *puller) includesAllLiveLeaves(id string, paths [][]revtree.RevisionID, sourceWinner revtree.RevisionID) (includesAll bool, err error) {
	revisions, isParent := slices.Concat(paths...), map[revtree.RevisionID]bool{}
	for _, path := range paths {
		if len(path) > 1 {
			isParent[path[1]] = true
		}
	}
	err = p.local.View(id, func(d *store.Document) error {
		currentChannels, hasWinner := d.State.CurrentChannels(), d.State.Contains(sourceWinner)
		includesAll = !slices.ContainsFunc(d.State.Leaves(), func(leaf *revtree.Leaf) bool {
			if leaf.Deleted || slices.Contains(revisions, leaf.ID) {
				return false
			}
			return hasWinner || len(revtree.SubtractChannels(leaf.Channels, currentChannels)) == 0 &&
				!slices.ContainsFunc(d.State.Path(leaf.ID), func(ancestor revtree.RevisionID) bool { return isParent[ancestor] })
		})
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		return true, nil
	}
	return includesAll, err
}

// copyDeletedChannels reads the parents of the tombstones that have created a document without channels, and writes them with only
// their channels. The readers of those then get the deletion. The source has a parent's body until it is compacted.
// Any tombstone may be the deletion, because that of an earlier resolution can be the winner.
// If the source fails to read a parent, the document counts as a failure and stays without channels, so that the next session repeats this.
func (p *puller) copyDeletedChannels(ctx context.Context, source page, result *pageResult) error {
	var parents []revisionReference
	winners := map[string]string{}
	for _, entry := range source.changes {
		if !entry.isDeleted && !source.retry || winners[entry.id] != "" {
			continue
		}
		// The page has already reported a document that is absent or unreadable here.
		_ = p.local.View(entry.id, func(d *store.Document) error {
			if !d.State.IsCopiedDeletion() || len(d.State.CurrentChannels()) > 0 {
				return nil
			}
			winners[entry.id] = d.State.Winner().ID.String()
			for _, leaf := range d.State.Leaves() {
				if path := d.State.Path(leaf.ID); len(path) > 1 {
					parents = append(parents, revisionReference{entry.id, path[1].String()})
				}
			}
			return nil
		})
	}
	if len(parents) == 0 {
		return nil
	}
	var edits []store.Edit
	channelsByID, hasFailed := map[string][]string{}, map[string]bool{}
	err := p.remote.streamBulkGet(ctx, url.Values{}, parents, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		id := reference.ID
		if parent, err := document.Parse(data); err == nil && parent.Revision.String() == reference.Revision && len(revtree.SubtractChannels(parent.Channels, channelsByID[id])) > 0 {
			channelsByID[id] = revtree.UnionChannels(channelsByID[id], parent.Channels)
			edits = append(edits, store.Edit{ID: id, Path: []revtree.RevisionID{parent.Revision}, Body: parent.Body, Channels: parent.Channels})
		} else if isReadFailure(cause) && !hasFailed[id] {
			hasFailed[id] = true
			result.addFailure(id, winners[id], errors.New("the source cannot supply the deleted revision's channels: "+cause.Kind+": "+cause.Reason))
		}
		return nil
	})
	if edits = slices.DeleteFunc(edits, func(edit store.Edit) bool { return hasFailed[edit.ID] }); err == nil && len(edits) > 0 {
		_, err = p.local.Write(edits)
	}
	return err
}
