package node

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	// minPendingReviewInterval bounds the cost of reviews while acknowledgements keep arriving.
	minPendingReviewInterval = 100 * time.Millisecond
	// pendingRetryInterval applies after a failed review, and while a record awaits its deletion.
	pendingRetryInterval = time.Minute
)

// pendingAuthority implements store.PendingAuthority.
type pendingAuthority struct {
	*auth.Authenticator
	node *Node
}

// FindRights adds the former grants that are still in effect on this node, and were where the push arrived.
func (a pendingAuthority) FindRights(database *store.Database, sender store.PendingSender, receivedAt time.Time) (store.SenderRights, error) {
	rights, err := a.FindSenderRights(database.LogicalName(), sender, receivedAt)
	var endedThrough int64
	if sender.HasNoFormerGrants {
		endedThrough = max(sender.EnrolledAt, sender.GroupsVersion)
	}
	if err == nil {
		rights.FormerAccess, _, err = a.node.listFormerAccess(database, rights.Access, endedThrough)
	}
	return rights, err
}

func (n *Node) runPendingReviews() {
	lifetime := n.supervisor.Lifetime()
	var retry <-chan time.Time
	for {
		select {
		case <-n.store.PendingSignals():
		case <-retry:
		case <-lifetime.Done():
			return
		}
		retry = nil
		for _, name := range n.store.DatabaseNames() {
			if database, err := n.store.Database(name); err != nil || n.reviewPendingRecords(database) {
				retry = time.After(pendingRetryInterval)
			}
		}
		notify.Sleep(lifetime, minPendingReviewInterval)
	}
}

func (n *Node) reviewPendingRecords(database *store.Database) (needsRetry bool) {
	lifetime, replicas := n.supervisor.Lifetime(), n.getReplicas(database)
	awaitsReplicas, err := database.ReviewPendingRecords(lifetime, func(id string, sequence uint64) (bool, bool) {
		return replicas.Covers(id, sequence), replicas.IsSingleCopy && !replicas.IsBackedUp(id, sequence)
	})
	if err != nil && lifetime.Err() == nil {
		n.logger.Warn("cannot review the pending records", "database", database.Name(), "error", err)
	}
	return awaitsReplicas || err != nil
}

// followRecordVerdicts takes an acknowledgement of the link's server. A client whose forwarded push it
// refuses must open a new session, which starts with a request for that document.
func (l *link) followRecordVerdicts(m *protocol.Acknowledgement) {
	defer l.database.NoteReplicaProgress()
	for _, entry := range slices.Concat(m.Deferred, m.DeferredRange) {
		if deferral := replicate.Deferral(entry); !store.IsPendingRecordID(entry.ID) || deferral.IsPending() {
			continue
		}
		senderName, err := l.database.NoteUpstreamRefusal(entry.ID, entry.Reason, entry.Code == protocol.ReasonPushDiscarded)
		if err != nil {
			l.node.logger.Warn("cannot store the verdict on a pending record", "database", l.settings.Database, "error", err)
		}
		if senderName != "" {
			l.node.endContinuousSessions(l.database, senderName)
		}
	}
}

// nameRecordDocuments returns refusals with the document's id in place of each pending record's.
func nameRecordDocuments(database *store.Database, refusals []replicate.Deferral) []replicate.Deferral {
	named := slices.Clone(refusals)
	for index, refusal := range refusals {
		if !store.IsPendingRecordID(refusal.ID) {
			continue
		} else if record, err := database.FindPendingRecord(refusal.ID); err == nil {
			named[index].ID = record.DocumentID
		}
	}
	return named
}

func (n *Node) endContinuousSessions(database *store.Database, credentialName string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, session := range n.incoming {
		if key.database == database && key.principal == credentialName && key.continuous {
			session.cancel(errReconnect)
		}
	}
}
