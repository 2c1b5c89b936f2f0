package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A hub knows from its sessions what two hubs hold. Any other node asks the server that has acknowledged the documents: a tablet
// gets no reports, which would cost every sync bytes and wake-ups, and a depot's report can precede the news of a displacement.

const (
	// replicatedParameter selects a serverReport for a JSON array of ids. The server delays one without IsCovered for up to relayPollInterval.
	replicatedParameter = "replicated"
	maxReplicatedIDs    = 32
)

// ErrNotReplicated tells that two hubs are not known to hold a document.
var ErrNotReplicated = errors.New("two hubs are not known to hold the document")

var errSingleHub = fmt.Errorf("%w: the fleet has only one hub", ErrNotReplicated)

// WaitUntilReplicated returns nil once two hubs durably hold the present state of each of ids, with its attachments. It returns
// ErrNotReplicated when ctx ends, and at once if the fleet has one hub or an upstream has refused a document.
func (n *Node) WaitUntilReplicated(ctx context.Context, database *store.Database, ids ...string) error {
	sequences := make([]uint64, len(ids))
	for index, id := range ids {
		sequences[index] = findCoveringSequence(database, id)
	}
	return n.waitForSequences(ctx, database, ids, sequences)
}

// waitForSequences awaits the state of each of ids at the sequence with the same index.
func (n *Node) waitForSequences(ctx context.Context, database *store.Database, ids []string, sequences []uint64) error {
	ctx, cancel := notify.BindContext(ctx, n.supervisor.Lifetime())
	defer cancel(nil)
	discardCount := n.discardCount.Load()
	for len(ids) > 0 {
		changed, count := n.replicaChanges.Watch(), min(len(ids), maxReplicatedIDs)
		isCovered, retry, err := n.checkReplication(ctx, database, ids[:count], sequences)
		if err := cmp.Or(err, checkDisplacement(database, ids[:count])); err != nil {
			return err
		} else if n.discardCount.Load() != discardCount { // A discarded document is absent, like a dropped one.
			return fmt.Errorf("%w: a refused document was discarded during the wait", ErrNotReplicated)
		} else if isCovered {
			ids, sequences = ids[count:], sequences[count:]
			continue
		}
		select {
		case <-changed:
		case <-retry:
		case <-database.Closed():
			return store.ErrUnavailable
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrNotReplicated, context.Cause(ctx))
		}
	}
	return nil
}

// checkDisplacement fails if what the hubs hold under one of ids may be another document.
func checkDisplacement(database *store.Database, ids []string) error {
	isDisplaced := func(record store.PendingRecord) bool { return len(record.Senders) == 0 && !record.IsDiscarded }
	for _, id := range ids {
		if slices.ContainsFunc(database.ListPendingRecordsOf(id), isDisplaced) {
			return fmt.Errorf("%w: another creation of %q has displaced one that this node held", ErrNotReplicated, id)
		}
	}
	return nil
}

// findCoveringSequence returns a sequence at which database had everything that it now has of id.
func findCoveringSequence(database *store.Database, id string) uint64 {
	sequence := database.DurableSequence()
	if len(database.ListPendingRecordsOf(id)) == 0 {
		// After an error, the later sequence only prolongs the wait.
		_ = database.WithAccess(store.FullAccess).WithHidden().ViewWinner(id, func(document *store.Document) error {
			sequence = document.Sequence
			return nil
		})
	}
	return max(sequence, 1)
}

// checkReplication is due again at the next change of Node.replicaChanges, or on retry.
func (n *Node) checkReplication(ctx context.Context, database *store.Database, ids []string, sequences []uint64) (isCovered bool, retry <-chan time.Time, err error) {
	l := n.getLink(database.Name())
	if l == nil && n.isSingleHub(database) {
		return false, nil, errSingleHub
	} else if l == nil {
		return false, nil, fmt.Errorf("%w: %w", ErrNotReplicated, ErrNoLink)
	}
	replicas := n.getReplicas(database)
	if replicas.IsSingleCopy && n.options.Role != RoleTablet {
		return false, nil, errSingleHub
	}
	isCovered = true
	for index, id := range ids {
		isCovered = isCovered && (n.options.Role == RoleTablet || replicas.Covers(id, sequences[index]) && coversStates(&replicas, database.ListRecordSequences(id)))
	}
	if isFullReplica(n.options.Role, database.Subscription()) {
		return isCovered, nil, nil
	}
	for _, member := range l.members {
		questions, isAcknowledged, err := member.checkAcknowledgement(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !member.shard.Contains(id) }))
		if err != nil {
			return false, nil, err
		}
		isCovered = isCovered && isAcknowledged
		for index := 0; isCovered && index < len(questions); index++ {
			retry = time.After(busyRetryDelay)
			if isCovered, err = member.askUpstream(ctx, questions[index].server, questions[index].ids); err != nil {
				return false, nil, err
			}
		}
	}
	return isCovered, retry, nil
}

func coversStates(replicas *protocol.Replicas, states []store.StateSequence) bool {
	return !slices.ContainsFunc(states, func(state store.StateSequence) bool { return !replicas.Covers(state.ID, state.Sequence) })
}

// A replicationQuestion lists the ids of which server has acknowledged the state. A server answers only for its own state of an id.
type replicationQuestion struct {
	server uploads.Record
	ids    []string
}

// checkAcknowledgement tells whether the latest recipient of each of ids holds it. It fails if that has refused one.
func (l *link) checkAcknowledgement(ids []string) (questions []replicationQuestion, isAcknowledged bool, err error) {
	l.mutex.Lock()
	ledger := l.stored.Ledger.AddDiscards(l.stored.Deferred)
	l.mutex.Unlock()
	isAcknowledged = true
	for _, id := range ids {
		server, err := ledger.SelectRecipient(l.getUploadHandle(), id)
		if err != nil {
			return nil, false, err
		}
		status, err := uploads.Ledger{server}.GetDocumentStatus(l.getUploadHandle(), id)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, false, err
		} else if status.State == uploads.StateRefused {
			return nil, false, fmt.Errorf("%w: %q was refused: %s", ErrNotReplicated, id, status.Reason)
		}
		isAcknowledged = isAcknowledged && !server.IsUnverified && status.State != uploads.StatePending
		if index := slices.IndexFunc(questions, func(q replicationQuestion) bool { return q.server.Epoch == server.Epoch }); index >= 0 {
			questions[index].ids = append(questions[index].ids, id)
		} else {
			questions = append(questions, replicationQuestion{server, []string{id}})
		}
	}
	return questions, isAcknowledged, nil
}

// askUpstream reports false after a failed request, and if server has restarted and may have lost what it has acknowledged.
func (l *link) askUpstream(ctx context.Context, server uploads.Record, ids []string) (isCovered bool, err error) {
	encodedIDs, err := json.Marshal(ids)
	if err != nil {
		return false, err
	}
	report, requestError := l.requestReport(ctx, server.URL, url.Values{replicatedParameter: {string(encodedIDs)}})
	isValid := requestError == nil && report.Epoch == server.Epoch
	if isValid && report.IsSingleCopy {
		return false, errSingleHub
	}
	return isValid && report.IsCovered, nil
}

// serveReplicationReport answers alike for an absent document and for one that handle may not read.
func (n *Node) serveReplicationReport(ctx context.Context, w http.ResponseWriter, encodedIDs string, handle *store.Handle) error {
	var ids []string
	if err := json.Unmarshal([]byte(encodedIDs), &ids); err != nil || len(ids) > maxReplicatedIDs {
		return fmt.Errorf("%w: `%s` must be a JSON array of up to %d ids", ErrInvalidRequest, replicatedParameter, maxReplicatedIDs)
	}
	database := handle.Database()
	accessibleIDs, err := handle.SelectAccessibleDocuments(ids)
	if err != nil {
		return err
	}
	sequences := slices.Repeat([]uint64{max(database.DurableSequence(), 1)}, len(ids))
	for index, id := range ids {
		if slices.Contains(accessibleIDs, id) {
			sequences[index] = findCoveringSequence(database, id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, relayPollInterval)
	defer cancel()
	if err = n.waitForSequences(ctx, database, ids, sequences); err != nil && !errors.Is(err, ErrNotReplicated) {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	return json.MarshalWrite(w, serverReport{Epoch: database.CurrentEpoch().ID, IsCovered: err == nil, IsSingleCopy: errors.Is(err, errSingleHub)})
}
