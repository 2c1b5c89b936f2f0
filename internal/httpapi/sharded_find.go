package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// A shardQuery is the body of a forwarded _find or _explain. The forwarding hub selects the index, so that every shard has the same order.
// A shard that has not built that index reads every document instead.
type shardQuery struct {
	Request jsontext.Value         `json:"request"`
	Indexes []shardrouter.IndexRow `json:"indexes"`
}

// appendShardRow appends a row of a forwarded _find.
func appendShardRow(dst []byte, request *query.Request, row *store.Row) []byte {
	dst = base64.StdEncoding.AppendEncode(append(dst, `{"position":"`...), row.Position)
	return append(request.Projection.Append(append(dst, `","doc":`...), row.JSON), '}')
}

// unwrapShardBody returns the members of a shardQuery. indexes is not nil.
func unwrapShardBody(body []byte) (request []byte, indexes []index.Named, err error) {
	var wrapped shardQuery
	if err := json.Unmarshal(body, &wrapped); err != nil {
		return nil, nil, newBadRequestError("The forwarded query is invalid: %.300v", err)
	}
	defined, err := shardrouter.ParseIndexRows(wrapped.Indexes)
	return wrapped.Request, append([]index.Named{}, defined...), err
}

// unwrapShardQuery returns the request in the body of a forwarded query.
func unwrapShardQuery(body []byte) (*query.Request, error) {
	body, indexes, err := unwrapShardBody(body)
	if err != nil {
		return nil, err
	}
	request, err := query.ParseRequest(body)
	if err != nil {
		return nil, err
	}
	request.Skip, request.Limit = 0, min(request.Limit, 1)*(request.Skip+request.Limit)
	request.Indexes = indexes
	return request, nil
}

// planQuery returns the request of the caller, its plan, and the request for each shard.
func (h *shardedHandler) planQuery(queries *queryHandler) (*query.Request, *query.Plan, *shardrouter.Request, error) {
	body, err := queries.readQueryBody()
	if err != nil {
		return nil, nil, nil, err
	}
	request, err := query.ParseRequest(body)
	if err != nil {
		return nil, nil, nil, err
	}
	defined, err := h.router.ListIndexes(h.ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	plan, err := query.SelectPlan(defined, request)
	if err != nil {
		return nil, nil, nil, err
	}
	wrapped := shardQuery{Request: body}
	if plan.Index.Definition != nil {
		wrapped.Indexes = append(wrapped.Indexes, shardrouter.NewIndexRow(plan.Index))
	}
	return request, plan, h.buildRequest(http.MethodPost, "", encodeShardRequest(wrapped)), nil
}

func parsePosition(row jsontext.Value) (position []byte, err error) {
	err = json.Unmarshal(shardrouter.FindMember(row, "position"), &position)
	return position, err
}

func (h *shardedHandler) findDocuments() error {
	start, queries := time.Now(), &queryHandler{h.handler}
	request, plan, forwarded, err := h.planQuery(queries)
	if err != nil {
		return err
	}
	responses, err := h.scatterRows("docs", shardrouter.Broadcast(forwarded))
	if err != nil {
		return err
	}
	h.appendText(`{"docs":[`)
	summary, appendRow := findSummary{start: start, warning: plan.Warning}, h.newRowAppender("\n")
	window := shardrouter.Window{Skip: request.Skip, Limit: request.Limit, IsDescending: len(request.Sort) > 0 && request.Sort[0].IsDescending}
	var lastPosition []byte
	if _, err := responses.MergeRows(window, parsePosition, func(row jsontext.Value, position []byte) error {
		summary.rowCount, lastPosition = summary.rowCount+1, position
		return appendRow(shardrouter.FindMember(row, "doc"))
	}); err != nil {
		return err
	}
	summary.bookmark = plan.FormatBookmark(lastPosition)
	for _, response := range responses {
		if !request.IncludesStatistics {
			break
		}
		var statistics struct {
			DocumentCount int64 `json:"total_docs_examined"`
		}
		if err := cmp.Or(response.SkipRows(), response.DecodeMember("execution_stats", &statistics)); err != nil {
			return err
		}
		summary.documentCount += statistics.DocumentCount
	}
	return queries.sendSummary(request, &summary)
}

func (h *shardedHandler) explainQuery() error {
	queries := &queryHandler{h.handler}
	request, plan, forwarded, err := h.planQuery(queries)
	if err != nil {
		return err
	}
	shards, err := shardrouter.Gather[struct {
		IsBuilt bool `json:"index_built"`
	}](h.ctx, h.router, shardrouter.Broadcast(forwarded))
	if err != nil {
		return err
	}
	isBuilt := true
	for _, shard := range shards {
		isBuilt = isBuilt && shard.IsBuilt
	}
	return queries.sendExplanation(request, plan, isBuilt)
}

// indexCopyInterval bounds the time until a shard starts to build a new index.
const indexCopyInterval = time.Second

// copyIndexes gives this hub's replicas the index definitions of shard 0 until ctx ends.
func (s *server) copyIndexes(ctx context.Context) {
	for notify.Sleep(ctx, indexCopyInterval) {
		if err := s.newShardRouter(nil, store.FullAccess).CopyIndexes(ctx, s.store); err != nil {
			s.options.Logger.Debug("cannot copy the index definitions of shard 0", "error", err)
		}
	}
}
