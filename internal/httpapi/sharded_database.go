package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/console"
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// joinIncarnationIDs changes when any replica of the region is restored or replaced.
func joinIncarnationIDs[T any](shards []T, getID func(T) string) string {
	var ids []string
	for _, reply := range shards {
		ids = append(ids, getID(reply))
	}
	return strconv.FormatUint(xxh3.HashString(strings.Join(ids, ",")), 10)
}

func joinSequenceTokens(tokens []string) string {
	sequence, suffix := feedposition.JoinShards(tokens)
	return strconv.FormatUint(sequence, 10) + suffix
}

func (h *shardedHandler) getDatabase() error {
	info, err := sumDatabaseInfo(h.ctx, h.router)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, info)
}

func sumDatabaseInfo(ctx context.Context, router *shardrouter.Router) (*databaseInfo, error) {
	shards, err := shardrouter.Gather[databaseInfo](ctx, router, shardrouter.Broadcast(&shardrouter.Request{Method: http.MethodGet}))
	if err != nil {
		return nil, err
	}
	sum := &databaseInfo{Name: router.Map.Database, PurgeSequence: "0"}
	sum.IncarnationID = joinIncarnationIDs(shards, func(info databaseInfo) string { return info.IncarnationID })
	sum.Cluster.ShardCount = len(shards)
	var tokens []string
	for _, info := range shards {
		sum.DocumentCount += info.DocumentCount
		sum.DeletedCount += info.DeletedCount
		sum.ConflictCount += info.ConflictCount
		sum.Sizes.File += info.Sizes.File
		sum.IsCompacting, sum.CompactError = sum.IsCompacting || info.IsCompacting, cmp.Or(sum.CompactError, info.CompactError)
		sum.Warnings, tokens = append(sum.Warnings, info.Warnings...), append(tokens, info.UpdateSequence)
	}
	sum.UpdateSequence = joinSequenceTokens(tokens)
	return sum, nil
}

// summarizeShards is the console's view of the sharded database.
func (s *server) summarizeShards(ctx context.Context) (summary console.DatabaseSummary, _ error) {
	router := s.newShardRouter(nil, store.FullAccess)
	info, err := sumDatabaseInfo(ctx, router)
	if err != nil {
		return summary, err
	}
	summary = console.DatabaseSummary{DocumentCount: info.DocumentCount, ConflictCount: info.ConflictCount, DiskBytes: info.Sizes.File, Compacting: info.IsCompacting}
	request := &shardrouter.Request{Method: http.MethodGet, Path: "_quarantine", RawQuery: "limit=1"}
	pages, err := shardrouter.Gather[QuarantinePage](ctx, router, shardrouter.Broadcast(request))
	for _, page := range pages {
		summary.PendingRecordCount += page.TotalRows
	}
	return summary, err
}

func (h *shardedHandler) commitShards() ([]commitResult, error) {
	request := &shardrouter.Request{Method: http.MethodPost, Path: "_ensure_full_commit"}
	return shardrouter.Gather[commitResult](h.ctx, h.router, shardrouter.Broadcast(request))
}

// loadIncarnationID sets the IncarnationID of the router's scope, once every shard's writes are durable. It also depends on
// the replicas of the other region: a PouchDB push that returns from there writes a checkpoint that covers what it sent there.
func (h *shardedHandler) loadIncarnationID() error {
	shards, err := h.commitShards()
	h.router.Scope.IncarnationID = joinIncarnationIDs(shards, func(result commitResult) string {
		return result.IncarnationID + "/" + strconv.FormatUint(max(1, result.PeerIncarnationCount), 10) // The first one follows no loss.
	})
	return err
}

func (h *shardedHandler) ensureFullCommit() error {
	if err := h.requireJSON(); err != nil {
		return err
	}
	shards, err := h.commitShards()
	if err != nil {
		return err
	}
	incarnationID := joinIncarnationIDs(shards, func(result commitResult) string { return result.IncarnationID })
	return h.sendJSON(http.StatusCreated, commitResult{IsOK: true, IncarnationID: incarnationID})
}

// broadcastRequest serves a route whose answer is {"ok":true}.
func (h *shardedHandler) broadcastRequest() error {
	body, err := h.readShardRequest()
	if err != nil {
		return err
	}
	responses, err := h.router.Scatter(h.ctx, shardrouter.Broadcast(h.buildRequest(h.request.Method, "", body)))
	if err != nil {
		return err
	}
	defer responses.Close()
	return h.sendOK(responses[0].StatusCode)
}

func (h *shardedHandler) readShardRequest() ([]byte, error) {
	if err := h.requireJSON(); err != nil {
		return nil, err
	}
	return h.readBody(MaxQueryRequestBytes)
}
