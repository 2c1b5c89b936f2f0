package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// errIncomplete aborts a merge whose MergeResult lists missing bodies or blobs.
var errIncomplete = errors.New("bodies or blobs are missing")

// A leafAdmitter decides whether one write or merge may add leaves and channels to a document. revtree
// calls it before it changes the state. The growth quota applies to both; the content
// of a write is checked by admitWrittenLeaves, and that of a transfer by admitReceivedLeaves.
type leafAdmitter struct {
	handle      *Handle
	transaction *transaction
	change      *change
	quota       growthQuota

	// leavesAttachments gives absent content that a hub holds an upstream marker, instead of listing it as missing.
	leavesAttachments bool

	// unobtainable is MergeBatch.Unobtainable. omittedBlobs lists those of it that get a missing marker.
	unobtainable []SoughtAttachment
	omittedBlobs []revtree.Attachment

	// missingBodies and missingBlobs list what the received leaves lack.
	missingBodies []revtree.RevisionID
	missingBlobs  []revtree.Attachment
	// stagedKeys lists the staged bodies that the received leaves use.
	stagedKeys [][]byte
}

func (h *Handle) newLeafAdmitter(t *transaction, c *change, limitFactor int) *leafAdmitter {
	return &leafAdmitter{handle: h, transaction: t, change: c, quota: h.newGrowthQuota(c, limitFactor)}
}

// buildOptions returns the options of a mutation, which chargeGrowth must follow.
func (a *leafAdmitter) buildOptions(admitContent func(added []*revtree.Leaf) error) revtree.Options {
	options := a.transaction.buildOptions(a.change, func(added []*revtree.Leaf, newChannels []string) error {
		if err := validateChannels(newChannels); err != nil {
			return err
		}
		if err := admitContent(added); err != nil {
			return err
		}
		return a.checkIndexDefinitions(added)
	})
	options.MaxSize = a.quota.maxSize
	return options
}

func (a *leafAdmitter) chargeGrowth() { a.quota.chargeGrowth(a.change.state.Size()) }

// admitWrittenLeaves pins the attachments that edit uploaded, and corrects their positions. Its stubs are referenced already.
func (a *leafAdmitter) admitWrittenLeaves(added []*revtree.Leaf, edit *Edit) error {
	if len(added) == 0 {
		return nil
	}
	if err := a.admitLostStubs(edit); err != nil {
		return err
	}
	if edit.Path != nil {
		correctRevisionPositions(a.change.state, added[0], edit.Path)
	}
	if edit.Routing != nil && len(added[0].Attachments) > 0 && a.handle.isTrusted() {
		a.transaction.noteImportedAttachments()
	}
	var uploaded, missing []revtree.Attachment
	for _, attachment := range edit.Attachments {
		if attachment.RequiresProof {
			missing = append(missing, attachment)
		} else {
			uploaded = append(uploaded, attachment)
		}
	}
	missing, err := a.pinOwnBlobs(missing, uploaded)
	// A resolution passes on the attachments of other leaves, whose content need not be here either.
	missing = slices.DeleteFunc(missing, func(attachment revtree.Attachment) bool { return a.change.blobs.previous[attachment.SHA256] > 0 })
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%w: content of %q is not stored", ErrMissingAttachment, missing[0].Name)
	}
	return err
}

// pinOwnBlobs is transaction.pinBlobs, except that the content which the document has left upstream is not missing.
// The caller must have verified that the document may refer to attachments.
func (a *leafAdmitter) pinOwnBlobs(missing, attachments []revtree.Attachment) ([]revtree.Attachment, error) {
	absent, err := a.transaction.pinBlobs(attachments)
	if err != nil {
		return nil, err
	}
	for _, attachment := range attachments {
		if err := a.transaction.deleteMissingMarker(a.change, attachment.SHA256); err != nil {
			return nil, err
		}
	}
	for _, attachment := range absent {
		if a.change.blobs.previous[attachment.SHA256] > 0 {
			if length, err := a.transaction.reader.readUpstreamMarker(attachment.SHA256, a.change.id); err != nil {
				return nil, err
			} else if length == attachment.Length {
				continue
			}
		}
		if a.leavesAttachments && !slices.Contains(a.change.blobs.unuploaded, attachment.SHA256) {
			a.change.blobs.leftUpstream = append(a.change.blobs.leftUpstream, attachment)
		} else {
			missing = append(missing, attachment)
		}
	}
	return missing, nil
}

// admitReceivedLeaves returns errIncomplete if a body or a blob must be fetched first.
// includesHeldBlobs extends that to the blobs of the stored leaves.
func (a *leafAdmitter) admitReceivedLeaves(added []*revtree.Leaf, isFromUpstream, includesHeldBlobs bool) error {
	for _, leaf := range added {
		if leaf.IsTerminal() {
			leaf.Body = []byte("{}")
		} else if err := a.admitReceivedLeaf(leaf); err != nil {
			return err
		}
	}
	if includesHeldBlobs {
		for _, leaf := range a.change.state.Leaves() {
			if err := a.pinMergedBlobs(leaf.Attachments); err != nil {
				return err
			}
		}
		// The state does not change, so writeReferences will not run.
		a.transaction.writeUpstreamMarkers(a.change, a.change.blobs.previous)
	}
	a.admitMissingContent(added)
	if isFromUpstream && len(a.missingBlobs) == 0 { // otherwise PrepareDownloads names the file
		if err := a.transaction.checkMergeSpace(a.change, added); err != nil {
			return err
		}
	}
	if len(a.missingBodies) > 0 || len(a.missingBlobs) > 0 {
		return errIncomplete
	}
	return nil
}

// admitReceivedLeaf completes leaf from staging, checks it, and records what it lacks.
func (a *leafAdmitter) admitReceivedLeaf(leaf *revtree.Leaf) (err error) {
	h, t := a.handle, a.transaction
	var stagedKey []byte
	if leaf.Body == nil {
		stagedKey = h.buildStagedKey(a.change.id, leaf.ID)
		value, err := t.reader.readValue(stagedKey)
		if err != nil {
			return err
		}
		a.stagedKeys = append(a.stagedKeys, stagedKey)
		// A damaged body counts as missing, so that it is fetched again.
		if _, body, err := decodeStaged(value); err == nil && len(body) > 0 {
			leaf.Body = bytes.Clone(body)
		} else {
			a.missingBodies = append(a.missingBodies, leaf.ID)
		}
	}
	if !h.trustsLeaves() {
		if err := validateLeaf(leaf); err != nil {
			if stagedKey != nil {
				t.batch.Delete(stagedKey)
			}
			return fmt.Errorf("revision %s: %w", leaf.ID, err)
		}
		limitRevisionPositions(leaf.Attachments, leaf.ID.Generation())
	}
	return a.pinMergedBlobs(leaf.Attachments)
}

// loadContent implements revtree.Options.LoadContent. The body of a received leaf stays nil if it must be fetched.
func (a *leafAdmitter) loadContent(leaf *revtree.Leaf, isReceived bool) ([16]byte, error) {
	if !isReceived {
		return a.transaction.loadHeldContent(a.change, leaf)
	}
	if err := a.admitReceivedLeaf(leaf); err != nil || leaf.Body == nil {
		return [16]byte{}, err
	}
	a.admitMissingContent([]*revtree.Leaf{leaf}) // The leaf may be stored under another id.
	return document.ComputeContentHash(leaf), nil
}

// listMissingBlobs returns each missing blob once.
func (a *leafAdmitter) listMissingBlobs() []revtree.Attachment {
	slices.SortFunc(a.missingBlobs, func(x, y revtree.Attachment) int { return bytes.Compare(x.SHA256[:], y.SHA256[:]) })
	return slices.CompactFunc(a.missingBlobs, func(x, y revtree.Attachment) bool { return x.SHA256 == y.SHA256 })
}

// trustsLeaves is false for a device even if it has every grant, because it may be defective.
func (h *Handle) trustsLeaves() bool { return h.isTrusted() && h.access.Tier != TierDevice }

// validateLeaf checks a leaf from an untrusted peer. The body is checked only if it is present.
func validateLeaf(leaf *revtree.Leaf) error {
	if len(leaf.Attachments) > document.MaxAttachmentCount {
		return fmt.Errorf("%w: %d attachments, the limit is %d", ErrLimitExceeded, len(leaf.Attachments), document.MaxAttachmentCount)
	}
	for _, attachment := range leaf.Attachments {
		if err := document.ValidateAttachment(attachment.Name, attachment.ContentType, attachment.Length); err != nil {
			return err
		}
	}
	if leaf.Body == nil {
		return nil
	}
	channels, err := document.ValidateBody(leaf.Body)
	if err == nil && !slices.Equal(channels, leaf.Channels) {
		err = fmt.Errorf("%w: the declared channels differ from those in the body", ErrInvalidArgument)
	}
	return err
}

// sortChannels returns a sorted copy of channels without duplicates.
func sortChannels(channels []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(channels)))
}

func validateChannels(channels []string) error {
	for _, channel := range channels {
		if err := document.ValidateChannel(channel); err != nil {
			return err
		}
	}
	return nil
}

// pinBlobs pins attachments until the transaction ends, and returns the absent ones.
func (t *transaction) pinBlobs(attachments []revtree.Attachment) (absent []revtree.Attachment, _ error) {
	for _, attachment := range attachments {
		info, unpin, err := t.database.blobs.PinIfPresent(attachment.SHA256)
		if err != nil {
			return nil, fmt.Errorf("attachment %q: %w", attachment.Name, kv.ClassifyError(err))
		} else if unpin != nil {
			t.unpins = append(t.unpins, unpin)
		}
		if unpin == nil || info.Length != attachment.Length {
			absent = append(absent, attachment)
		}
	}
	return absent, nil
}
