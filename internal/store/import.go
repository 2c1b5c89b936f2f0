package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// errRoutingRefused replaces the RefusalError of an exported leaf, which does not become a pending record: its file keeps it.
var errRoutingRefused = fmt.Errorf("%w: the credential cannot apply its _revisions.routing; import the document as an administrator", ErrForbidden)

// applyImportedEdit applies a leaf of an export or a discard file. Its routing is merged as a sync would merge it, under the grants of h.
func (h *Handle) applyImportedEdit(t *transaction, c *change, edit *Edit) (revtree.RevisionID, error) {
	ancestry, wasHidden := edit.Routing.Ancestry, c.isHidden
	writerEntries, err := ancestry.DecodeWriterEntries()
	if err != nil {
		return revtree.RevisionID{}, err
	}
	held := c.state.VersionVector()
	if count, limit := len(held.Union(writerEntries)), mergeLimitFactors[TierHub]*revtree.MaxVersionVectorEntries; count > max(limit, len(held)) {
		return revtree.RevisionID{}, fmt.Errorf("%w: the version vector has %d entries, the limit is %d", ErrLimitExceeded, count, limit)
	}
	revision, err := h.applyEdit(t, c, edit, func(added *revtree.Leaf) (routing.State, error) {
		state, err := h.routeImportedEdit(t, c, edit, added)
		if refusal := new(RefusalError); errors.As(err, &refusal) {
			err = fmt.Errorf("%w (%s)", errRoutingRefused, refusal.Reason)
		}
		return state, err
	})
	if err != nil || c.state.LeafCount() == 0 {
		return revision, err
	}
	previousDigest := c.state.Digest()
	if !wasHidden && ancestry != nil && ancestry.DocumentID == c.id {
		h.mergeAncestry(t, c, ancestry, writerEntries)
	}
	h.mergeExportedRegister(t, c, edit)
	c.state.ExtendChannelHistory(c.state.Routing().History)
	if c.state.Digest() != previousDigest {
		t.noteOwnEdit(c, revtree.Result{Changed: true})
	}
	return revision, nil
}

// routeImportedEdit is the editRouter of applyImportedEdit.
func (h *Handle) routeImportedEdit(t *transaction, c *change, edit *Edit, added *revtree.Leaf) (routing.State, error) {
	if edit.Routing.State == nil {
		return h.routeOldExport(t, c, edit, added)
	}
	exported, err := decodeExportedRouting(edit, added)
	if err != nil {
		return routing.State{}, err
	}
	d, stored, isTrusted := h.database, c.state.Routing(), h.trustsLeaves()
	exported = routing.PrepareImport(stored, exported, edit.Path[0].RoutingRevision(), edit.Channels, isTrusted)
	if d.isTablet() || isTrusted && d.isDownstream() && len(exported.Requests) == 0 {
		// The hubs judge the result when it is uploaded.
		if !isTrusted {
			exported = routing.PrepareImport(stored, exported.OmitAssignments(), edit.Path[0].RoutingRevision(), edit.Channels, false)
		}
		return routing.Adopt(stored, exported), h.checkTabletChange(c, edit.Channels)
	}
	importer := *h
	importer.access.CanAssign = isTrusted
	admission, err := importer.admitChange(d.describeServer(c), c, routing.Push{Kind: routing.KindNative, State: exported}, nil)
	return admission.State, err
}

// decodeExportedRouting returns the routing state of an exported leaf, with the move or the deletion that an edit of its line has made.
func decodeExportedRouting(edit *Edit, added *revtree.Leaf) (routing.State, error) {
	exported, err := edit.Routing.DecodeState()
	if err == nil {
		err = validateChannels(revtree.UnionChannels(exported.History, exported.Channels()))
	}
	if err != nil || added == nil {
		return exported, err
	}
	ancestry := edit.Routing.Ancestry
	isEdited := ancestry != nil && !slices.Contains(ancestry.Leaves, added.ID)
	isDeletion := isEdited && edit.Deleted && (len(ancestry.Leaves) == 1 || ancestry.IsDeleted)
	if !isDeletion && slices.Equal(edit.Channels, edit.Routing.LeafChannels) {
		return exported, nil
	}
	exported, err = routing.ApplyWrite(exported, routing.Write{
		Revision: added.ID.RoutingRevision(), Channels: edit.Channels, IsDeleted: edit.Deleted,
		Parent: &routing.Leaf{Channels: edit.Routing.LeafChannels}, LeavesNoLiveLeaf: isDeletion,
	})
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrLimitExceeded, err)
	}
	return exported, err
}

// mergeAncestry removes the leaves of c that ancestry supersedes, once c has all of its leaves. A path could supersede them too, so
// that needs no further grant. The version vector, which is writerEntries, and the fingerprints count only from a trusted h.
func (h *Handle) mergeAncestry(t *transaction, c *change, ancestry *revtree.Ancestry, writerEntries revtree.VersionVector) {
	if ancestry.AppliesTo(c.id, c.state, t.buildPrunedLookup(c)) {
		if h.trustsLeaves() {
			c.state.MergeWriterEntries(ancestry, writerEntries, t.database.writers.getWriter(c.id))
		}
		c.state.RemovePrunedLeaves(ancestry)
		c.state.SetRouting(c.state.Routing())
	}
	if h.trustsLeaves() && len(ancestry.Fingerprints) > 0 {
		ancestry.Fingerprints.Visit(func(generation, fingerprint uint64) { t.addFingerprint(c, generation, fingerprint) })
		t.loadGaps(c).RaiseFloor(ancestry.Fingerprints.MaxGeneration()) // An export does not tell which of them are open roots.
	}
}
