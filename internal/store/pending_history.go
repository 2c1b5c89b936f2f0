package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A depot may never get the document of a pending revision, as with a roaming device. So it asks its upstream
// for the channel history, and judges the revision as with an attestation. It then forwards the revision like any other.

// A HistoryQuery asks which channels the document of a pending revision has had.
type HistoryQuery struct {
	ID string `json:"id"`
	// Path is that of the revision. One of its ids must be known to the upstream, which proves that a holder has sent it.
	Path []revtree.RevisionID `json:"path"`
	// Channels are those of the revision.
	Channels []string `json:"channels"`
	// Sender names the credential that has sent the revision. It reads SenderRead, and both reads and writes SenderChannels.
	// All are empty if the depot knows it as a reader of the document.
	Sender         string   `json:"sender"`
	SenderRead     []string `json:"sender_read"`
	SenderChannels []string `json:"sender_channels"`
	// Grants lists the channels of the sender's present and former grants.
	Grants []string `json:"grants"`
}

// A HistoryFetcher returns the upstream's result of AnswerHistoryQuery.
type HistoryFetcher func(HistoryQuery) (history []string, err error)

// AnswerHistoryQuery returns the channels that query names and the document has had. It returns none
// unless h may forward the revision. The channels of a migrated document's holder are adopted first.
func (h *Handle) AnswerHistoryQuery(query HistoryQuery) (history []string, err error) {
	var point durabilityPoint
	forwarder, held, err := h.adoptQuerySender(&query, &point)
	if err != nil {
		return nil, err
	}
	err = h.database.update([]string{query.ID}, &point, func(t *transaction) error {
		c := t.byID[query.ID]
		if !c.previous.IsHeld() || forwarder == nil && h.checkChannels(c, query.Channels) != nil {
			return nil
		}
		if err := t.load(c); err != nil || c.loadError != nil {
			return cmp.Or(err, c.loadError)
		}
		if t.findSharedGeneration(c, query.Path) > 0 {
			confirmed := revtree.UnionChannels(c.encodeConfirmedHistory().GetHistory(), sortChannels(held))
			history = revtree.SubtractChannels(confirmed, revtree.SubtractChannels(confirmed, sortChannels(slices.Concat(query.Channels, query.Grants))))
		}
		return c.pruned.readError
	})
	if err = cmp.Or(err, h.database.waitForPoint(point)); err != nil {
		return nil, err
	}
	return history, nil
}

// adoptQuerySender is adoptChannels for the client of the depot h. held are the channels that count for that client alone.
// forwarder is not nil if the revision will also prove a holder when h forwards it.
func (h *Handle) adoptQuerySender(query *HistoryQuery, point *durabilityPoint) (forwarder *holderProof, held []string, err error) {
	access := Access{Name: query.Sender, Read: query.SenderRead, Write: query.SenderChannels}
	if !h.access.WriteAll {
		access.Write = h.selectOwnChannels(access.Write)
	}
	if !h.isDepot() || len(access.Write) == 0 || len(query.Path) == 0 {
		return nil, nil, nil
	}
	paths := [][]revtree.RevisionID{query.Path}
	sender, err := h.database.WithAccess(access).adoptChannels(query.ID, sortChannels(query.Channels), paths, nil, point)
	if err != nil || sender == nil || len(sender.channels) == 0 {
		return nil, nil, err
	}
	if h.access.WriteAll {
		forwarder, err = h.adoptChannels(query.ID, nil, paths, revtree.VersionVector{}, point)
	}
	return forwarder, sender.channels, err
}

// PendingRevisionSignals receives a value after a pending revision is stored or loaded.
func (d *Database) PendingRevisionSignals() <-chan struct{} {
	return d.staging.index.pending.getSignals()
}

// QueryPendingRevisions judges with fetch the pending revisions whose query is due, which it is after maxInterval at the latest.
// It reports whether any revision remains.
func (d *Database) QueryPendingRevisions(ctx context.Context, maxInterval time.Duration, fetch HistoryFetcher) (hasRemaining bool, err error) {
	pending := &d.staging.index.pending
	if err := d.staging.loadIndex(); err != nil || d.engine.store.withdrawalCheck.Load() == nil {
		return pending.count.Load() > 0, err
	}
	for _, id := range pending.listIDs() {
		if err := ctx.Err(); err != nil {
			return true, err
		}
		if err := d.applyPendingItems(pending.beginQuery(id, maxInterval), fetch); err != nil {
			pending.cancelQuery(id)
			return true, err
		}
	}
	return pending.count.Load() > 0, nil
}

// withFetchedHistory returns a Handle for pending that also considers the upstream's history, or nil if that has none.
func (h *Handle) withFetchedHistory(pending *pendingRevision, fetch HistoryFetcher) (*Handle, error) {
	edit, isRelated, isReader, isFromUpstream := &pending.Edit, true, false, false
	err := h.database.read(func(r *reader) error {
		header, err := r.readHeader(edit.ID)
		isReader, isFromUpstream = h.access.ReadAll || header.IsVisible() && h.read.MeetsHistory(header.Channels), header.Flags&layout.FlagLocalCreation == 0
		return err
	})
	if err == nil {
		err = h.database.WithAccess(FullAccess).WithHidden().View(edit.ID, func(d *Document) error {
			// Only the upstream may have the fingerprints of the ids below the path that it has sent.
			path := d.State.Path(d.State.Winner().ID)
			isRelated = d.State.FindSharedGeneration(edit.Path) > 0 || isFromUpstream && path[len(path)-1].Generation() > edit.Path[len(edit.Path)-1].Generation()
			return nil
		})
	}
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorruption) || !isRelated {
		return nil, err // This node may hold another creation of the id, which the upstream's history does not describe.
	}
	query := HistoryQuery{ID: edit.ID, Path: edit.Path, Channels: edit.Channels}
	if !isReader {
		query.Sender, query.SenderRead, query.SenderChannels = h.access.Name, h.access.Read, h.selectOwnChannels(h.access.Read)
	}
	for _, access := range append([]Access{pending.Access}, pending.FormerAccess...) {
		query.Grants = slices.Concat(query.Grants, access.Read, access.Write)
	}
	history, err := fetch(query)
	if err != nil || len(history) == 0 {
		return nil, err
	}
	extended := h.WithAttestations(func(string) []Attestation { return []Attestation{{Signer: FullAccess, History: history}} })
	extended.hasFetchedHistory = true
	return extended, nil
}
