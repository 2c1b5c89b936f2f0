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

// A tombstone moves no document, so a copy that skips a deleted revision would lose the move that this has made.

// A skippedDeletion holds the tombstones whose parents may have moved a document that the source has deleted.
type skippedDeletion struct {
	tombstones []*document.Parsed
	// storedChannels has the channels of the stored live leaf that each tombstone extends. It is nil if the document is new.
	storedChannels [][]string
}

// findSkippedDeletion returns those of tombstones that extend a stored leaf by several revisions. For a new document it returns all,
// if there are several and one has channels. copyDeletedChannels covers a new document whose tombstones have none.
func (p *puller) findSkippedDeletion(tombstones []*document.Parsed) (deletion skippedDeletion) {
	err := p.local.View(tombstones[0].ID, func(d *store.Document) error {
		for _, tombstone := range tombstones {
			index := slices.IndexFunc(tombstone.Path, func(id revtree.RevisionID) bool { return d.State.Leaf(id) != nil })
			if index < 2 {
				continue
			}
			var channels []string
			if leaf := d.State.Leaf(tombstone.Path[index]); !leaf.Deleted {
				channels = slices.Clone(leaf.Channels)
			}
			deletion.tombstones, deletion.storedChannels = append(deletion.tombstones, tombstone), append(deletion.storedChannels, channels)
		}
		return nil
	})
	if errors.Is(err, store.ErrNotFound) && len(tombstones) > 1 && slices.ContainsFunc(tombstones, func(tombstone *document.Parsed) bool { return len(tombstone.Channels) > 0 }) {
		deletion.tombstones = tombstones
	}
	return deletion
}

// readParentChannels sets result.parentChannels for batch, which has every missing tombstone of its documents. It returns batch
// without the documents for which the source has failed to read a revision. A copy under a selector would have omitted such a move.
func (p *puller) readParentChannels(ctx context.Context, batch []document.Parsed, result *pageResult) ([]document.Parsed, error) {
	revisionsByID := map[string][]*document.Parsed{}
	for index := range batch {
		if revision := &batch[index]; result.deletedIDs[revision.ID] && p.filterName != "_selector" {
			revisionsByID[revision.ID] = append(revisionsByID[revision.ID], revision)
		}
	}
	var references []revisionReference
	deletions := map[string]skippedDeletion{}
	for id, revisions := range revisionsByID {
		if slices.ContainsFunc(revisions, func(revision *document.Parsed) bool { return !revision.Deleted }) {
			continue // The source has created the document again since it listed the row.
		}
		deletions[id] = p.findSkippedDeletion(revisions)
		references = append(references, deletions[id].listAncestors()...)
	}
	if result.parentChannels = map[revisionReference][]string{}; len(references) == 0 {
		return batch, nil
	}
	ancestorChannels, failures := map[revisionReference][]string{}, map[string]error{}
	err := p.remote.streamBulkGet(ctx, url.Values{}, references, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		if ancestor, err := document.Parse(data); err == nil && ancestor.Revision.String() == reference.Revision && !ancestor.Deleted {
			ancestorChannels[reference] = ancestor.Channels
		} else if isReadFailure(cause) {
			failures[reference.ID] = newAncestorError(reference, cause)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for id, deletion := range deletions {
		if tombstone, channels := deletion.selectMove(ancestorChannels); tombstone != nil {
			result.parentChannels[revisionReference{id, tombstone.Revision.String()}] = channels
		}
	}
	return slices.DeleteFunc(batch, func(revision document.Parsed) bool {
		if failures[revision.ID] != nil {
			result.addFailure(revision.ID, revision.Revision.String(), failures[revision.ID])
		}
		return failures[revision.ID] != nil
	}), nil
}

// listAncestors returns the revisions whose channels selectMove needs.
func (s skippedDeletion) listAncestors() (references []revisionReference) {
	for index, tombstone := range s.tombstones {
		if len(tombstone.Path) > 1 {
			references = append(references, revisionReference{tombstone.ID, tombstone.Path[1].String()})
		}
		if s.storedChannels == nil && index > 0 {
			if ancestor, found := findCommonAncestor(tombstone.Path, s.tombstones[0].Path); found {
				references = append(references, revisionReference{tombstone.ID, ancestor.String()})
			}
		}
	}
	return references
}

// selectMove returns the tombstone whose branch has changed the channels, and those of its parent, or nil if ancestorChannels does not tell.
// A tombstone's own channels stand for those of a compacted parent.
func (s skippedDeletion) selectMove(ancestorChannels map[revisionReference][]string) (selected *document.Parsed, selectedChannels []string) {
	for index, tombstone := range s.tombstones {
		channels, isKnown := ancestorChannels[revisionReference{tombstone.ID, tombstone.Path[min(1, len(tombstone.Path)-1)].String()}]
		if !isKnown {
			channels = tombstone.Channels
		}
		switch {
		case s.storedChannels != nil:
			if len(channels) > 0 && !slices.Equal(channels, s.storedChannels[index]) {
				return tombstone, channels
			}
		case len(channels) == 0:
			return nil, nil // This branch may be the last crew's, whose offline edits a former crew must not read.
		case index == 0:
			selected, selectedChannels = tombstone, channels
		case !slices.Equal(channels, selectedChannels):
			ancestor, _ := findCommonAncestor(tombstone.Path, s.tombstones[0].Path)
			if forkChannels := ancestorChannels[revisionReference{tombstone.ID, ancestor.String()}]; slices.Equal(forkChannels, selectedChannels) {
				selected, selectedChannels = tombstone, channels
			} else if !slices.Equal(forkChannels, channels) {
				return nil, nil
			}
		}
	}
	return selected, selectedChannels
}
