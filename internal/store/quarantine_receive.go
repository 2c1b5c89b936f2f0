package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/layout"
)

// The quota of one sender's pending records in one database. A server has serverQuotaFactor times as much.
const (
	MaxPendingRecords = 1000
	MaxPendingBytes   = 4 << 30
	serverQuotaFactor = 16
)

// ErrWholeStateRequired accompanies a refusal that cannot become a pending record yet. The receiver
// requests the document again, with fingerprints and an empty have set.
var ErrWholeStateRequired = errors.New("a pending record needs the whole state")

func describeRefusal(refusal error) string {
	return strings.TrimPrefix(refusal.Error(), ErrForbidden.Error()+": ")
}

// isUndecided reports whether refusal only tells that this node lacks what a hub knows.
func isUndecided(refusal error) bool {
	typed, isTyped := errors.AsType[*RefusalError](refusal)
	return isTyped && slices.Contains([]routing.Reason{routing.ReasonNotServed, routing.ReasonUnverifiedAssignment, routing.ReasonUnknownDocument}, typed.Reason)
}

// getSenderName returns "" for a hub or an administrator, whose pushes count as the node's own.
func (h *Handle) getSenderName() string {
	if h.isTrusted() && h.access.Tier == TierHub {
		return ""
	}
	return h.access.Name
}

// appendSender extends PendingRecord.Senders with the sender of h.
func (h *Handle) appendSender(senders []PendingSender) ([]PendingSender, error) {
	sender, authority := PendingSender{Name: h.getSenderName(), KeyID: h.access.KeyID}, h.database.engine.store.pendingAuthority.Load()
	var err error
	if sender.Name == "" {
		return senders, nil
	} else if authority != nil {
		sender.EnrolledAt, sender.GroupsVersion, err = (*authority).GetEnrollment(sender.Name)
	}
	if err == nil && h.listFormerAccess != nil {
		var former []Access
		former, err = h.listFormerAccess()
		sender.HasNoFormerGrants = len(former) == 0
	}
	return append(senders, sender), err
}

func (h *Handle) newRecord(documentID, pushKey string, refusal error) (record PendingRecord, err error) {
	d := h.database
	record = PendingRecord{
		ID:         alignRecordID(computeRecordID(h.getSenderName(), documentID, pushKey), d.partitioning.findShard(documentID)),
		DocumentID: documentID, ReceivedAt: time.Now().UTC().Truncate(time.Millisecond),
		Reason: describeRefusal(refusal), IsRefused: !d.forwardsRecords() || !isUndecided(refusal),
	}
	record.Senders, err = h.appendSender(nil)
	return record, err
}

func (d *Database) forwardsRecords() bool { return !d.isHub() && d.firstUnacknowledged.Load() != 0 }

// A heldPushError refuses a push that has a pending record.
type heldPushError struct{ error }

func (e heldPushError) Unwrap() error { return e.error }

// buildAnswer returns the result of the push in e for its sender.
func (d *Database) buildAnswer(e *pendingEntry) error {
	switch {
	case e.IsDiscarded:
		return heldPushError{ErrPushDiscarded}
	case e.isAccepted || !e.IsRefused:
		return nil
	case d.isHub():
		return heldPushError{fmt.Errorf("%w: %s; it is in the quarantine", ErrForbidden, e.Reason)}
	default:
		return heldPushError{fmt.Errorf("%w: %s", ErrForbidden, e.Reason)}
	}
}

// findAnswer returns the result of a push that is or was stored as record. A hub judges the push of a deleted record anew.
func (d *Database) findAnswer(record *PendingRecord) (isFound bool, answer error) {
	if entry, isFound := d.pending.findEntry(record.ID); isFound && entry.IsLost {
		return false, nil
	} else if isFound {
		return true, d.buildAnswer(&entry)
	}
	err := d.readHeaders(1, func(int) string { return record.GetStorageID() }, func(_ *reader, _ int, pointer *layout.Header) error {
		isFound = pointer.IsEvicted()
		return nil
	})
	if isFound {
		// The record may have been superseded by a later one of its sender, whose refusal then includes this push.
		for _, later := range d.pending.listForDocument(record.DocumentID) {
			if !later.IsDiscarded && slices.Equal(later.Senders, record.Senders) {
				err = cmp.Or(err, d.buildAnswer(&later))
			}
		}
	}
	return isFound || err != nil, err
}

func (h *Handle) getQuotaFactor() int64 {
	if h.access.Tier != TierDevice {
		return serverQuotaFactor
	}
	return 1
}

// checkPendingQuota returns the answer to a push that h may not add as record, with attachments.
func (h *Handle) checkPendingQuota(record *PendingRecord, attachments []revtree.Attachment) error {
	factor := h.getQuotaFactor()
	maxRecordCount := factor * MaxPendingRecords
	if record.hasForwardingQuota() {
		maxRecordCount = maxForwardedTombstones
	}
	recordCount, byteCount := h.database.pending.measureSender(h.getSenderName(), record.hasForwardingQuota())
	if recordCount < maxRecordCount && byteCount+sumLengths(attachments) <= factor*MaxPendingBytes {
		return nil
	}
	return fmt.Errorf("%w: %s; %w of %d or %d GiB, so only its sender keeps it", ErrForbidden, record.Reason, errPendingQuota, maxRecordCount, factor*MaxPendingBytes>>30)
}

var errPendingQuota = errors.New("the credential's pending records have reached their limit")

// holdPush stores record, and returns the answer to its sender.
func (h *Handle) holdPush(record *PendingRecord, push *pendingPush) error {
	record.HasOnlyTombstones = h.database.forwardsRecords() && push.hasOnlyTombstones()
	if err := h.checkPendingQuota(record, push.blobs); err != nil {
		return err
	}
	if record.AwaitsDocument {
		if err := h.deleteOldestTombstones(int(h.getQuotaFactor())*MaxPendingRecords - 1); err != nil {
			return err
		}
	}
	if err := h.database.storeRecord(record, push); err != nil {
		return err
	}
	return h.database.buildAnswer(&pendingEntry{PendingRecord: *record})
}

// errForwardedRecord passes a record from mergeBatch, which holds its lock, to holdRefusedTransfers.
var errForwardedRecord = errors.New("the document is a forwarded pending record")

// checkMergedID returns nil if batch may merge the document id.
func (h *Handle) checkMergedID(id string, batch *MergeBatch) error {
	if err := h.CheckShard(id); err != nil {
		return err
	}
	if !IsPendingRecordID(id) {
		return document.ValidateID(id)
	}
	if batch.FromHub && h.database.isHub() && h.isTrusted() && h.access.Tier == TierHub {
		return nil
	}
	return errForwardedRecord
}

// holdRefusedTransfers follows mergeBatch, and replaces the results that lead to a pending record.
func (h *Handle) holdRefusedTransfers(batch *MergeBatch, results []MergeResult) {
	for index := range results {
		switch incoming, err := batch.Documents[index], results[index].Err; {
		case err == nil:
		case errors.Is(err, errForwardedRecord) && (batch.FromUpstream || incoming.Removal != nil):
			results[index] = MergeResult{}
		case errors.Is(err, errForwardedRecord):
			results[index] = h.receiveRecord(batch, &incoming)
		case errors.Is(err, errDisplacesStored):
			results[index] = h.displaceStoredState(*batch, incoming)
		case errors.As(err, new(*RefusalError)) && h.CheckUploadGrant() == nil:
			results[index] = h.holdTransfer(batch, &incoming, err)
		}
	}
}

func (h *Handle) holdTransfer(batch *MergeBatch, incoming *Incoming, refusal error) MergeResult {
	d := h.database
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	if err != nil {
		return MergeResult{Err: err}
	}
	key := formatPushKey(transfer.Digest())
	if h.mayHaveForwardedDisplacedState(incoming.ID, transfer.VersionVector()) {
		key += "/displaced" // Each forwarder would accept the id of the first record, from its eviction marker.
	}
	record, err := h.newRecord(incoming.ID, key, refusal)
	if err != nil {
		return MergeResult{Err: err}
	}
	record.SourceID = incoming.ID
	record.IsRepeated = errors.As(refusal, new(repeatedPushError)) && len(h.listOwnRecords(incoming.ID)) == 0
	if d.isHub() {
		d.pending.updateEntry(record.ID, func(entry *pendingEntry) { entry.Reason, entry.isAccepted = record.Reason, false })
	}
	if isFound, answer := d.findAnswer(&record); isFound {
		if answer == nil && h.mayHoldDisplacedState(incoming.ID) { // A hub has accepted the push into a creation that has lost since.
			answer = heldPushError{errDisplacesStored}
		}
		return MergeResult{Err: answer}
	}
	if err := h.checkPendingQuota(&record, nil); err != nil {
		return MergeResult{Err: err}
	}
	result := MergeResult{Err: revtree.ErrFingerprintsOmitted}
	if transfer.HasAllFingerprints() {
		result = h.receiveWholeState(batch, incoming, func(_ *revtree.State, push *pendingPush) error { return h.holdPush(&record, push) })
	}
	if errors.Is(result.Err, revtree.ErrStaleHaveSet) {
		result.Err = fmt.Errorf("%w; %w", refusal, ErrWholeStateRequired)
	} else if err := h.checkPendingQuota(&record, result.MissingBlobs); result.IsIncomplete && err != nil {
		return MergeResult{Err: err}
	}
	return result
}

func formatPushKey(digest revtree.Digest) string { return strconv.FormatUint(uint64(digest), 16) }

// receiveWholeState checks incoming as a merge into an empty state would, and changes no document. If no body or
// attachment is missing, it calls use without a lock, and with the content pinned.
func (h *Handle) receiveWholeState(batch *MergeBatch, incoming *Incoming, use func(*revtree.State, *pendingPush) error) (result MergeResult) {
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	if err != nil {
		return MergeResult{Err: err}
	}
	state, push := new(revtree.State), &pendingPush{Transfer: incoming.Transfer}
	var unpins []func()
	defer func() { releaseAll(unpins) }()
	result.Err = h.database.update([]string{incoming.ID}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[incoming.ID]
		if err := t.load(c); err != nil {
			return err
		}
		admitter := h.newLeafAdmitter(t, c, mergeLimitFactors[h.access.Tier])
		admitter.unobtainable = batch.Unobtainable
		_, err := state.MergeTransfer(transfer, revtree.Options{
			DocumentID: c.id, Writer: h.database.writers.getWriter(c.id), MaxSize: revtree.ScaleLimits(mergeLimitFactors[h.access.Tier]),
			Admit: func(added []*revtree.Leaf, _ []string) error { return admitter.collectContent(added, push) },
		})
		if errors.Is(err, errIncomplete) || errors.Is(err, revtree.ErrPathsOmitted) {
			result = MergeResult{IsIncomplete: true, MissingBodies: admitter.missingBodies, MissingBlobs: admitter.listMissingBlobs(), VersionVector: transfer.VersionVector()}
			result.ClaimedChannel, err = h.selectReadChannel(transfer.ChannelHistory()), nil
		}
		unpins, t.unpins = t.unpins, nil
		return err
	})
	if result.Err == nil && state.LeafCount() == 0 && !result.IsIncomplete {
		result.Err = revtree.ErrStaleHaveSet
	} else if result.Err == nil && !result.IsIncomplete {
		result.Err = use(state, push)
		h.ReleaseDownloads(incoming.ID)
	}
	return result
}

// collectContent is admitReceivedLeaves, and adds to push the staged bodies, and the blobs that the sender may refer to.
func (a *leafAdmitter) collectContent(added []*revtree.Leaf, push *pendingPush) error {
	staged := slices.DeleteFunc(slices.Clone(added), func(leaf *revtree.Leaf) bool { return leaf.Body != nil })
	if err := a.admitReceivedLeaves(added, false, false); err != nil {
		return err
	}
	for _, leaf := range staged {
		push.Bodies = append(push.Bodies, StagedBody{leaf.ID, leaf.Body})
	}
	isListed := map[[32]byte]bool{}
	for _, leaf := range added {
		for _, attachment := range leaf.Attachments {
			if sha := attachment.SHA256; !isListed[sha] && !containsBlob(a.omittedBlobs, sha) && !a.transaction.database.blobs.IsAbsent(sha) {
				push.blobs, isListed[sha] = append(push.blobs, attachment), true
			}
		}
	}
	return nil
}

// receiveRecord takes a record that a client has uploaded.
func (h *Handle) receiveRecord(batch *MergeBatch, incoming *Incoming) MergeResult {
	d, id := h.database, computeRecordID(h.getSenderName(), incoming.ID, "")
	if err := h.CheckUploadGrant(); err != nil {
		return MergeResult{Err: err}
	}
	if isWithdrawnRecord(incoming) {
		return MergeResult{}
	}
	// The record's document, which selects its shard, is not known yet.
	for _, candidate := range d.partitioning.heldShards {
		if isFound, answer := d.findAnswer(&PendingRecord{ID: alignRecordID(id, candidate)}); isFound {
			return MergeResult{Err: answer}
		}
	}
	return h.receiveWholeState(batch, incoming, func(state *revtree.State, _ *pendingPush) error {
		body, err := decodeRecordBody(incoming.ID, state.Winner())
		record := body.PendingRecord
		if err = cmp.Or(err, h.CheckShard(record.DocumentID)); err != nil {
			return err
		}
		if len(record.Senders) >= maxPendingSenders || len(state.Winner().Body) > maxRecordBodyBytes {
			return fmt.Errorf("%w: a pending record has at most %d senders and a body of %d bytes", ErrLimitExceeded, maxPendingSenders, maxRecordBodyBytes)
		}
		// Depots may be each other's upstreams. The sender still holds its earlier record.
		if !d.isHub() && slices.ContainsFunc(record.Senders, func(sender PendingSender) bool { return sender.Name == h.access.Name }) {
			return nil
		}
		push, err := d.readPush(body.Push, state.Winner().Attachments)
		if err != nil {
			return err
		}
		record.ID = alignRecordID(id, d.partitioning.findShard(record.DocumentID))
		record.SourceID, record.IsRefused, record.AwaitsDocument, record.WasCovered = incoming.ID, !d.forwardsRecords(), false, false
		if record.Senders, err = h.appendSender(record.Senders); err != nil {
			return err
		}
		if d.isHub() {
			refusal := d.judgePush(&record, push)
			if !isVerdict(refusal) {
				return refusal
			}
			// The answer must not depend on push, because a sender can repeat the id of a record with other content.
			if isMerged, err := d.hasMergedTombstone(record.ID); isMerged || err != nil {
				return err
			}
			record.setVerdict(refusal, push)
			record.WasCovered = d.coversPush(record.DocumentID, push)
		}
		return h.holdPush(&record, push)
	})
}

const maxRecordBodyBytes = maxInlinePushBytes + 64<<10

// isWithdrawnRecord reports whether incoming is a record without a push, which is what discarding leaves.
func isWithdrawnRecord(incoming *Incoming) bool {
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	return err == nil && !slices.ContainsFunc(slices.Collect(transfer.Leaves()), func(leaf *revtree.Leaf) bool {
		body, _ := decodeRecordBody(incoming.ID, leaf) // receiveRecord refuses a body that fails to decode.
		return !leaf.Deleted && !body.IsDiscarded
	})
}

// displaceStoredState moves the stored state, which is a creation that loses to that of incoming, into a record, and then merges incoming.
func (h *Handle) displaceStoredState(batch MergeBatch, incoming Incoming) MergeResult {
	h.database.pending.displacementCount.Add(1)
	defer h.database.NoteReplicaProgress()
	defer h.database.pending.displacementCount.Add(-1)
	own, push := h.database.WithAccess(FullAccess).WithHidden(), new(pendingPush)
	var releases []func()
	defer func() { releaseAll(releases) }()
	err := own.View(incoming.ID, func(stored *Document) (err error) {
		incoming.displaces = stored.State.Digest()
		for sha := range stored.State.CountBlobs() {
			releases = append(releases, h.database.blobs.Protect(sha))
			if attachment, _ := findReference(stored.State, sha); !h.database.blobs.IsAbsent(sha) && !h.database.IsContentMissing(incoming.ID, sha) {
				push.blobs = append(push.blobs, attachment)
			}
		}
		push.Transfer, err = stored.encodeWholeState()
		return err
	})
	if err != nil {
		return MergeResult{Err: err}
	}
	record, err := own.newRecord(incoming.ID, formatPushKey(incoming.displaces), errDisplacesStored)
	if err == nil {
		err = h.database.storeRecord(&record, push)
	}
	if err != nil {
		return MergeResult{Err: err}
	}
	batch.Documents = []Incoming{incoming}
	results, err := h.mergeBatch(batch)
	if err != nil {
		return MergeResult{Err: err}
	} else if errors.Is(results[0].Err, errDisplacesStored) { // The stored state has changed meanwhile.
		return MergeResult{Err: revtree.ErrStaleHaveSet}
	}
	return results[0]
}

// encodeWholeState returns the transfer of d with every body and its fingerprints.
func (d *Document) encodeWholeState() ([]byte, error) {
	transfer, err := revtree.AppendTransfer(nil, d.State, nil, revtree.TransferOptions{LoadBody: d.loadBody})
	if err != nil {
		return nil, err
	}
	err = d.database.read(func(r *reader) error {
		stored, err := r.readStoredFingerprints(d.ID, d.State)
		if err == nil {
			transfer, err = revtree.AppendFingerprintTransfer(nil, transfer, revtree.AppendFingerprintHaveSet(nil, nil), d.State, stored, nil)
		}
		return err
	})
	return transfer, err
}

// holdRefusedEdits stores the replicated edits that admission has refused, in one record for each document, and replaces their results.
func (h *Handle) holdRefusedEdits(edits []Edit, results []WriteResult) error {
	var ids []string
	var indexesByID map[string][]int
	for index := range results {
		if id := edits[index].ID; results[index].Err != nil && len(edits[index].Path) > 0 && errors.As(results[index].Err, new(*RefusalError)) && validateEdit(id, &edits[index]) == nil {
			if indexesByID == nil {
				indexesByID = map[string][]int{}
			}
			if indexesByID[id] = append(indexesByID[id], index); len(indexesByID[id]) == 1 {
				ids = append(ids, id)
			}
		}
	}
	if len(ids) == 0 || h.CheckUploadGrant() != nil {
		return nil
	}
	for _, id := range ids {
		push, indexes := new(pendingPush), indexesByID[id]
		var revisions []string
		for _, index := range indexes {
			push.Edits, push.blobs = append(push.Edits, edits[index]), append(push.blobs, edits[index].Attachments...)
			revisions = append(revisions, edits[index].Path[0].String())
		}
		push.blobs = slices.DeleteFunc(push.blobs, func(attachment revtree.Attachment) bool { return attachment.RequiresProof })
		record, err := h.newRecord(id, strings.Join(revisions, " "), results[indexes[0]].Err)
		if err != nil {
			return err
		}
		if h.database.isHub() {
			record.setVerdict(results[indexes[0]].Err, push)
		}
		isFound, answer := h.database.findAnswer(&record)
		if !isFound {
			answer = h.holdPush(&record, push)
		}
		// A stock replicator never repeats a refused revision, but does repeat a failed request.
		if errors.Is(answer, errPendingQuota) {
			return fmt.Errorf("%w: document %q: %s", ErrUnavailable, id, describeRefusal(answer))
		} else if answer != nil && !errors.Is(answer, ErrForbidden) {
			return fmt.Errorf("store the pending record of document %q: %w", id, answer)
		}
		for _, index := range indexes {
			results[index] = WriteResult{edits[index].Path[0], answer}
		}
	}
	return h.database.WaitUntilDurable()
}
