package store

import (
	"cmp"
	"crypto/md5"
	"errors"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// rejectionMarkerPrefix and an id mark a document that may need revhistory.Graph.PlanResolution.
// It need not be a listed conflict, so only the marker brings it back into the mergeSchedule after a restart.
const rejectionMarkerPrefix = "merge/rejection/"

func (d *Database) buildRejectionMarkerKey(id string) []byte {
	return d.space.AppendKey(nil, layout.KindMetadata, rejectionMarkerPrefix+id)
}

// writeRejectionMarker follows buildHistoryRecords. Both a rejection and a merge add a tombstone, whichever arrives later.
func (t *transaction) writeRejectionMarker(c *change) {
	hasNewTombstone := slices.ContainsFunc(c.history.added, func(leaf *revtree.Leaf) bool { return leaf.Deleted })
	if hasNewTombstone && !c.history.isAutomatic && t.database.mergesAutomatically() && revhistory.MayHaveRejection(c.state) {
		t.batch.Set(t.database.buildRejectionMarkerKey(c.id), []byte{1})
		c.history.hasRejectionMarker = true
	}
}

func (d *Database) scheduleMarkedRejections() error {
	return d.ScanMetadata(rejectionMarkerPrefix, func(key string, _ []byte) error {
		d.scheduleMerge(strings.TrimPrefix(key, rejectionMarkerPrefix))
		return nil
	})
}

// planResolution is history.PlanResolution with the attachments that the document c has or retains.
// A depot that lacks one leaves the resolution to the hubs.
func (t *transaction) planResolution(c *change, history documentHistory) (_ *revhistory.Merge, err error) {
	isComplete := true
	plan := history.PlanResolution(history.conditions, func(attachment *revtree.Attachment) bool {
		isFound, failure := t.completeAttachment(c, attachment)
		isComplete, err = isComplete && isFound, cmp.Or(err, failure)
		return isFound
	})
	if err != nil || !isComplete && !t.database.isHub() {
		return nil, err
	}
	return plan, nil
}

// completeAttachment sets the MD5 of attachment, and pins retained content. A SHA-256 never selects the content of another document.
func (t *transaction) completeAttachment(c *change, attachment *revtree.Attachment) (isFound bool, _ error) {
	if reference, isReferenced := findReference(c.state, attachment.SHA256); isReferenced {
		attachment.MD5, attachment.Length, attachment.RequiresProof = reference.MD5, reference.Length, reference.RequiresProof
		return true, nil
	}
	if isRetained, err := t.reader.isRetainedFor(attachment.SHA256, c.id); !isRetained {
		return false, err
	}
	if absent, err := t.pinBlobs([]revtree.Attachment{*attachment}); err != nil || len(absent) > 0 {
		return false, err
	}
	hash := md5.New()
	_, err := t.database.blobs.CopyTo(hash, attachment.SHA256)
	if errors.Is(err, blob.ErrCorruption) {
		return false, nil
	}
	attachment.MD5 = [md5.Size]byte(hash.Sum(nil))
	return err == nil, kv.ClassifyError(err)
}

// hasAutomaticMerge reports whether a live leaf of state is an automatic merge. A rejection can bring back the attachments that it has removed.
func hasAutomaticMerge(state *revtree.State) bool {
	return slices.ContainsFunc(state.Leaves(), func(leaf *revtree.Leaf) bool {
		return !leaf.Deleted && revhistory.GetMergeKind(leaf.ID) == revhistory.AutomaticMerge
	})
}
