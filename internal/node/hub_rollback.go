package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A hub that reaches no peer has no source that could tell it that its disk is old, so its depots do.
// So does a peer that dials it first, whose pull then replaces the evidence that its Hello would have given.

const (
	// hubEpochsKey holds the epoch ids of a hub's latest Hello. getHubKeySuffix follows both keys.
	hubEpochsKey = "link/hub-epochs"
	// hubRollbackKey holds the unreported value of epochParameter.
	hubRollbackKey = "link/hub-rollback"

	// epochParameter of a report names the newest epoch that the hub shares with a later state that the depot has seen.
	epochParameter = "epoch"
)

// ErrNotAWitness reports a credential that may not tell a hub that its disk is old.
var ErrNotAWitness = errors.New("only depots, hubs and admins report an old disk")

// getHubKeySuffix is empty for a hub without a link, whose name and address may change.
func (l *link) getHubKeySuffix(hello *protocol.Hello) string {
	if isOnlyHub(hello) {
		return ""
	}
	return l.shard.QualifyName("/" + hello.Name)
}

// prepareRollbackReport returns nil unless this node has seen a later state of the hub at serverURL than that of hello.
// It must precede the session's pull, which replaces the checkpoint.
func (l *link) prepareRollbackReport(serverURL string, hello *protocol.Hello) (sendReport func(context.Context) error) {
	if l.node.options.Role == RoleTablet || hello.Role != string(RoleHub) || l.settings.Database == authDatabase {
		return nil
	}
	epochID, err := l.detectHubRollback(hello)
	if err != nil {
		l.node.logger.Warn("cannot record whether the hub's disk is old", "database", l.settings.Database, "error", err)
	}
	if epochID == 0 {
		return nil
	}
	reportKey := hubRollbackKey + l.getHubKeySuffix(hello)
	return func(ctx context.Context) error {
		return l.postRollbackReport(ctx, serverURL, url.Values{epochParameter: {fmt.Sprintf("%016x", epochID)}}, reportKey)
	}
}

// postRollbackReport deletes the metadata under reportKey once the hub has answered.
func (l *link) postRollbackReport(ctx context.Context, serverURL string, query url.Values, reportKey string) error {
	ctx, cancel := context.WithTimeout(ctx, relayStallTimeout)
	defer cancel()
	response, err := l.sendDatabaseRequest(ctx, http.MethodPost, serverURL, "_rollback_report", query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// Any other refusal is final.
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode >= http.StatusTooManyRequests {
		return remote.ReadStatusError(response)
	}
	_ = l.database.PutMetadataLazily(store.MetadataEntry{Key: reportKey}) // After a failure, the next session repeats the report.
	return nil
}

// detectHubRollback returns the newest of epochs that this depot has seen, if the hub has lost what followed it
// and has not been told so. Otherwise it returns 0.
func (l *link) detectHubRollback(hello *protocol.Hello) (epochID uint64, err error) {
	epochs, epochsKey, reportKey := hello.Epochs, hubEpochsKey+l.getHubKeySuffix(hello), hubRollbackKey+l.getHubKeySuffix(hello)
	var seenIDs, currentIDs []uint64
	if _, err := l.database.DecodeMetadata(epochsKey, &seenIDs); err != nil {
		return 0, err
	}
	if _, err := l.database.DecodeMetadata(reportKey, &epochID); err != nil {
		return 0, err
	}
	sharedIndex := -1
	for index, epoch := range epochs {
		if currentIDs = append(currentIDs, epoch.ID); slices.Contains(seenIDs, epoch.ID) {
			sharedIndex = index
		}
	}
	var entries []store.MetadataEntry
	// A full list may omit the epochs after its first.
	if sharedIndex > 0 || sharedIndex == 0 && len(epochs) < protocol.MaxEpochs {
		sharedID := currentIDs[sharedIndex]
		isAhead, err := replicate.IsCheckpointAhead(l.database, epochs, sharedID)
		if err != nil {
			return epochID, err
		}
		if isAhead || sharedID != seenIDs[len(seenIDs)-1] {
			epochID, entries = sharedID, append(entries, store.EncodeMetadata(reportKey, sharedID))
		}
	}
	if !slices.Equal(seenIDs, currentIDs) {
		entries = append(entries, store.EncodeMetadata(epochsKey, currentIDs))
	}
	if entries != nil {
		err = l.database.PutMetadataLazily(entries...)
	}
	return epochID, err
}

// AcceptRollbackReport takes a server's statement that the database of handle has lost changes or epochs. It is logged at most once
// for each start of the database, and not if that knows of the loss. A hub with a link ignores it once it has a witness.
func (n *Node) AcceptRollbackReport(handle *store.Handle, query url.Values) error {
	if query.Get(droppedParameter) == "true" {
		return n.acceptDropReport(handle)
	}
	database := handle.Database()
	if handle.Access().Tier == store.TierDevice {
		return ErrNotAWitness
	}
	if query.Has(proofParameter) {
		return n.acceptProof(database, query.Get(proofParameter))
	}
	epochID, err := strconv.ParseUint(query.Get(epochParameter), 16, 64)
	if err != nil {
		return fmt.Errorf("%w: expected `epoch` as up to 16 hexadecimal digits", ErrInvalidRequest)
	}
	g := n.gates.getGates()[database.Name()]
	if g != nil && g.link != nil && !g.verdict.Load().AwaitsWitness {
		return nil
	}
	if isRenewed, err := database.RenewIncarnationAfter(epochID); err != nil || !isRenewed {
		return err
	}
	n.logger.Error("database is older than another server has seen it; documents may be missing or stale until every device has synced",
		"database", database.Name(), "server", handle.Access().Name)
	n.handleRollback()
	if g == nil {
		return nil
	}
	return g.applyEvent(readiness.RollbackReported{})
}

// handleRollback follows the evidence that the disk is old. It raises the alarm if the directory had been stopped for so long that the bucket may have deleted its objects.
func (n *Node) handleRollback() {
	n.counters.rollbacks.Add(1)
	n.replications.SuspendResumed()
	if !n.resumedStateTime.IsZero() {
		n.store.ReportCopy(n.resumedStateTime)
	}
}
