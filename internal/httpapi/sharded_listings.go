package httpapi

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/shardrouter"
)

func (h *shardedHandler) listDocuments() error {
	body, err := h.readBody(MaxQueryRequestBytes)
	if err != nil {
		return err
	}
	l, err := (&listingHandler{documentRenderer{handler: h.handler}}).parseListing(body)
	if err != nil {
		return err
	}
	// The query has the members of the body by now, of which only the keys may be too long for a URL.
	parameters := url.Values{"skip": {"0"}, "limit": {strconv.Itoa(l.skip + min(l.limit, math.MaxInt-l.skip))}}
	for name := range h.query {
		if name != "keys" && parameters[name] == nil && (name != "descending" || l.keys == nil) {
			parameters.Set(name, h.query.Get(name))
		}
	}
	groups, shardIndexes := splitByShard(h, l.selectKeys(), parseKey)
	responses, err := h.scatterRows("rows", func(shardIndex int) *shardrouter.Request {
		request := h.buildRequest(http.MethodPost, "", nil)
		if request.RawQuery = parameters.Encode(); l.keys != nil {
			request.Body = encodeShardRequest(map[string]any{"keys": groups[shardIndex]})
		}
		return request
	})
	if err != nil {
		return err
	}
	var total uint64
	tokens := make([]string, len(responses))
	for index, response := range responses {
		var rowCount uint64
		if err := cmp.Or(response.DecodeMember("total_rows", &rowCount), response.DecodeMember("update_seq", &tokens[index])); err != nil {
			return err
		}
		total += rowCount
	}
	l.appendHeader(total, func() string { return joinSequenceTokens(tokens) })
	appendRow := h.newRowAppender("\n")
	if l.keys != nil {
		err = responses.InterleaveRows(shardIndexes, appendRow)
	} else {
		window := shardrouter.Window{Skip: l.skip, Limit: l.limit, IsDescending: l.idRange.Descending}
		_, err = responses.MergeRows(window, shardrouter.ParseRowID, func(row jsontext.Value, _ []byte) error { return appendRow(row) })
	}
	if err != nil {
		return err
	}
	return h.sendText(http.StatusOK, "\n]}\n")
}

// listConflicts ends the page at the lowest `next` of a shard, past which that shard may have further rows.
// A row that was resolved during the request thus shortens a page, as in an unsharded database.
func (h *shardedHandler) listConflicts() error {
	limit := h.getPageLength() // The shards refuse an invalid one.
	responses, err := h.scatterRows("rows", shardrouter.Broadcast(h.buildRequest(http.MethodGet, "", nil)))
	if err != nil {
		return err
	}
	h.appendText(`{"rows":[`)
	appendRow := h.newRowAppender("\n")
	var lastID, next string
	// findNext lowers next to that of each response that has ended.
	findNext := func() (err error) {
		for _, response := range responses {
			var shardNext string
			if err = cmp.Or(err, response.DecodeMember("next", &shardNext)); shardNext != "" {
				next = min(cmp.Or(next, shardNext), shardNext)
			}
		}
		return err
	}
	hasMore, err := responses.MergeRows(shardrouter.Window{Limit: limit}, shardrouter.ParseRowID, func(row jsontext.Value, id []byte) error {
		if err := findNext(); err != nil || next != "" && string(id) > next {
			return err
		}
		lastID = string(id)
		return appendRow(row)
	})
	if err := cmp.Or(err, findNext()); err != nil {
		return err
	}
	if hasMore && lastID != "" {
		next = lastID
	}
	if next == "" {
		return h.sendText(http.StatusOK, "\n],\"next\":null}\n")
	}
	h.buffer = document.AppendString(append(h.buffer, "\n],\"next\":"...), next)
	return h.sendText(http.StatusOK, "}\n")
}

func (h *shardedHandler) listQuarantine() error {
	limit := h.getPageLength() // The shards refuse an invalid one.
	pages, err := shardrouter.Gather[QuarantinePage](h.ctx, h.router, shardrouter.Broadcast(h.buildRequest(http.MethodGet, "", nil)))
	if err != nil {
		return err
	}
	var merged QuarantinePage
	for _, page := range pages {
		merged.TotalRows, merged.Rows, merged.Next = merged.TotalRows+page.TotalRows, append(merged.Rows, page.Rows...), cmp.Or(merged.Next, page.Next)
	}
	slices.SortFunc(merged.Rows, func(a, b QuarantineRow) int { return strings.Compare(a.ID, b.ID) })
	if merged.Next != nil || len(merged.Rows) > limit {
		merged.Rows, merged.Next = merged.Rows[:limit], &merged.Rows[limit-1].ID
	}
	return h.sendJSON(http.StatusOK, merged)
}

func (h *shardedHandler) postBulkGet() error {
	entries, err := h.readBulkGetEntries()
	if err != nil {
		return err
	}
	groups, shardIndexes := splitByShard(h, entries, func(entry bulkGetEntry) string { return entry.ID })
	responses, err := h.scatterRows("results", func(shardIndex int) *shardrouter.Request {
		if groups[shardIndex] == nil {
			return nil
		}
		return h.buildRequest(http.MethodPost, "", encodeShardRequest(map[string]any{"docs": groups[shardIndex]}))
	})
	if err != nil {
		return err
	}
	h.appendText(`{"results":[`)
	if err := responses.InterleaveRows(shardIndexes, h.newRowAppender("")); err != nil {
		return err
	}
	return h.sendText(http.StatusOK, "]}\n")
}

// diffRevisions returns the members of the answer to _revs_diff.
func (h *shardedHandler) diffRevisions() (map[string]jsontext.Value, error) {
	revisionsByID, err := h.readOfferedRevisions()
	if err != nil {
		return nil, err
	}
	groups, _ := splitByShard(h, slices.Collect(maps.Keys(revisionsByID)), func(id string) string { return id })
	shards, err := shardrouter.Gather[map[string]jsontext.Value](h.ctx, h.router, func(shardIndex int) *shardrouter.Request {
		offered := map[string][]string{}
		for _, id := range groups[shardIndex] {
			offered[id] = revisionsByID[id]
		}
		if len(offered) == 0 {
			return nil
		}
		return &shardrouter.Request{Method: http.MethodPost, Path: "_revs_diff", Body: encodeShardRequest(offered)}
	})
	merged := map[string]jsontext.Value{}
	for _, diffs := range shards {
		maps.Copy(merged, diffs)
	}
	return merged, err
}

func (h *shardedHandler) postRevisionsDiff() error {
	diffs, err := h.diffRevisions()
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, diffs)
}

func (h *shardedHandler) postMissingRevisions() error {
	diffs, err := h.diffRevisions()
	if err != nil {
		return err
	}
	for id, diff := range diffs {
		diffs[id] = shardrouter.FindMember(diff, "missing")
	}
	return h.sendJSON(http.StatusOK, map[string]any{"missing_revs": diffs})
}
