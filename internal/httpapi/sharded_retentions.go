package httpapi

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// serveAttachment serves what an export needs: the list of retentions, and their content.
func (h *shardedHandler) serveAttachment() error {
	if !h.query.Has("retained_after") {
		return h.forwardRequest(h.router.Map.FindShard(h.query.Get("id")), false)
	}
	pages, err := shardrouter.Gather[[]store.Retention](h.ctx, h.router, shardrouter.Broadcast(h.buildRequest(http.MethodGet, "", nil)))
	if err != nil {
		return err
	}
	merged := slices.Concat(pages...)
	slices.SortFunc(merged, func(a, b store.Retention) int { return bytes.Compare(a.Key, b.Key) })
	// Any shard may have more after its page.
	for _, page := range pages {
		merged = slices.DeleteFunc(merged, func(r store.Retention) bool { return len(page) > 0 && bytes.Compare(r.Key, page[len(page)-1].Key) > 0 })
	}
	return h.sendJSON(http.StatusOK, merged)
}

func (h *shardedHandler) putRetention() error {
	key, _ := hex.DecodeString(h.query.Get("key")) // The shard refuses a malformed key.
	return h.forwardRequest(h.router.Map.FindShard(store.Retention{Key: key}.DecodeDocumentID()), false)
}
