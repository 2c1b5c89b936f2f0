package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// Write applies edits in the order of orderEdits, and returns once they are durable. Ids may repeat.
// Each edit succeeds or fails alone. After an overall error, any prefix of that order may be stored.
func (h *Handle) Write(edits []Edit) ([]WriteResult, error) {
	var point durabilityPoint
	h.attachOffers(edits)
	results, err := h.applyEdits(edits, &point)
	if err == nil {
		err = h.database.waitForEdits(point)
	} else if point.commitIndex != 0 && h.database.engine.Failure.Err() != nil {
		err = markUncertainWrite(err) // The fsync of another caller has failed after the commit.
	}
	if err == nil {
		err = h.holdRefusedEdits(edits, results)
	}
	if err != nil {
		return nil, err
	}
	h.releaseOffers(edits, results)
	return results, nil
}

// applyEdits is Write without the wait.
func (h *Handle) applyEdits(edits []Edit, point *durabilityPoint) ([]WriteResult, error) {
	results, order, failedWinners := make([]WriteResult, len(edits)), orderEdits(edits), FailedWinners{}
	var judged []offerKey
	err := h.database.updateInGroups(len(order), point,
		func(position int) (string, int) { return edits[order[position]].ID, len(edits[order[position]].Body) },
		func(position int) bool { // The lines of an exported document become visible together.
			return position > 0 && edits[order[position]].Routing != nil && edits[order[position]].ID == edits[order[position-1]].ID
		},
		func(t *transaction, position int) (loadError error) {
			edit, result := &edits[order[position]], &results[order[position]]
			c := t.byID[edit.ID]
			if edit.Path == nil {
				result.Err = h.checkWrite(c)
			}
			if result.Err = cmp.Or(result.Err, h.checkStaleEdit(c, edit)); result.Err == nil {
				*result, loadError = h.loadAndApplyEdit(t, c, edit, failedWinners)
			}
			if result.Err != nil && !edit.Deleted && len(edit.Path) > 0 {
				failedWinners.AddFailure(edit.ID, edit.Path[0], result.Err)
			}
			if result.Err == nil {
				for _, tombstone := range c.judgedTombstones {
					judged = append(judged, offerKey{edit.ID, tombstone})
				}
			}
			c.judgedTombstones = nil
			return loadError
		})
	// A later offer must not judge these tombstones again, by leaves that are newer than they are.
	for index := 0; err == nil && index < len(judged); index++ {
		h.database.offeredLeaves.releaseOffer(h.access.Name, judged[index], true)
	}
	return results, err
}

// loadAndApplyEdit returns an error only if the transaction must fail.
func (h *Handle) loadAndApplyEdit(t *transaction, c *change, edit *Edit, failedWinners FailedWinners) (result WriteResult, err error) {
	isSalvaged := false
	if err = t.loadForEdit(c, edit); err == nil && edit.Path != nil {
		isSalvaged, err = t.salvageLeaves(c, nil)
	}
	if err != nil {
		return result, err
	}
	if edit.Path != nil {
		edit = c.respellPath(edit)
	}
	if result.Err = cmp.Or(t.checkLocalIndexEdit(c, edit), failedWinners.checkLastLeaf(c.state, edit)); result.Err == nil {
		result.Revision, result.Err = h.applyRoutedEdit(t, c, edit)
	}
	if isSalvaged && result.Err == nil {
		t.noteOwnEdit(c, revtree.Result{Changed: true})
	}
	return result, nil
}

// respellPath returns the replicated edit, or a copy whose path has the spellings that the loaded document c has.
func (c *change) respellPath(edit *Edit) *Edit {
	if c.spellings == nil {
		c.spellings = new(c.state.CollectSpellings())
	}
	path := c.spellings.Respell(c.state, edit.Path)
	if slices.Equal(path, edit.Path) {
		return edit
	}
	respelled := *edit
	respelled.Path = path
	return &respelled
}

// orderEdits returns the indexes of edits in their given order, except that the replicated tombstones of a document
// follow its replicated live revisions. Before its winner, the tombstone of a resolved conflict would count as a deletion.
func orderEdits(edits []Edit) []int {
	order, replicated := make([]int, len(edits)), map[string][]int{}
	for index := range edits {
		order[index] = index
		if edit := &edits[index]; edit.Path != nil {
			replicated[edit.ID] = append(replicated[edit.ID], index)
		}
	}
	for _, indexes := range replicated {
		positions := indexes
		for _, isDeleted := range [...]bool{false, true} {
			for _, index := range indexes {
				if edits[index].Deleted == isDeleted {
					order[positions[0]], positions = index, positions[1:]
				}
			}
		}
	}
	return order
}

// waitForEdits is waitForPoint for a client's edits.
func (d *Database) waitForEdits(point durabilityPoint) error {
	return markUncertainWrite(d.waitForPoint(point))
}

// markUncertainWrite converts the error of edits that may already be in the log. It never
// returns ErrDiskFull, which tells the client that they were refused.
func markUncertainWrite(err error) error {
	if errors.Is(err, ErrDiskFull) {
		return fmt.Errorf("%w: the write may or may not be stored: %s", ErrUnavailable, err.Error())
	}
	return err
}

// Resolve atomically extends edit.Parent with edit and deletes every other live leaf of id.
// With history, the ids show that those leaves are parents of the result; see revhistory.MarkRevisionID.
// It returns ErrConflict unless the live leaves are exactly expectedLiveLeaves, and ErrUnseenDeletion
// if the document has a delete conflict and a tombstone that edit does not override.
func (h *Handle) Resolve(id string, expectedLiveLeaves []revtree.RevisionID, edit Edit) (revtree.RevisionID, error) {
	if edit.Path != nil {
		return revtree.RevisionID{}, fmt.Errorf("%w: Resolve does not accept Edit.Path", ErrInvalidArgument)
	}
	expected := slices.Compact(slices.SortedFunc(slices.Values(expectedLiveLeaves), revtree.RevisionID.Compare))
	var revision revtree.RevisionID
	var point durabilityPoint
	err := h.database.update([]string{id}, &point, func(t *transaction) error {
		c := t.byID[id]
		if err := h.checkStaleRead(id, &c.previous); err != nil {
			return err
		}
		if !h.canRead(&c.previous) {
			return ErrNotFound
		}
		if err := h.checkWrite(c); err != nil {
			return err
		}
		if err := t.load(c); err != nil {
			return err
		}
		if c.loadError != nil {
			return c.loadError
		}
		if !slices.Contains(expected, edit.Parent) || !hasLiveLeaves(c.state, expected) {
			return ErrConflict
		}
		if err := checkTombstonesOverridden(c.state, &edit); err != nil {
			return err
		}
		err := t.checkLocalIndexEdit(c, &edit)
		if err != nil {
			return err
		}
		losers := slices.DeleteFunc(slices.Clone(expected), func(leaf revtree.RevisionID) bool { return leaf == edit.Parent })
		if t.keepsHistory && !edit.Deleted {
			edit.mergedLosers = losers
		}
		revision, err = h.applyEdit(t, c, &edit, func(added *revtree.Leaf) (routing.State, error) {
			write := describeWrite(c, &edit, added)
			write.IsResolution, write.LeavesNoLiveLeaf = true, edit.Deleted
			return h.routeWrite(c, &edit, write)
		})
		keepRouting := func(*revtree.Leaf) (routing.State, error) { return c.state.Routing(), nil }
		for index := 0; index < len(losers) && err == nil; index++ {
			tombstone := Edit{Parent: losers[index], Deleted: true}
			if len(edit.mergedLosers) > 0 {
				tombstone.Body = revhistory.BuildTombstone(losers[index], revision).Body
			}
			_, err = h.applyEdit(t, c, &tombstone, keepRouting)
		}
		return err
	})
	if waitError := h.database.waitForEdits(point); waitError != nil {
		err = waitError
	}
	if err != nil {
		return revtree.RevisionID{}, err
	}
	return revision, nil
}

func checkTombstonesOverridden(state *revtree.State, edit *Edit) error {
	if edit.OverridesTombstone == nil || !state.HasDeleteConflict() {
		return nil
	}
	for _, tombstone := range state.Leaves()[state.LiveLeafCount():] {
		if !edit.OverridesTombstone(tombstone.ID) {
			return fmt.Errorf("%w, and the resolution's leaves omit the tombstone %s", ErrUnseenDeletion, tombstone.ID)
		}
	}
	return nil
}

func hasLiveLeaves(state *revtree.State, distinctRevisions []revtree.RevisionID) bool {
	return state.LiveLeafCount() == len(distinctRevisions) && !slices.ContainsFunc(distinctRevisions, func(id revtree.RevisionID) bool {
		leaf := state.Leaf(id)
		return leaf == nil || leaf.Deleted
	})
}

// applyEdit applies edit to the loaded document c, with the routing state that route returns. An error leaves c unchanged.
func (h *Handle) applyEdit(t *transaction, c *change, edit *Edit, route editRouter) (revtree.RevisionID, error) {
	// The clients of a server must not read the hidden leaves.
	staysHidden := c.isHidden && !t.database.isTablet()
	var next routing.State
	previousLeafSum := h.sumAuthorLeaves(c)
	revision, err := h.applyEditToTree(t, c, edit, func(added []*revtree.Leaf) (err error) {
		next, err = route(cmp.Or(added...))
		return err
	})
	if errors.Is(err, errCovered) {
		return revision, nil
	}
	if err == nil && h.setRouting(c, next, previousLeafSum) {
		t.noteOwnEdit(c, revtree.Result{Changed: true})
	}
	c.isHidden = c.isHidden || staysHidden
	return revision, err
}

// applyEditToTree calls admit with the leaves that edit adds, before it changes c.
func (h *Handle) applyEditToTree(t *transaction, c *change, edit *Edit, admit func(added []*revtree.Leaf) error) (revtree.RevisionID, error) {
	var none revtree.RevisionID
	// A replicated edit replaces a corrupt state, as a transfer does. Any other edit needs the lost parent.
	if c.loadError != nil && edit.Path == nil {
		return none, c.loadError
	}
	if err := validateEdit(c.id, edit); err != nil {
		return none, err
	}
	leaf := revtree.Leaf{Deleted: edit.Deleted, Body: edit.Body, Channels: edit.Channels}
	if len(leaf.Body) == 0 {
		leaf.Body = []byte("{}")
	}
	admitter := h.newLeafAdmitter(t, c, writeLimitFactor)
	options := admitter.buildOptions(func(added []*revtree.Leaf) error {
		if err := admit(added); err != nil {
			return err
		}
		return admitter.admitWrittenLeaves(added, edit)
	})
	defer admitter.chargeGrowth()
	defer admitter.markLostStubs()
	if edit.Path != nil {
		err := t.addPath(c, edit, leaf, options)
		if errors.Is(err, ErrMissingAttachment) && len(edit.AttachmentStubs) > 0 {
			// A refusal comes first: it tells an outsider nothing about the stubs, and a hub may have their sources.
			leaf.ID = edit.Path[0]
			err = cmp.Or(admit([]*revtree.Leaf{&leaf}), err)
		}
		if err == nil {
			c.history.noteStockUpload(h)
		}
		return edit.Path[0], err
	}

	parent, err := c.resolveParent(edit.Parent)
	if err != nil {
		return none, err
	}
	var parentID revtree.RevisionID
	var stubSources []*revtree.Leaf
	if parent != nil {
		parentID, stubSources = parent.ID, []*revtree.Leaf{parent}
		edit = resolveEncodedStubs(edit, parent, c.state)
	}
	if leaf.Attachments, err = buildAttachments(edit, parentID.Generation()+1, stubSources, nil); err != nil {
		return none, err
	}
	leaf.ID = document.ComputeRevisionID(parentID, leaf.Deleted, leaf.Body, leaf.Attachments)
	if len(edit.mergedLosers) > 0 {
		leaf.ID = revhistory.MarkRevisionID(leaf.ID, revhistory.ManualMerge, edit.mergedLosers)
	}
	if leaf.ID, err = c.addLeaf(parentID, leaf, options); err != nil {
		return none, err
	}
	t.noteOwnEdit(c, revtree.Result{Changed: true})
	c.history.noteWrite(h.access.Name, leaf.ID, parentID)
	return leaf.ID, nil
}

// addPath applies a replicated edit.
func (t *transaction) addPath(c *change, edit *Edit, leaf revtree.Leaf, options revtree.Options) error {
	var ancestors, leaves []*revtree.Leaf
	if len(edit.AttachmentStubs) > 0 {
		leaves = c.state.Leaves()
		for _, id := range edit.Path {
			if ancestor := c.state.Leaf(id); ancestor != nil {
				ancestors = append(ancestors, ancestor)
			}
		}
	}
	leaf.ID = edit.Path[0]
	if leaf.ID.Generation() == revtree.MaxGeneration && !leaf.Deleted {
		return fmt.Errorf("%w: generation %d is reserved for tombstones, because it can have no child", revtree.ErrInvalidRevision, leaf.ID.Generation())
	}
	held := c.state.Leaf(leaf.ID)
	var err error
	// A known revision adds no leaf, so its stubs need no source.
	if leaf.Attachments, err = buildAttachments(edit, leaf.ID.Generation(), ancestors, leaves); err != nil && !c.state.Contains(leaf.ID) {
		return err
	}
	if leaf.IsTerminal() {
		leaf.Body = []byte("{}")
	}
	isRepeated := held != nil && err == nil
	if edit.isForwarded {
		options.LeafWriter = revtree.WriterID(leaf.ID.Fingerprint())
	}
	result, err := c.state.AddPath(leaf, edit.Path, options)
	if err != nil {
		return err
	}
	t.noteOwnEdit(c, result)
	if isRepeated {
		t.checkRepeatedWrite(c, *held, leaf)
	}
	return nil
}

func validateEdit(id string, edit *Edit) error {
	if err := document.ValidateID(id); err != nil {
		return err
	}
	if len(edit.Body) > document.MaxBodyBytes {
		return fmt.Errorf("%w: body has %d bytes, the limit is %d", ErrLimitExceeded, len(edit.Body), document.MaxBodyBytes)
	}
	if edit.Path != nil && len(edit.Path) == 0 {
		return fmt.Errorf("%w: Edit.Path is empty", ErrInvalidArgument)
	}
	if count := len(edit.Attachments) + len(edit.AttachmentStubs); count > document.MaxAttachmentCount {
		return fmt.Errorf("%w: %d attachments, the limit is %d", ErrLimitExceeded, count, document.MaxAttachmentCount)
	}
	return validateChannels(edit.Channels)
}

// buildAttachments returns the sorted attachments of a new leaf. A stub is taken from one of
// ancestors or, if it has a digest, from any of leaves.
func buildAttachments(edit *Edit, generation uint64, ancestors, leaves []*revtree.Leaf) ([]revtree.Attachment, error) {
	attachments := slices.Clone(edit.Attachments)
	for index := range attachments {
		if attachments[index].RevisionPosition == 0 {
			attachments[index].RevisionPosition = generation
		}
	}
	limitRevisionPositions(attachments, generation)
	for _, stub := range edit.AttachmentStubs {
		attachment, found := FindStub(stub, ancestors)
		if !found && stub.MD5 != [16]byte{} {
			attachment, found = FindStub(stub, leaves)
		}
		if !found && stub.Lost != nil {
			attachment, found = *stub.Lost, true
			attachment.RequiresProof, attachment.RevisionPosition = true, min(cmp.Or(attachment.RevisionPosition, generation), generation)
		}
		if !found {
			return nil, fmt.Errorf("%w: no stored attachment matches the stub %q", ErrMissingAttachment, stub.Name)
		}
		attachments = append(attachments, attachment)
	}
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	return attachments, nil
}

// limitRevisionPositions sets each position that a JavaScript client could not send back in a stub to generation.
func limitRevisionPositions(attachments []revtree.Attachment, generation uint64) {
	for index := range attachments {
		if attachments[index].RevisionPosition > revtree.MaxGeneration {
			attachments[index].RevisionPosition = generation
		}
	}
}

// FindStub returns the first attachment of leaves that matches stub.
func FindStub(stub AttachmentStub, leaves []*revtree.Leaf) (revtree.Attachment, bool) {
	for _, leaf := range leaves {
		index, found := slices.BinarySearchFunc(leaf.Attachments, stub.Name, func(a revtree.Attachment, name string) int {
			return strings.Compare(a.Name, name)
		})
		if found && (stub.MD5 == [16]byte{} || stub.MD5 == leaf.Attachments[index].MD5) &&
			(stub.RevisionPosition == 0 || stub.RevisionPosition == leaf.Attachments[index].RevisionPosition) {
			return leaf.Attachments[index], true
		}
	}
	return revtree.Attachment{}, false
}
