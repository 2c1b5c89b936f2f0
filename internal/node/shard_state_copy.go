package node

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// A replica also has local documents, retained attachments and a revs_limit, which a sync does not carry.

// The endpoints of a hub to which a replica copies those. Each has the parameter database.
const (
	ReplicaStatePath     = "/_shards/state"
	ReplicaRetentionPath = "/_shards/retention"
)

const localPageBytes = 256 << 10

// A ReplicaState is one page for ReplicaStatePath. The reply has only the Retentions whose content the hub could not get.
type ReplicaState struct {
	Local      []store.LocalRecord `json:"local,omitempty"`
	Retentions []store.Retention   `json:"retentions,omitempty"`
	RevsLimit  int                 `json:"revs_limit,omitzero"`
}

// OpenReceivingReplica returns the replica called name, unless it is leaving or recovering.
func (n *Node) OpenReceivingReplica(name string) (*store.Database, error) {
	if _, isReplica := n.findOwnShard(name); !isReplica {
		return nil, fmt.Errorf("%w: %.200q is not a shard of this hub", ErrInvalidRequest, name)
	} else if err := n.CheckReady(name); err != nil {
		return nil, err
	}
	return n.store.Database(name)
}

// ImportReplicaState durably stores page in database.
func (n *Node) ImportReplicaState(ctx context.Context, database *store.Database, page ReplicaState) (missing ReplicaState, err error) {
	for _, retention := range page.Retentions {
		if database.CopyRetention(ctx, retention) != nil {
			missing.Retentions = append(missing.Retentions, retention)
		}
	}
	if err = n.noteImportedRetentions(database, page.Retentions...); err == nil && page.RevsLimit != 0 {
		err = database.SetRevsLimit(page.RevsLimit)
	}
	return missing, cmp.Or(err, database.ImportLocalRecords(page.Local), database.WaitUntilDurable())
}

// sendReplicaState decodes the answer of target into reply, unless that is nil.
func (n *Node) sendReplicaState(ctx context.Context, database *store.Database, target shard.Hub, page ReplicaState, reply any) error {
	return n.callHub(ctx, target, http.MethodPost, ReplicaStatePath+"?database="+url.QueryEscape(database.Name()), page, reply)
}

// copyLocalRecords returns the afterCount of the next call.
func (n *Node) copyLocalRecords(ctx context.Context, database *store.Database, target shard.Hub, afterCount uint64) (uint64, error) {
	var page ReplicaState
	pageBytes := 0
	sendPage := func() error {
		defer func() { page, pageBytes = ReplicaState{}, 0 }()
		return n.sendReplicaState(ctx, database, target, page, nil)
	}
	nextCount, err := database.ScanLocalRecords(afterCount, func(record store.LocalRecord) error {
		if page.Local, pageBytes = append(page.Local, record), pageBytes+len(record.Key)+len(record.Value); pageBytes < localPageBytes {
			return nil
		}
		return sendPage()
	})
	if err == nil && pageBytes > 0 {
		err = sendPage()
	}
	return nextCount, err
}

func (n *Node) copyReplicaRetentions(ctx context.Context, database *store.Database, target shard.Hub) error {
	query := "?database=" + url.QueryEscape(database.Name())
	return database.VisitRetentionPages(func(page []store.Retention) error {
		var missing ReplicaState
		if err := n.sendReplicaState(ctx, database, target, ReplicaState{Retentions: page}, &missing); err != nil {
			return err
		}
		for _, retention := range missing.Retentions {
			path := fmt.Sprintf("%s%s&key=%s&time=%d", ReplicaRetentionPath, query, hex.EncodeToString(retention.Key), retention.Seconds)
			if err := n.uploadRetention(ctx, database, target, path, retention); err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *Node) uploadRetention(ctx context.Context, database *store.Database, target shard.Hub, path string, retention store.Retention) error {
	var body io.Reader = http.NoBody
	if sha, id, hasContent := retention.DecodeContentKey(); hasContent {
		content, err := database.OpenRetainedContent(sha)
		if err != nil {
			return fmt.Errorf("read a retained attachment of %q: %w", id, err)
		}
		defer content.Close()
		body = io.NewSectionReader(content, 0, content.Size())
	}
	return n.callHub(ctx, target, http.MethodPut, path, body, nil)
}
