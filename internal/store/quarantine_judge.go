package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/layout"
)

// SenderRights are the present rights of a PendingSender in one database.
type SenderRights struct {
	Access Access
	// FormerAccess is that of Handle.WithFormerAccess.
	FormerAccess []Access
	// Forwarders names the credentials that may forward the sender's moves.
	Forwarders []string
}

// A PendingAuthority knows the credentials and users that pending records name.
type PendingAuthority interface {
	// GetEnrollment identifies the present credential of name and the state of its groups, or returns 0.
	GetEnrollment(name string) (enrolledAt, groupsVersion int64, err error)
	// FindRights returns an error that wraps ErrForbidden for a sender that is unknown, revoked or without a grant in database.
	FindRights(database *Database, sender PendingSender, receivedAt time.Time) (SenderRights, error)
}

var errNoAuthority = fmt.Errorf("%w: this hub knows no credentials", ErrForbidden)

// SetPendingAuthority lets a hub judge records. Without an authority it accepts only its own.
func (s *Store) SetPendingAuthority(authority PendingAuthority) {
	s.pendingAuthority.Store(&authority)
	s.RequestPendingReview()
}

// RequestPendingReview must follow each change of a result of the PendingAuthority.
func (s *Store) RequestPendingReview() {
	s.authorityVersion.Add(1)
	for _, d := range s.getOpenDatabases() {
		d.requestFullWithheldReview()
		if d.pending.count.Load() > 0 {
			d.pending.invalidateAll()
			notify.Send(s.pendingSignals)
		}
	}
}

// PendingSignals returns a channel that receives when ReviewPendingRecords may have work in any database.
func (s *Store) PendingSignals() <-chan struct{} { return s.pendingSignals }

// isVerdict reports whether err refuses a push, and is no failure of this node.
func isVerdict(err error) bool {
	return errors.As(err, new(*document.Error)) || slices.ContainsFunc([]error{
		ErrForbidden, ErrInvalidArgument, ErrLimitExceeded, ErrMissingAttachment,
		revtree.ErrInvalidRevision, revtree.ErrInvalidEncoding, revtree.ErrStaleHaveSet, revtree.ErrMissingBody,
	}, func(verdict error) bool { return errors.Is(err, verdict) })
}

// judgePush merges push if the senders of record may make it. Their rights must still hold once it has locked the document.
func (d *Database) judgePush(record *PendingRecord, push *pendingPush) error {
	for {
		version := d.engine.store.authorityVersion.Load()
		hasStaleRights := func() bool { return d.engine.store.authorityVersion.Load() != version }
		if err := d.judgePushOnce(record, push, hasStaleRights); !isVerdict(err) || !hasStaleRights() {
			return err
		}
	}
}

// judgePushOnce refuses push if hasStaleRights returns true.
//
// A forwarder that the author's credential lists passes on the author's grants. Any other passes on what both
// may do, and edits that move nothing, which a depot may make to any document within its write grant.
// If the grants of both would merge the push with less effect than the author's, or take its channel for mistyped, it stays pending.
func (d *Database) judgePushOnce(record *PendingRecord, push *pendingPush, hasStaleRights func() bool) error {
	if len(record.Senders) == 0 {
		return d.newReplayHandle(SenderRights{Access: FullAccess}).replayPush(record.DocumentID, push)
	}
	authority := d.engine.store.pendingAuthority.Load()
	if authority == nil {
		return errNoAuthority
	}
	var author, shared, editor SenderRights
	hasUnlistedForwarder := false
	for index, sender := range record.Senders {
		rights, err := (*authority).FindRights(d, sender, record.ReceivedAt)
		if err != nil {
			return err
		} else if index == 0 {
			author, shared, editor = rights, rights, rights
		} else if limit := rights.Access; !slices.Contains(shared.Forwarders, sender.Name) && !limit.IsFull() {
			shared, hasUnlistedForwarder = shared.limitTo(limit), true
			if !limit.WriteAll {
				editor = editor.limitTo(limit)
			}
		}
	}
	mover := d.newReplayHandle(shared)
	mover.replay.hasStaleRights = hasStaleRights
	// replayEdit sets the effect that mover requires, unless it merges push or refuses it for another reason than a move.
	replayEdit := func(rights SenderRights, isDryRun bool) (isMove bool, _ error) {
		h := d.newReplayHandle(rights)
		h.replay.forbidsMoves, h.replay.isDryRun, h.replay.hasStaleRights = true, isDryRun, hasStaleRights
		h.replay.forbidsSubstitution = mover.replay.forbidsSubstitution
		err := h.replayPush(record.DocumentID, push)
		if isDryRun {
			mover.replay.forbidsSubstitution = h.replay.hasRequestedCreation
		}
		refusal, isRefusal := errors.AsType[*RefusalError](err)
		if isMove = isRefusal && refusal.Reason == routing.ReasonMoveForbidden; isMove {
			mover.replay.required = h.replay.refused
		}
		return isMove, err
	}
	// Limited grants would skip the author's move, as they do a former holder's.
	if editor.Access.Name != author.Access.Name {
		if _, err := replayEdit(author, true); err != nil && !isVerdict(err) {
			return err
		}
	}
	if hasUnlistedForwarder && mover.replay.required == 0 {
		if isMove, err := replayEdit(editor, false); !isMove {
			return err
		}
	}
	err := mover.replayPush(record.DocumentID, push)
	if hasUnlistedForwarder && errors.Is(err, ErrForbidden) {
		return fmt.Errorf("%w; it changes the document's channels, and came through a server that is not among its author's forwarders", err)
	}
	return err
}

// limitTo returns r with only the grants that limit has too, under a name that gives no author's rights.
func (r SenderRights) limitTo(limit Access) SenderRights {
	intersect := func(access Access) Access {
		shared := routing.LimitAccess(access.buildRoutingAccess(), limit.buildRoutingAccess())
		return Access{Name: shared.Name, ReadAll: shared.ReadAll, WriteAll: shared.WriteAll, Read: shared.Read, Write: shared.Write, Tier: min(access.Tier, limit.Tier)}
	}
	r.Access, r.FormerAccess = intersect(r.Access), slices.Clone(r.FormerAccess)
	for index, access := range r.FormerAccess {
		r.FormerAccess[index] = intersect(access)
	}
	return r
}

// replayOptions belong to a Handle that repeats the push of a pending record.
type replayOptions struct {
	// blobs holds the content that counts as sent.
	blobs map[[32]byte]bool
	// isFromDepot tells that the record's first sender is a depot, although the Handle has the Tier of a device.
	isFromDepot bool
	// forbidsMoves refuses a push that changes the assignments or the history, unless it only creates a document that its author reads.
	forbidsMoves bool
	// refused is the effect of the pushes that forbidsMoves has refused. A push without the required effect is refused.
	refused, required pushEffect
	// hasRequestedCreation tells that routing.Admit has created the document in channels that the push requests.
	// forbidsSubstitution refuses a creation in any other.
	hasRequestedCreation, forbidsSubstitution bool
	// isDryRun leaves the document unchanged by an admitted push.
	isDryRun bool
	// forbidsChanges refuses every push that the document does not cover.
	forbidsChanges bool
	// hasStaleRights is nil, or has the effect of forbidsChanges while it returns true.
	hasStaleRights func() bool
	// isRelease and acceptsMove replace routing.Admit with routing.Release.
	isRelease, acceptsMove bool
}

// admitPush is routing.Admit under the options.
func (o *replayOptions) admitPush(server routing.Server, sender Access, stored routing.State, push routing.Push) routing.Admission {
	if o.forbidsChanges || o.hasStaleRights != nil && o.hasStaleRights() {
		return routing.Admission{Reason: routing.ReasonEditForbidden}
	}
	if o.isRelease {
		released, err := routing.Release(stored, push, o.acceptsMove, server.Time)
		if err != nil {
			return routing.Admission{Reason: routing.ReasonLimitExceeded}
		}
		return routing.Admission{State: released}
	}
	admission := routing.Admit(server, sender.buildRoutingAccess(), stored, push)
	if admission.SubstitutesChannel && o.forbidsSubstitution {
		return routing.Admission{Reason: routing.ReasonCreationForbidden}
	} else if admission.Reason == routing.ReasonNone && !stored.IsAssigned() && !admission.SubstitutesChannel {
		o.hasRequestedCreation = true
	}
	if admission.Reason != routing.ReasonNone || !o.forbidsMoves && o.required == 0 {
		return admission
	}
	next, effect := &admission.State, computePushEffect(stored, admission.State)
	isNewChannel := func(channel string) bool { return !slices.Contains(stored.History, channel) }
	isAllowed := false
	switch {
	case !o.forbidsMoves:
		isAllowed = effect&o.required == o.required
	case effect&effectReadCreation != 0 && !push.State.IsAssigned() && len(next.Assignments) == 1 && slices.Equal(next.History, next.Channels()):
		isAllowed = true
	case effect != 0:
		// A correction comes through the author's own depot, which may be its only route. It becomes a conflict instead of waiting.
		if !stored.IsAssigned() || slices.Equal(next.Channels(), stored.Channels()) || sender.buildRoutingAccess().IsHolder(stored.Channels()) {
			o.refused |= effect
		}
	case push.Kind == routing.KindNative && !slices.ContainsFunc(push.State.History, isNewChannel):
		// The sender of an overruled request asks for its removal: see RefetchUnansweredRequests.
		next.History, isAllowed = stored.History, true
	default:
		isAllowed = len(next.History) == len(stored.History)
	}
	if !isAllowed {
		return routing.Admission{Reason: routing.ReasonMoveForbidden}
	}
	return admission
}

// A pushEffect is the set of changes that a push makes to a document's assignments.
type pushEffect uint8

const (
	// effectAssignment is any new assignment.
	effectAssignment pushEffect = 1 << iota
	// effectReadCreation is a creation whose author reads it without full access. It merges with an equal one, and gives a forwarder no rights.
	effectReadCreation
)

func computePushEffect(stored, next routing.State) (effect pushEffect) {
	if !slices.Equal(next.Channels(), stored.Channels()) || next.Current().Number != stored.Current().Number || len(next.Assignments) > len(stored.Assignments) {
		effect = effectAssignment
	}
	if creation := next.Assignments[0]; !stored.IsAssigned() && creation.IsReadByAuthor && creation.Author != "" {
		effect |= effectReadCreation
	}
	return effect
}

func (d *Database) coversPush(id string, push *pendingPush) bool {
	h := d.newReplayHandle(SenderRights{Access: FullAccess})
	h.replay.forbidsChanges = true
	return h.replayPush(id, push) == nil
}

// newReplayHandle returns a Handle that validates every leaf, as for a device, and copies no assignment.
func (d *Database) newReplayHandle(rights SenderRights) *Handle {
	isFromDepot := rights.Access.Tier == TierDepot
	rights.Access.Tier, rights.Access.CanAssign = TierDevice, false
	h := d.WithAccess(rights.Access).WithFormerAccess(func() ([]Access, error) { return rights.FormerAccess, nil })
	h.replay.isFromDepot = isFromDepot
	return h
}

// replayPush merges push into the document id, and stores no record. An attachment that neither the
// record nor the document has gets a missing marker.
func (h *Handle) replayPush(id string, push *pendingPush) error {
	h.replay.blobs = make(map[[32]byte]bool, len(push.blobs))
	for _, attachment := range push.blobs {
		h.replay.blobs[attachment.SHA256] = true
	}
	if push.Transfer == nil {
		return h.replayEdits(id, push.Edits)
	}
	batch := MergeBatch{Documents: []Incoming{{ID: id, Transfer: push.Transfer}}, RequiresFingerprints: true}
	result, err := h.mergeDocument(batch)
	if err == nil && result.IsIncomplete {
		for _, attachment := range result.MissingBlobs {
			batch.Unobtainable = append(batch.Unobtainable, SoughtAttachment{id, attachment.SHA256, attachment.Length})
		}
		if len(result.MissingBodies) > 0 {
			err = h.StageBodies(id, push.Bodies)
		}
		if err == nil {
			result, err = h.mergeDocument(batch)
		}
	}
	if err == nil && result.IsIncomplete {
		return revtree.ErrMissingBody
	}
	return err
}

// mergeDocument merges the only document of batch, and returns its error too.
func (h *Handle) mergeDocument(batch MergeBatch) (MergeResult, error) {
	results, err := h.mergeBatch(batch)
	if err != nil {
		return MergeResult{}, err
	}
	return results[0], results[0].Err
}

// replayEdits validates edits, which a forwarder may have altered.
func (h *Handle) replayEdits(id string, edits []Edit) error {
	for index := range edits {
		edit := &edits[index]
		if edit.ID != id || len(edit.Path) == 0 {
			return fmt.Errorf("%w: a pending record of document %q has an edit without a path, or of document %q", ErrInvalidArgument, id, edit.ID)
		}
		edit.isForwarded = true
		if len(edit.Body) == 0 {
			edit.Body = []byte("{}")
		}
		if err := validateLeaf(&revtree.Leaf{Body: edit.Body, Channels: edit.Channels, Attachments: edit.Attachments}); err != nil {
			return err
		}
		for position, attachment := range edit.Attachments {
			edit.Attachments[position].RequiresProof = !h.replay.blobs[attachment.SHA256]
		}
	}
	if isRepeated, err := h.isRepeatedConversion(edits); isRepeated || err != nil {
		return err
	}
	results, err := h.applyEdits(edits, new(durabilityPoint))
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return err
}

// A ReplicaCheck tells whether the hubs hold the state that id had at sequence, and whether that is only one hub without a backup of it.
type ReplicaCheck func(id string, sequence uint64) (isHeld, isSingleCopy bool)

// ReviewPendingRecords judges, on a hub, the records whose verdicts are out of date, and deletes those whose edits the hubs hold.
// awaitsReplicas tells that it must run again when the results of check may have changed. Calls must not overlap.
func (d *Database) ReviewPendingRecords(ctx context.Context, check ReplicaCheck) (awaitsReplicas bool, err error) {
	for _, entry := range d.pending.listAll() {
		if ctx.Err() != nil {
			return false, context.Cause(ctx)
		} else if entry.IsDiscarded {
			continue
		}
		review := d.reviewForwardedRecord
		if d.isHub() {
			review = d.reviewQuarantinedRecord
		}
		isWaiting, failure := review(&entry, check)
		awaitsReplicas, err = awaitsReplicas || isWaiting, cmp.Or(err, failure)
	}
	err = cmp.Or(err, d.reviewWithheldHistory(ctx))
	if d.feed.appliedSequence.Load() > d.DurableSequence() {
		err = cmp.Or(err, d.WaitUntilDurable())
	}
	return awaitsReplicas, err
}

func (d *Database) reviewQuarantinedRecord(entry *pendingEntry, check ReplicaCheck) (awaitsReplicas bool, _ error) {
	// Until the displacing merge, the document still covers the record of its state, which would count as accepted.
	if len(entry.Senders) == 0 && d.pending.displacementCount.Load() > 0 {
		return true, nil
	}
	if entry.judgedVersion != entry.version {
		push, err := d.loadPush(&entry.PendingRecord)
		if errors.Is(err, ErrNotFound) { // It was deleted since the listing.
			return false, nil
		} else if err == nil {
			err = d.judgePush(&entry.PendingRecord, push)
		}
		if err != nil && !isVerdict(err) {
			return false, fmt.Errorf("judge pending record %s of document %q: %w", entry.ID, entry.DocumentID, err)
		}
		// An administrator may have released it on another hub, or its author may have pushed it another way.
		entry.isAccepted = err == nil || push != nil && d.coversPush(entry.DocumentID, push)
		if !entry.isAccepted && errors.Is(err, errNoAuthority) {
			return false, nil // The server is starting, and SetPendingAuthority requests another review.
		}
		d.pending.updateEntry(entry.ID, func(current *pendingEntry) {
			if current.sequence == entry.sequence {
				current.judgedVersion, current.isAccepted = entry.version, entry.isAccepted
			}
			if err != nil {
				current.setVerdict(err, push)
				entry.AwaitsDocument = current.AwaitsDocument
			}
		})
	}
	if !entry.isAccepted && entry.isExpired() {
		return false, d.deleteRecord(entry)
	} else if !entry.isAccepted {
		return entry.AwaitsDocument, nil
	}
	var sequence uint64
	if err := d.readHeaders(1, func(int) string { return entry.DocumentID }, func(_ *reader, _ int, pointer *layout.Header) error {
		sequence = pointer.Sequence
		return nil
	}); err != nil {
		return false, err
	}
	// This hub has yet to receive the winning creation. The peers that acknowledged its state have displaced it since.
	if entry.holdsLosingCreation() && sequence < entry.sequence {
		return false, nil
	}
	if isHeld, _ := check(entry.DocumentID, sequence); !isHeld {
		return true, nil
	}
	// The forwarder repeats its record until it is accepted, and its senders' rights may never allow that.
	if IsPendingRecordID(entry.SourceID) && !entry.WasCovered {
		return false, d.deleteRecordAs(entry, mergedTombstoneBody)
	}
	return false, d.deleteRecord(entry)
}

// reviewForwardedRecord keeps a record that the only hub has accepted until a backup holds it, like a hidden document.
func (d *Database) reviewForwardedRecord(entry *pendingEntry, check ReplicaCheck) (awaitsReplicas bool, _ error) {
	if entry.judgedVersion != entry.version {
		if isRewritten, err := d.removeLostContent(entry); isRewritten || err != nil {
			return true, err
		}
		d.pending.updateEntry(entry.ID, func(current *pendingEntry) {
			if current.sequence == entry.sequence {
				current.judgedVersion = entry.version
			}
		})
	}
	isHeld, isSingleCopy := check(entry.GetStorageID(), entry.sequence)
	// The hub has merged the push into the document, which its peer may have deferred.
	if isMergeHeld, _ := check(entry.DocumentID, entry.sequence); !isHeld || !isMergeHeld {
		return true, nil
	}
	if !entry.isAccepted {
		// The sender needs the removal that covers its edit, unless this node holds the document.
		if err := d.requestRemoval(&entry.PendingRecord); err != nil {
			return true, err
		}
		d.pending.updateEntry(entry.ID, func(current *pendingEntry) { current.isAccepted = true })
	}
	if isSingleCopy {
		return true, nil
	}
	return false, d.deleteRecord(entry)
}

// requestRemoval durably asks an upstream about the document of an accepted record, if this node does not serve it.
// The marker announces the version vector of the push. That of a stock peer, or a damaged one, has none.
func (d *Database) requestRemoval(record *PendingRecord) error {
	push, err := d.loadPush(record)
	if err != nil || *d.subscription.Load() == nil {
		return nil //nolint:nilerr // The hubs hold the push, so the record must not stay for its damage.
	}
	transfer, err := revtree.DecodeTransfer(push.Transfer)
	if err != nil {
		return nil //nolint:nilerr // As above.
	}
	d.refetches.displacedForwards.noteAcceptedPush(record.DocumentID, transfer.VersionVector())
	return d.update([]string{record.DocumentID}, new(durabilityPoint), func(t *transaction) error {
		if c := t.byID[record.DocumentID]; !c.previous.IsVisible() || c.previous.IsOutside(*d.subscription.Load()) {
			c.markForRefetch(slices.Clone(transfer.VersionVector()))
		}
		return nil
	})
}

// BuildForwardedHaveSet returns the have set for a document that this node does not hold. It names the edits
// that the node has forwarded, because an upstream sends a removal to one that may not read it only for those.
func (d *Database) BuildForwardedHaveSet(id string) []byte {
	if marker := d.refetches.find(id); marker.isPending && len(marker.announced) > 0 {
		return revtree.AppendVersionVectorHaveSet(nil, marker.announced)
	}
	return nil
}

// findForwardedEdits returns the version vector that a depot adds to the have set of a hidden document which has never had one of
// its channels. An upstream may only echo that have set, and the author of a forwarded edit needs a removal that covers it.
func (d *Database) findForwardedEdits(id string, pointer *layout.Header) revtree.VersionVector {
	if !pointer.IsHidden() || d.isTablet() || d.subscription.Load().MeetsHistory(pointer.Channels) {
		return nil
	}
	// A backup deletes the record before the document is dropped. Unless the marker is pending, the hub has confirmed its version vector.
	if marker := d.refetches.find(id); d.hasAcceptedRecord(id) || !marker.isPending && marker.retainedAt != 0 && marker.hubEpochID == d.GetHubEpochID() {
		return marker.announced
	}
	return nil
}

// hasAcceptedRecord reports whether this node keeps a record of id that the hubs have accepted.
func (d *Database) hasAcceptedRecord(id string) bool {
	return slices.ContainsFunc(d.pending.listForDocument(id), func(entry pendingEntry) bool { return entry.isAccepted })
}

// NoteUpstreamRefusal takes an upstream's reason for refusing the document storageID. If that is a record whose
// sender has been told that it is uploaded, it returns the sender's name.
func (d *Database) NoteUpstreamRefusal(storageID, reason string, isDiscarded bool) (senderName string, _ error) {
	entry, isFound := d.pending.findEntry(strings.TrimPrefix(storageID, pendingRecordPrefix))
	if !isFound || !IsPendingRecordID(storageID) || d.isHub() || entry.IsDiscarded {
		return "", nil
	}
	if d.buildAnswer(&entry) == nil {
		senderName = entry.GetLastSender()
	}
	if isDiscarded && len(entry.Senders) > 0 {
		return senderName, d.DiscardPendingRecord(entry.ID)
	}
	d.pending.updateEntry(entry.ID, func(current *pendingEntry) {
		if reason = describeRefusal(errors.New(reason)); reason != current.Reason {
			current.version++ // The upstream may have found that content is lost.
		}
		current.Reason, current.IsRefused, current.isAccepted = reason, true, false
	})
	return senderName, nil
}

// ListRefusedUploads returns the ids that a forwarder must request from the sender of h, because a hub
// has refused them after they were acknowledged. The answer to that transfer tells the sender.
func (h *Handle) ListRefusedUploads() (ids []string) {
	if h.database.isHub() {
		return nil
	}
	for _, entry := range h.database.pending.listForSender(h.getSenderName()) {
		isExpired := entry.IsDiscarded && time.Since(entry.ReceivedAt) > stagedLifetime
		if entry.SourceID != "" && !isExpired && h.database.buildAnswer(&entry) != nil {
			ids = append(ids, entry.SourceID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ListUnconfirmedForwards returns the ids under which the senders hold the pushes of the records that isHeld rejects.
// A report that covered them would let a sender free its copy, and miss a later refusal.
func (d *Database) ListUnconfirmedForwards(isHeld func(id string, sequence uint64) bool) (ids []string) {
	for _, entry := range d.pending.listAll() {
		if entry.SourceID != "" && !entry.IsDiscarded && !isHeld(entry.GetStorageID(), entry.sequence) {
			ids = append(ids, entry.SourceID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// NoteReplicaProgress must follow each change of the results of a ReplicaCheck.
func (d *Database) NoteReplicaProgress() {
	if d.pending.count.Load() > 0 {
		notify.Send(d.engine.store.pendingSignals)
	}
}
