package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// ConversionPath is the endpoint at which a former hub reports that the shards hold its documents.
const ConversionPath = "/_shards/conversion"

const conversionPollInterval, conversionRetryDelay = 200 * time.Millisecond, 3 * time.Second

// CheckConverted returns ErrNotReady while the shards may lack the documents of a former hub.
func (n *Node) CheckConverted() error {
	if names := n.GetShardMap().FormerHubs; len(names) > 0 {
		return fmt.Errorf("%w: the shards await the documents of the former hubs %q", ErrNotReady, names)
	}
	return nil
}

// runConversion runs on a gateway that has been a hub. It reports once both regions hold every document that it held at the call, and its retentions.
// Pending records do not count, because no client reads them as documents.
func (f *shardFollower) runConversion() {
	n := f.node
	var sequence *uint64
	var historyPosition uint64
	// excludedIDs has the documents that every report since sequence has excluded. A busy gateway always excludes some.
	var excludedIDs []string
	isCovered, hasUploadedRetentions := false, false
	for notify.Sleep(n.supervisor.Lifetime(), conversionPollInterval) && n.GetShardMap().AwaitsFormerHub(n.options.Name) {
		database, err := n.store.Database(f.link.Database)
		if err != nil {
			continue // The store is reopening.
		} else if sequence == nil {
			sequence, historyPosition = new(database.DurableSequence()), database.GetLastHistoryPosition()
		}
		replicas := n.readReplicas(database, func(l *link) protocol.Replicas { return l.combined.Load().Replicas })
		if replicas.Sequence >= *sequence && !replicas.IsSingleCopy && f.hasUploadedHistory(database, historyPosition) {
			if !isCovered {
				isCovered, excludedIDs = true, slices.Clone(replicas.Excluded)
			}
			excludedIDs = slices.DeleteFunc(excludedIDs, func(id string) bool { return store.IsPendingRecordID(id) || replicas.Covers(id, *sequence) })
			excludedIDs = f.omitIncompleteDocuments(database, excludedIDs)
		}
		if !isCovered || len(excludedIDs) > 0 {
			continue
		}
		if !hasUploadedRetentions {
			if err := f.uploadRetentions(); err != nil {
				n.logger.Warn("cannot copy the retained attachments to the shards; retrying", "error", err)
				notify.Sleep(n.supervisor.Lifetime(), conversionRetryDelay)
				continue
			}
			hasUploadedRetentions = true
		}
		f.reportConversion()
	}
}

// uploadRetentions sends each retention to both replicas of its shard.
func (f *shardFollower) uploadRetentions() error {
	l := f.node.getLink(f.link.Database)
	if l == nil {
		return ErrNoLink
	}
	return f.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error {
		var group errgroup.Group
		for _, member := range l.members {
			for _, serverURL := range member.settings.Upstreams {
				group.Go(func() error { return member.uploadRetentions(ctx, serverURL) })
			}
		}
		return group.Wait()
	})
}

// hasUploadedHistory reports whether a replica of each shard has the history up to position. It follows the documents in each session.
func (f *shardFollower) hasUploadedHistory(database *store.Database, position uint64) bool {
	return !database.KeepsHistory() || !slices.ContainsFunc(f.node.GetShardMap().ListShards(), func(s shard.Shard) bool {
		isUploaded, _ := replicate.HasUploadedHistory(database.WithAccess(store.FullAccess).WithShard(s), position) // The next poll repeats a failed read.
		return !isUploaded
	})
}

// omitIncompleteDocuments removes from ids those that both regions hold, and for which this gateway lacks an attachment too.
// Hubs exclude such a document until the content returns, which may be never.
func (f *shardFollower) omitIncompleteDocuments(database *store.Database, ids []string) []string {
	missing, _ := database.ListMissingContent() // The next poll repeats a failed read.
	return slices.DeleteFunc(ids, func(id string) bool {
		return slices.ContainsFunc(missing, func(request store.AttachmentRequest) bool { return request.ID == id }) && f.isHeldByBothRegions(database, id)
	})
}

// isHeldByBothRegions reports whether each replica of the shard of id has every leaf that database has.
func (f *shardFollower) isHeldByBothRegions(database *store.Database, id string) bool {
	type treeLeaf struct {
		Revision revtree.RevisionID `json:"rev"`
	}
	var leaves []treeLeaf
	if database.WithAccess(store.FullAccess).WithHidden().View(id, func(d *store.Document) error {
		for leaf := range d.State.AllLeaves() {
			leaves = append(leaves, treeLeaf{leaf.ID})
		}
		return nil
	}) != nil {
		return false
	}
	n, shardMap := f.node, f.node.GetShardMap()
	owner := shardMap.FindShard(id)
	path := "/" + remote.EscapeSegment(owner.QualifyName(shardMap.Database)) + "/_tree/" + remote.EscapeSegment(id)
	ctx, cancel := context.WithTimeout(n.supervisor.Lifetime(), hubStatusTimeout)
	defer cancel()
	return !slices.ContainsFunc(shardMap.ListReplicas(owner, n.options.Region), func(hub shard.Hub) bool {
		var tree struct {
			Leaves []treeLeaf `json:"leaves"`
		}
		return n.callHub(ctx, hub, http.MethodGet, path, nil, &tree) != nil ||
			slices.ContainsFunc(leaves, func(leaf treeLeaf) bool { return !slices.Contains(tree.Leaves, leaf) })
	})
}

// reportConversion tries the hubs until one has published the report. The caller repeats it until the map shows it.
// It first hands over the hashes of the admins' passwords, which no sync carries.
func (f *shardFollower) reportConversion() {
	n, authenticator := f.node, f.node.authenticator.Load()
	if authenticator == nil { // Links start before it is set.
		return
	}
	hashes, err := authenticator.ListPasswordHashes()
	if err != nil {
		return
	}
	for _, hub := range n.GetShardMap().ListHubs(n.options.Region) {
		ctx, cancel := context.WithTimeout(n.supervisor.Lifetime(), hubStatusTimeout)
		var err error
		if len(hashes) > 0 {
			err = n.callHub(ctx, hub, http.MethodPost, auth.StatementsPath, auth.ExchangeRequest{PasswordHashes: hashes}, nil)
		}
		if err == nil {
			err = n.callHub(ctx, hub, http.MethodPost, ConversionPath, nil, nil)
		}
		if cancel(); err == nil {
			return
		}
	}
}
