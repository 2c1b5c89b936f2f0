package node

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A hub without a link has no source that could tell it that its disk is old, so its depots do.

const (
	// hubEpochsKey holds the epoch ids of the latest Hello of such a hub, whose address may change.
	hubEpochsKey = "link/hub-epochs"
	// hubRollbackKey holds the unreported argument of its AcceptRollbackReport.
	hubRollbackKey = "link/hub-rollback"
)

// reportHubRollback tells the hub at serverURL if this depot has seen a later state than that of hello. It must precede
// the session's pull, which replaces the checkpoint. The next session repeats a report that has failed.
func (l *link) reportHubRollback(serverURL string, hello *protocol.Hello) {
	if l.node.options.Role != RoleDepot || hello.Role != string(RoleHub) || hello.ReplicaID != 0 {
		return
	}
	epochID, err := l.detectHubRollback(hello.Epochs)
	if err != nil {
		l.node.logger.Warn("cannot record whether the hub's disk is old", "database", l.settings.Database, "error", err)
	}
	if epochID == 0 {
		return
	}
	l.node.supervisor.Go(func() {
		ctx, cancel := context.WithTimeout(l.lifetime, relayStallTimeout)
		defer cancel()
		_ = l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error {
			response, err := l.sendDatabaseRequest(ctx, http.MethodPost, serverURL, "_rollback_report", url.Values{"epoch": {fmt.Sprintf("%016x", epochID)}})
			if err != nil {
				return err
			}
			defer response.Body.Close()
			// Any other refusal is final, as that of an earlier release is.
			if response.StatusCode == http.StatusUnauthorized || response.StatusCode >= http.StatusTooManyRequests {
				return remote.ReadStatusError(response)
			}
			return l.database.PutMetadataLazily(store.MetadataEntry{Key: hubRollbackKey})
		})
	})
}

// detectHubRollback returns the newest of epochs that this depot has seen, if the hub has lost what followed it
// and has not been told so. Otherwise it returns 0.
func (l *link) detectHubRollback(epochs []protocol.Epoch) (epochID uint64, err error) {
	var seenIDs, currentIDs []uint64
	if _, err := l.database.DecodeMetadata(hubEpochsKey, &seenIDs); err != nil {
		return 0, err
	}
	if _, err := l.database.DecodeMetadata(hubRollbackKey, &epochID); err != nil {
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
			epochID, entries = sharedID, append(entries, store.EncodeMetadata(hubRollbackKey, sharedID))
		}
	}
	if !slices.Equal(seenIDs, currentIDs) {
		entries = append(entries, store.EncodeMetadata(hubEpochsKey, currentIDs))
	}
	if entries != nil {
		err = l.database.PutMetadataLazily(entries...)
	}
	return epochID, err
}

// AcceptRollbackReport takes a depot's statement that database has lost changes or epochs after those that it has of epochID.
// It has an effect at most once for each start of the database, and none if the database has a link or knows of that loss.
func (n *Node) AcceptRollbackReport(database *store.Database, epochID uint64, reporter string) error {
	if n.getLink(database.Name()) != nil {
		return nil
	}
	if isRenewed, err := database.RenewIncarnationAfter(epochID); err != nil || !isRenewed {
		return err
	}
	n.logger.Error("database is older than a depot has seen it; documents may be missing or stale until every device has synced",
		"database", database.Name(), "depot", reporter)
	n.countRollback()
	return nil
}

// countRollback also raises the alarm if the directory had been stopped for so long that no other node may have what it lacks.
func (n *Node) countRollback() {
	n.counters.rollbacks.Add(1)
	if !n.resumedStateTime.IsZero() {
		if err := n.store.ReportCopy(n.resumedStateTime); err != nil {
			n.logger.Warn("cannot tell whether the old disk exceeds a retention", "error", err)
		}
	}
}
