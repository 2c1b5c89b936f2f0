package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/shardrouter"
)

// The checkpoint of a pull from the sharded database holds one of its sequence tokens, which every replica checks by itself.
// So it needs no incarnation id, survives the move or restore of a shard, and is also valid in the other region.
// The checkpoint of a push claims that this region holds revisions, and stays here.

// anyIncarnation replaces the incarnation id before the body of such a checkpoint.
const anyIncarnation = "*"

const checkpointCopyTimeout = 10 * time.Second

// isShardedPullCheckpoint applies to the replica of shard 0.
func (h *documentWriter) isShardedPullCheckpoint(name string, body []byte) bool {
	if h.scope == nil || !isCheckpoint(name, body) {
		return false
	}
	var checkpoint struct {
		CouchDBSequence string `json:"source_last_seq"`
		PouchDBSequence string `json:"last_seq"`
	}
	if h.scope.IsCheckpointCopy || json.Unmarshal(body, &checkpoint) != nil {
		return h.scope.IsCheckpointCopy
	}
	tokens, err := feedposition.SplitShards(cmp.Or(checkpoint.CouchDBSequence, checkpoint.PouchDBSequence), h.handle.Shard().Count)
	if err != nil {
		return false
	}
	position, _ := h.newSequenceCodec().parseToken(tokens[0]) // 0 after an error
	return position > 0
}

// copyCheckpoint sends a checkpoint to the other region in the background. A lost or late copy only repeats changes after a failover.
func (h *documentWriter) copyCheckpoint(checkpoint *document.Parsed) {
	if h.scope.IsCheckpointCopy {
		return
	}
	s, target, router := h.server, h.handle.Shard(), h.server.newShardRouter(nil, h.access)
	router.Scope.IsCheckpointCopy = true
	request := &shardrouter.Request{
		Method: http.MethodPut, Path: url.PathEscape(checkpoint.ID), RawQuery: "rev=0-" + strconv.FormatUint(checkpoint.LocalVersion, 10), Body: checkpoint.Body,
	}
	for _, replica := range router.Map.ListReplicas(target, router.Region)[1:] {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), checkpointCopyTimeout)
			defer cancel()
			if response, err := router.SendTo(ctx, replica, target, request); err != nil {
				s.options.Logger.Debug("cannot copy a checkpoint", "hub", replica.Name, "error", err)
			} else {
				_ = response.Decode(new(struct{})) // This only frees the connection.
				response.Close()
			}
		}()
	}
}
