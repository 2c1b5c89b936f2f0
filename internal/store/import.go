package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
)

// applyImportedEdit is applyRoutedEdit for a replicated edit whose Routing this node accepts.
func (h *Handle) applyImportedEdit(t *transaction, c *change, edit *Edit) (revtree.RevisionID, error) {
	history := edit.Routing.ListHistory()
	if err := validateChannels(history); err != nil {
		return revtree.RevisionID{}, err
	}
	if count := len(revtree.UnionChannels(history, c.state.ChannelHistory())); count > max(revtree.MaxChannelHistory, len(c.state.ChannelHistory())) {
		return revtree.RevisionID{}, fmt.Errorf("%w: the channel history has %d channels, the limit is %d", ErrLimitExceeded, count, revtree.MaxChannelHistory)
	}
	writerEntries, err := edit.Routing.Ancestry.DecodeWriterEntries()
	if err != nil {
		return revtree.RevisionID{}, err
	}
	if edit.Routing.HasOnlyFingerprints() {
		return h.applyDiscardedEdit(t, c, *edit)
	}
	if held := c.state.VersionVector(); len(writerEntries) > 0 {
		if count, limit := len(held.Union(writerEntries)), mergeLimitFactors[TierHub]*revtree.MaxVersionVectorEntries; count > max(limit, len(held)) {
			return revtree.RevisionID{}, fmt.Errorf("%w: the version vector has %d entries, the limit is %d", ErrLimitExceeded, count, limit)
		}
	}
	write, wasHidden, previousDigest := h.beginWrite(c, edit), c.isHidden, c.state.Digest()
	isKnown := c.state.Contains(edit.Path[0])
	revision, err := h.applyEdit(t, c, edit)
	if err != nil || wasHidden || c.state.LeafCount() == 0 {
		return revision, err
	}
	isNew := c.state.Digest() != previousDigest
	write.FinishImport(c.state, revision, edit.Routing, isNew)
	t.mergeAncestry(c, edit.Routing.Ancestry, writerEntries)
	if isNew && !isKnown && edit.Deleted {
		residency.DetectImportedDeletion(c.id, c.state, edit.Routing)
	}
	if c.state.Digest() != previousDigest {
		t.noteOwnEdit(c, revtree.Result{Changed: true})
		c.isFromClient = true
	}
	return revision, nil
}

// applyDiscardedEdit applies a leaf of ExportLeaves. The winner routes as an extension of the leaves that the fingerprints name.
// Any leaf of the export may be their descendant, so they are removed only once c contains all.
func (h *Handle) applyDiscardedEdit(t *transaction, c *change, edit Edit) (revision revtree.RevisionID, err error) {
	ancestry, wasHidden, previousDigest := edit.Routing.Ancestry, c.isHidden, c.state.Digest()
	edit.Routing = nil
	ancestors := ancestry.ListPrunedAncestors(c.id, c.state, edit.Path[0])
	isExtension := len(ancestors) > 0 && !wasHidden && !c.state.Contains(edit.Path[0])
	write := h.beginWrite(c, &Edit{Path: slices.Concat(edit.Path, ancestors)})
	if isExtension {
		revision, err = h.applyEdit(t, c, &edit)
	} else {
		revision, err = h.applyRoutedEdit(t, c, &edit, c.previous.Sequence)
	}
	if err != nil || wasHidden {
		return revision, err
	}
	if ancestry.AppliesTo(c.id, c.state) {
		t.mergeAncestry(c, ancestry, nil)
	}
	if isExtension {
		write.Finish(c.state, revision)
	}
	// An even counter has resolved nothing about a deletion that the export lacks.
	if counter := ancestry.DeleteConflictCounter; counter > 0 && ancestry.AppliesTo(c.id, c.state) && (counter%2 == 1 || !ancestry.LacksTombstone(c.state)) {
		c.state.RaiseDeleteConflictCounter(counter)
	}
	if c.state.Digest() != previousDigest {
		residency.DetectImportedDeletion(c.id, c.state, &revtree.Routing{Ancestry: ancestry})
		t.noteOwnEdit(c, revtree.Result{Changed: true})
		c.isFromClient = true
	}
	return revision, nil
}

// errRoutingRefused is the ErrForbidden of checkImportedRouting.
var errRoutingRefused = fmt.Errorf("%w: only an administrator or a hub can apply its _revisions.routing; import the document as an administrator", ErrForbidden)

// checkImportedRouting refuses a replicated edit whose Routing h cannot apply, unless the loaded document c does not need it.
func (h *Handle) checkImportedRouting(c *change, edit *Edit) error {
	if edit.Routing == nil || edit.Path == nil || h.trustsLeaves() {
		return nil
	}
	// The count bounds the work of IncludesRouting.
	if len(edit.Routing.ChannelNumbers) > len(c.state.ChannelHistory())+len(edit.Channels) || !c.state.IncludesRouting(c.id, edit.Routing, edit.Channels) {
		return errRoutingRefused
	}
	return nil
}
