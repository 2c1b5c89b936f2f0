package httpapi

import (
	"context"
	"net/http"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

func (h *queryHandler) countDocuments() error {
	body, err := h.readQueryBody()
	var indexes []index.Named
	if err == nil && h.scope != nil {
		body, indexes, err = unwrapShardBody(body)
	}
	if err != nil {
		return err
	}
	request, err := query.ParseCountRequest(body)
	if err != nil {
		return err
	}
	request.Indexes, request.ReserveMemory = indexes, h.reserveMemory
	ctx, cancel := context.WithTimeout(h.request.Context(), store.SnapshotTimeout)
	defer cancel()
	counts, err := query.Count(ctx, h.handle, request)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, counts)
}

func (h *shardedHandler) countDocuments() error {
	body, err := (&queryHandler{h.handler}).readQueryBody()
	if err != nil {
		return err
	}
	request, err := query.ParseCountRequest(body)
	if err != nil {
		return err
	}
	defined, err := h.router.ListIndexes(h.ctx)
	if err != nil {
		return err
	}
	wrapped := shardQuery{Request: body}
	for _, named := range defined {
		wrapped.Indexes = append(wrapped.Indexes, shardrouter.NewIndexRow(named))
	}
	shards, err := shardrouter.Gather[query.Counts](h.ctx, h.router, shardrouter.Broadcast(h.buildRequest(http.MethodPost, "", encodeShardRequest(wrapped))))
	if err != nil {
		return err
	}
	request.ReserveMemory = h.reserveMemory
	counter, documentCount := request.NewCounter(), int64(0)
	for _, counts := range shards {
		documentCount += counts.DocumentCount
		for _, row := range counts.Rows {
			if err := counter.AddRow(row); err != nil {
				return err
			}
		}
	}
	return h.sendJSON(http.StatusOK, counter.Finish(documentCount))
}
