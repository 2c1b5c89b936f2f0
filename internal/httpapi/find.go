package httpapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

const (
	maxFindRequestBytes = 2 * selector.MaxBytes
	// compiledQueryFactor bounds the size of a compiled selector relative to its text.
	compiledQueryFactor = 50
)

// queryHandler serves Mango queries and their indexes.
type queryHandler struct{ handler }

func (h *queryHandler) readQueryBody() ([]byte, error) {
	if err := h.requireJSON(); err != nil {
		return nil, err
	}
	body, err := h.readBody(maxFindRequestBytes)
	if err != nil {
		return nil, err
	}
	return body, h.reserveMemory(compiledQueryFactor * int64(len(body)))
}

func (h *queryHandler) readFindRequest() (*query.Request, error) {
	body, err := h.readQueryBody()
	if err != nil {
		return nil, err
	}
	if h.scope != nil {
		return unwrapShardQuery(body)
	}
	return query.ParseRequest(body)
}

func (h *queryHandler) findDocuments() error {
	start := time.Now()
	request, err := h.readFindRequest()
	if err != nil {
		return err
	}
	results, err := query.Start(h.handle, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(h.request.Context(), store.SnapshotTimeout)
	defer cancel()
	h.appendText(`{"docs":[`)
	rowCount := 0
	for !results.IsDone() {
		rows, err := results.ReadPage(ctx)
		if err == nil && !results.IsDone() {
			err = h.reserveMemory(results.GetSortedBytes())
		}
		for ; err == nil && len(rows) > 0; rows = rows[1:] {
			h.appendSeparator(rowCount)
			if h.scope != nil {
				h.buffer = appendShardRow(h.buffer, request, &rows[0])
			} else {
				h.buffer = request.Projection.Append(append(h.buffer, '\n'), rows[0].JSON)
			}
			rowCount++
			err = h.flushIfFull()
		}
		if err != nil {
			return err
		}
	}
	return h.sendSummary(request, &findSummary{start, results.GetBookmark(), results.Plan.Warning, rowCount, results.CountDocuments()})
}

// findSummary is what follows the rows of _find.
type findSummary struct {
	start             time.Time
	bookmark, warning string
	rowCount          int
	documentCount     int64
}

func (h *queryHandler) sendSummary(request *query.Request, summary *findSummary) error {
	h.buffer = document.AppendString(append(h.buffer, "\n],\n\"bookmark\":"...), summary.bookmark)
	if summary.warning != "" {
		h.buffer = document.AppendString(append(h.buffer, `,"warning":`...), summary.warning)
	}
	if request.IncludesStatistics {
		// The number of index entries would tell of documents that the caller cannot read.
		h.appendText(`,"execution_stats":`)
		if err := h.appendJSON(map[string]any{
			"total_keys_examined": summary.documentCount, "total_docs_examined": summary.documentCount, "total_quorum_docs_examined": 0,
			"results_returned": summary.rowCount, "execution_time_ms": float64(time.Since(summary.start).Microseconds()) / 1000,
		}); err != nil {
			return err
		}
	}
	return h.sendText(http.StatusOK, "}\n")
}

type indexDescription struct {
	DesignID    *string           `json:"ddoc"`
	Name        string            `json:"name"`
	Type        string            `json:"type"`
	Partitioned *bool             `json:"partitioned,omitzero"`
	Definition  *index.Definition `json:"def"`
}

// describeIndex omits the filter, which may quote documents, unless the caller can read all of them.
func (h *queryHandler) describeIndex(named index.Named) indexDescription {
	if named.Definition == nil {
		return indexDescription{Name: "_all_docs", Type: "special", Definition: index.New([]index.Field{{Name: "_id"}}, nil)}
	}
	description := indexDescription{Name: named.Name, Type: "json", Partitioned: new(false), Definition: named.Definition}
	if named.DesignID != "" {
		description.DesignID = &named.DesignID
	}
	if !h.access.ReadAll {
		description.Definition = index.New(named.Fields, nil)
	}
	return description
}

func (h *queryHandler) explainQuery() error {
	request, err := h.readFindRequest()
	if err != nil {
		return err
	}
	plan, err := query.NewPlan(h.handle, request)
	if err != nil {
		return err
	}
	isBuilt := true
	if plan.Index.Definition != nil {
		if isBuilt, err = h.handle.Database().IsIndexBuilt(plan.Index.Definition); err != nil {
			return err
		}
	}
	return h.sendExplanation(request, plan, isBuilt)
}

func (h *queryHandler) sendExplanation(request *query.Request, plan *query.Plan, isBuilt bool) error {
	var fields any = "all_fields"
	if request.Projection != nil {
		fields = request.Projection.Fields
	}
	return h.sendJSON(http.StatusOK, map[string]any{
		"dbname": h.databaseName, "index": h.describeIndex(plan.Index), "index_built": isBuilt, "partitioned": false,
		"selector": request.Selector.Text(), "limit": request.Limit, "skip": request.Skip, "fields": fields,
		"opts": map[string]any{
			"limit": request.Limit, "skip": request.Skip, "fields": fields, "sort": request.Sort, "bookmark": request.Bookmark,
			"conflicts": request.IncludesConflicts, "execution_stats": request.IncludesStatistics,
		},
	})
}

func (h *queryHandler) listIndexes() error {
	defined, err := h.handle.Database().ListIndexes()
	if err != nil {
		return err
	}
	rows := []indexDescription{h.describeIndex(index.Named{})}
	for _, named := range defined {
		rows = append(rows, h.describeIndex(named))
	}
	page := rows[min(h.getIntegerParameter("skip", 0), len(rows)):]
	page = page[:min(h.getIntegerParameter("limit", len(page)), len(page))]
	return h.sendJSON(http.StatusOK, map[string]any{"total_rows": len(rows), "indexes": page})
}

func (h *queryHandler) createIndex() error {
	body, err := h.readQueryBody()
	if err != nil {
		return err
	}
	creation, err := query.ParseCreation(body)
	if err != nil {
		return err
	}
	isChanged, err := query.CreateIndex(h.handle, creation)
	if err != nil {
		return err
	}
	result := "exists"
	if isChanged {
		result = "created"
	}
	return h.sendJSON(http.StatusOK, map[string]string{"result": result, "id": creation.DesignID, "name": creation.Name})
}

// deleteIndex serves the path {design document}/json/{name}.
func (h *queryHandler) deleteIndex() error {
	design, name, _ := strings.Cut(h.remainder, "/json/")
	if name == "" {
		return errMissing
	}
	if err := query.DeleteIndex(h.handle, query.BuildDesignID(design), name); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *queryHandler) deleteDesigns() error {
	var request struct {
		IDs boundedList[string] `json:"docids"`
	}
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	outcomes := map[string][]map[string]any{"success": {}, "fail": {}}
	for _, name := range request.IDs {
		id := query.BuildDesignID(name)
		if err := query.DeleteIndex(h.handle, id, ""); err != nil {
			outcomes["fail"] = append(outcomes["fail"], map[string]any{"id": id, "error": classifyError(err).kind})
		} else {
			outcomes["success"] = append(outcomes["success"], map[string]any{"id": id, "ok": true})
		}
	}
	return h.sendJSON(http.StatusOK, outcomes)
}
