package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/layout"
)

// A stock replicator never repeats a refused revision, but the write rules depend on the channel history, which
// this node may lack in part. So it keeps such a revision as a staged item, which no read shows, and judges it
// again whenever the document's history changes. The quota and the lifetime of staged content apply.

// pendingNamespacePrefix precedes Access.Name. The Group of an item is the document id, and
// its ID is empty, so that the item outlasts a drop of the document.
const pendingNamespacePrefix = "\x00pending "

// A WithdrawalCheck reports whether a credential or user has lost the access to database that it had at receivedAt.
type WithdrawalCheck func(database string, access Access, receivedAt time.Time) (bool, error)

// ErrAccessUndecided is the result of a WithdrawalCheck that awaits a record. The revision stays pending.
var ErrAccessUndecided = errors.New("the record that follows a revocation has not arrived")

// SetWithdrawalCheck enables pending revisions. Without a check, none is stored or applied.
func (s *Store) SetWithdrawalCheck(check WithdrawalCheck) {
	s.withdrawalCheck.Store(&check)
	s.RequestPendingReview()
}

// RequestPendingReview must follow a change that may end an ErrAccessUndecided.
func (s *Store) RequestPendingReview() {
	for _, d := range s.getOpenDatabases() {
		d.collector.requestMaintenance()
		notify.Send(d.staging.index.pending.getSignals())
	}
}

// A pendingRevision is a replicated edit that the write rules have refused.
type pendingRevision struct {
	Access       Access    `json:"access"`
	FormerAccess []Access  `json:"former_access"`
	ReceivedAt   time.Time `json:"received_at"`
	Edit         Edit      `json:"edit"`
	// AwaitedItems names the pending live revisions that must be applied before this tombstone.
	AwaitedItems []string `json:"awaited_items"`
}

var errWinnerRefused = fmt.Errorf("%w: the tombstone waits for a refused live revision of its document", ErrForbidden)

// refusedLeaves holds the live revisions of one request that become pending, by document id.
type refusedLeaves map[string][]*Edit

func (r refusedLeaves) addEdit(edit *Edit) {
	// The limit keeps the size of a request's pending revisions linear.
	const maxAwaitedCount = 16
	if !edit.Deleted && len(r[edit.ID]) < maxAwaitedCount {
		r[edit.ID] = append(r[edit.ID], edit)
	}
}

// listAwaited returns pendingRevision.AwaitedItems for edit. Without them, a resolution's tombstone would count as a deletion.
func (r refusedLeaves) listAwaited(edit *Edit) (names []string) {
	for _, live := range r[edit.ID] {
		if edit.Deleted && !slices.Contains(edit.Path, live.Path[0]) {
			names = append(names, formatPendingName(live))
		}
	}
	return names
}

// formatPendingName returns the name of the item. In their order, tombstones follow live revisions, as orderEdits requires.
func formatPendingName(edit *Edit) string { return fmt.Sprint(edit.Deleted, " ", edit.Path[0]) }

// mayBecomeAllowed is false for a creation, which depends on no other revision.
func (h *Handle) mayBecomeAllowed(edit *Edit) bool {
	return len(edit.Path) > 0 && edit.Path[0].Generation() > 1 && validateEdit(edit.ID, edit) == nil && h.CheckUploadGrant() == nil
}

// CheckUploadGrant returns an error that wraps ErrForbidden unless the present or a former Access of h has a write grant.
func (h *Handle) CheckUploadGrant() error {
	return h.tryFormerAccess(func(h *Handle) error { return h.checkWriteRules(channelHistory{}, nil) })
}

// storePendingRevision keeps edit. Like a Merge, it becomes durable with the next fsync.
func (h *Handle) storePendingRevision(edit *Edit, awaitedItems []string) (item pinnedItem, err error) {
	pending := pendingRevision{Access: h.access, ReceivedAt: time.Now(), Edit: *edit, AwaitedItems: awaitedItems}
	if h.listFormerAccess != nil {
		if pending.FormerAccess, err = h.listFormerAccess(); err != nil {
			return item, err
		}
	}
	content, err := json.Marshal(pending, json.OmitZeroStructFields(true))
	if err != nil {
		return item, err
	}
	item = pinnedItem{pendingNamespacePrefix + h.access.Name, StagedKey{Group: edit.ID, Name: formatPendingName(edit)}}
	var leases []leaseKey
	for _, attachment := range edit.Attachments {
		leases = append(leases, leaseKey{buildPendingHolder(item), "", attachment.SHA256, attachment.Length})
	}
	h.database.blobIndex.renewLeases(leases, false)
	return item, Staging{&h.database.staging, item.namespace}.WriteItem(item.key, 0, content)
}

func buildPendingHolder(item pinnedItem) leaseHolder {
	return leaseHolder{leaseDownload, string(layout.AppendField([]byte(item.namespace+"\x00"), item.key.Group)) + item.key.Name}
}

// deferRefusedEdits stores the edits whose refusal a later state may lift, and says so in their results.
func (h *Handle) deferRefusedEdits(edits []Edit, results []WriteResult) error {
	d := h.database
	if d.engine.store.withdrawalCheck.Load() == nil {
		return nil
	}
	if !slices.ContainsFunc(results, func(result WriteResult) bool { return result.Err != nil }) {
		return nil
	}
	var items []pinnedItem
	refusedWinners := refusedLeaves{}
	for _, index := range orderEdits(edits) {
		if !errors.Is(results[index].Err, ErrForbidden) || errors.Is(results[index].Err, errRoutingRefused) ||
			errors.Is(results[index].Err, errTombstoneWithheld) || !h.mayBecomeAllowed(&edits[index]) {
			continue
		}
		refusedWinners.addEdit(&edits[index])
		item, err := h.storePendingRevision(&edits[index], refusedWinners.listAwaited(&edits[index]))
		if err != nil {
			return fmt.Errorf("store the pending revision of document %q: %w", edits[index].ID, err)
		}
		items = append(items, item)
		results[index].Err = fmt.Errorf("%w; the revision is applied if a change of the document's channels allows it within 30 days", results[index].Err)
	}
	if len(items) == 0 {
		return nil
	}
	// The document may have changed between the refusal and the item's entry in the index.
	d.collector.logFailure("applying pending revisions failed", d.applyPendingItems(items, nil))
	return d.WaitUntilDurable()
}

// reviewPendingRevisions follows a change of the documents. runMaintenance repeats what fails here or is lost in a crash.
func (d *Database) reviewPendingRevisions(count int, getID func(index int) string) {
	err := d.staging.loadIndex()
	for index := 0; index < count && err == nil && d.staging.index.pending.count.Load() > 0; index++ {
		err = d.reviewPendingDocument(getID(index))
	}
	d.collector.logFailure("applying pending revisions failed", err)
}

func (d *Database) reviewAllPendingRevisions(ctx context.Context) error {
	err := d.staging.loadIndex()
	for _, id := range d.staging.index.pending.listIDs() {
		if ctx.Err() != nil {
			break
		}
		err = cmp.Or(d.reviewPendingDocument(id), err)
	}
	return cmp.Or(err, ctx.Err())
}

// reviewPendingDocument judges the pending revisions of id once for each channel history.
func (d *Database) reviewPendingDocument(id string) error {
	pending := &d.staging.index.pending
	for d.engine.store.withdrawalCheck.Load() != nil && pending.contains(id) {
		var history []string
		if err := d.read(func(r *reader) error {
			pointer, err := r.readHeader(id)
			history = pointer.Channels.GetHistory()
			return err
		}); err != nil {
			return err
		}
		items := pending.listUnreviewed(id, history)
		if len(items) == 0 {
			break
		}
		if err := d.applyPendingItems(items, nil); errors.Is(err, ErrAccessUndecided) {
			break
		} else if err != nil {
			return err
		}
		pending.markReviewed(id, history)
	}
	return nil
}

// applyPendingItems returns ErrAccessUndecided only after it has judged every other item.
// applyPendingItems calls fetch, unless it is nil, for each item that the stored history refuses.
func (d *Database) applyPendingItems(items []pinnedItem, fetch HistoryFetcher) (undecided error) {
	slices.SortFunc(items, func(a, b pinnedItem) int {
		return cmp.Or(strings.Compare(a.key.Name, b.key.Name), strings.Compare(a.namespace, b.namespace))
	})
	startSequence := d.feed.appliedSequence.Load()
	refusedItems := map[pinnedItem]bool{}
	for _, item := range items {
		staging := Staging{&d.staging, item.namespace}
		content, _, err := staging.ReadItem(item.key, MaxStagedBytes)
		if err != nil {
			return err
		}
		if len(content) == 0 { // A concurrent review has applied it, or it is damaged and expires.
			continue
		}
		isRefused, err := d.applyPendingRevision(content, startSequence, fetch, func(name string) bool {
			return refusedItems[pinnedItem{item.namespace, StagedKey{Group: item.key.Group, Name: name}}]
		})
		if errors.Is(err, ErrAccessUndecided) {
			isRefused, undecided, err = true, err, nil
		}
		refusedItems[item] = isRefused
		if err == nil && !isRefused {
			err = staging.DeleteItems(item.key)
			d.blobIndex.releaseLeases(func(leases *leaseTable) []leaseKey {
				return leases.selectKeys(leases.byHolder[buildPendingHolder(item)], func(leaseKey, lease) bool { return true })
			})
		}
		if err != nil {
			return err
		}
	}
	return undecided
}

// applyPendingRevision reports whether the revision is still refused. That of a withdrawn credential is discarded.
func (d *Database) applyPendingRevision(content []byte, startSequence uint64, fetch HistoryFetcher, isItemRefused func(name string) bool) (isRefused bool, err error) {
	var pending pendingRevision
	logger := d.engine.store.options.Logger
	if err := json.Unmarshal(content, &pending); err != nil {
		logger.Warn("discarding a damaged pending revision", "database", d.name, "error", err.Error())
		return false, nil
	}
	if isWithdrawn, err := (*d.engine.store.withdrawalCheck.Load())(d.name, pending.Access, pending.ReceivedAt); err != nil || isWithdrawn {
		return false, err
	}
	if slices.ContainsFunc(pending.AwaitedItems, isItemRefused) {
		return true, nil
	}
	h := d.WithAccess(pending.Access).WithFormerAccess(func() ([]Access, error) { return pending.FormerAccess, nil })
	h.appliesPendingRevision = true
	results, err := h.applyEdits([]Edit{pending.Edit}, startSequence, new(durabilityPoint))
	if err == nil && fetch != nil && errors.Is(results[0].Err, ErrForbidden) {
		if h, err = h.withFetchedHistory(&pending, fetch); h != nil {
			results, err = h.applyEdits([]Edit{pending.Edit}, startSequence, new(durabilityPoint))
		}
	}
	if err != nil {
		return false, err
	}
	if err := results[0].Err; err != nil && !errors.Is(err, ErrForbidden) {
		logger.Warn("cannot apply a pending revision", "database", d.name, "document", pending.Edit.ID, "credential", pending.Access.Name, "error", err.Error())
	}
	return results[0].Err != nil, nil
}
