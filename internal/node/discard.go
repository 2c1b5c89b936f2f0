package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// ErrNotRefused reports a document that is not listed as refused. It wraps store.ErrNotFound.
var ErrNotRefused = fmt.Errorf("%w among those that the upstream has refused", store.ErrNotFound)

var errReconnect = errors.New("the link needs a new session")

const (
	// reconnectTimeout bounds how long a discard waits for the continuous session to settle again.
	reconnectTimeout      = 10 * time.Second
	reconnectPollInterval = 10 * time.Millisecond
)

// findRefused returns the link that cannot upload the document id. If it is only a pending record of that document
// that is refused, record is the oldest such one.
func (n *Node) findRefused(name, id string) (l *link, record *store.PendingRecord, _ error) {
	database, err := n.store.Database(name)
	if err != nil {
		return nil, nil, err
	}
	status, err := n.buildSyncStatus(database)
	if l = n.getLink(name); err != nil || l == nil || store.IsPendingRecordID(id) {
		return nil, nil, cmp.Or(err, ErrNotRefused)
	}
	isListed := func(id string) bool {
		return slices.ContainsFunc(status.Refused, func(entry replicate.Deferral) bool { return entry.ID == id })
	}
	isDiscarded := func(entry replicate.Deferral) bool {
		return entry.ID == id && entry.Code == protocol.ReasonDiscardedUpstream
	}
	if isListed(id) || slices.ContainsFunc(status.Deferred, isDiscarded) {
		return l.findMember(id), nil, nil
	}
	isTruncated := status.RefusedCount > len(status.Refused) || status.DeferredCount > len(status.Deferred)
	for _, record := range database.ListPendingRecordsOf(id) {
		if isListed(record.GetStorageID()) || isTruncated && record.IsRefused {
			return l.findMember(id), &record, nil
		}
	}
	if isTruncated && l.findMember(id).isAnswered(id) {
		return l.findMember(id), nil, nil
	}
	return nil, nil, ErrNotRefused
}

// isAnswered reports whether a server has either refused or stored the current state of id. A
// discard of a stored one loses nothing, because the server returns it.
func (l *link) isAnswered(id string) (isAnswered bool) {
	l.mutex.Lock()
	acknowledgedSequence := l.stored.Ledger.GetNewest().Through
	l.mutex.Unlock()
	err := l.getUploadHandle().View(id, func(document *store.Document) error {
		isAnswered = document.Sequence <= acknowledgedSequence
		return nil
	})
	return err == nil && isAnswered
}

// ExportRefused writes a refused document as store.Handle.ExportLeaves does, and returns the digest that DiscardRefused takes.
func (n *Node) ExportRefused(database, id string, w io.Writer) (digest string, err error) {
	l, record, err := n.findRefused(database, id)
	if err != nil {
		return "", err
	} else if record != nil {
		exported, err := l.database.ExportPendingRecord(record.ID, w)
		return store.FormatDigest(exported), err
	}
	exported, err := l.database.WithAccess(store.FullAccess).WithHidden().ExportLeaves(id, w)
	return store.FormatDigest(exported), err
}

// DiscardRefused discards the exported state of a refused document, and syncs to get the upstream's.
// If no upstream is reachable, a later sync gets it.
func (n *Node) DiscardRefused(ctx context.Context, database, id, digest string) error {
	exported, err := strconv.ParseUint(digest, 16, 64)
	if err != nil {
		return fmt.Errorf("%w: digest is %.32q, expected the member \"digest\" with which the export ends", store.ErrInvalidArgument, digest)
	}
	n.discardCount.Add(1)
	l, err := n.discardState(database, id, revtree.Digest(exported))
	n.discardCount.Add(1)
	if err != nil {
		return err
	}
	n.logger.Info("discarded a refused document", "database", database, "document", id)
	_, _ = l.syncOnce(ctx, nil) // The link records a failure, and the discard stands.
	l.reconnect(ctx)
	comparisons, err := l.database.WithAccess(store.FullAccess).CompareOffers([]store.Offer{{ID: id, Digest: revtree.Digest(exported)}})
	if err == nil && comparisons[0].Equal {
		return fmt.Errorf("%w: the upstream holds the discarded state and has returned it; discard it there first", ErrIncomplete)
	}
	return err
}

// discardState returns a new link without pull checkpoints:
// a stale upstream may answer the refetch of id, and the checkpoint of another, current or former, may be past its newer state.
func (n *Node) discardState(database, id string, digest revtree.Digest) (*link, error) {
	defer n.lockConfiguration()()
	l, record, err := n.findRefused(database, id)
	switch {
	case err != nil:
		return nil, err
	case record != nil && record.ComputeDigest() != digest:
		return nil, fmt.Errorf("%w: the document has changed since the export", store.ErrConflict)
	case record != nil:
		defer n.endContinuousSessions(l.database, record.GetLastSender())
		return l, l.database.DiscardPendingRecord(record.ID)
	}
	if err := l.getUploadHandle().View(id, func(document *store.Document) error {
		if document.State.Digest() != digest {
			return fmt.Errorf("%w: the document has changed since the export", store.ErrConflict)
		}
		return nil
	}); errors.Is(err, store.ErrConflict) {
		return nil, err
	}
	n.stopLink(database)
	if err = replicate.DeletePullCheckpoints(l.database); err == nil {
		err = l.database.Discard(id, digest)
	}
	err = errors.Join(err, n.startLink(l.database, l.configured))
	return n.getLink(database).findMember(id), err
}

// interruptSessions replaces the connected continuous sessions. A server asks for a refused document
// at the start of a session, but only once a minute during it.
func (l *link) interruptSessions() (interrupted []*serverGroup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, group := range l.groups {
		if group.connected && group.interrupt != nil {
			group.interrupt(errReconnect)
			group.interrupt, interrupted = nil, append(interrupted, group)
		}
	}
	return interrupted
}

// reconnect is interruptSessions, and waits until the new ones have settled.
func (l *link) reconnect(ctx context.Context) {
	interrupted := l.interruptSessions()
	isPending := func(group *serverGroup) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return group.interrupt == nil || !group.progress.Pull.Settled || !group.progress.Push.Settled
	}
	ctx, cancel := context.WithTimeout(ctx, reconnectTimeout)
	defer cancel()
	for ctx.Err() == nil && l.lifetime.Err() == nil && slices.ContainsFunc(interrupted, isPending) {
		time.Sleep(reconnectPollInterval)
	}
}

// runWithReconnects is client.RunContinuously, which it restarts after each call of reconnect.
func (l *link) runWithReconnects(ctx context.Context, client *replicate.Client, group *serverGroup) error {
	for isRestart := false; ; isRestart = true {
		attempt, interrupt := context.WithCancelCause(ctx)
		l.mutex.Lock()
		group.interrupt = interrupt
		if isRestart {
			group.progress = replicate.Progress{}
		}
		l.mutex.Unlock()
		err := client.RunContinuously(attempt)
		interrupt(nil)
		if !errors.Is(err, errReconnect) {
			return err
		}
	}
}
