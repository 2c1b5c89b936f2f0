package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
)

// A requestGenerator returns seeded random requests, valid and invalid.
type requestGenerator struct {
	*rand.Rand
	// revisions holds the latest written revision of each id, and lastQuery a query with the bookmark of its response.
	revisions map[string]string
	lastQuery object
}

func pick[T any](g *requestGenerator, values ...T) T { return values[g.IntN(len(values))] }

func repeatRandomly[T any](g *requestGenerator, maxCount int, generate func() T) []T {
	values := make([]T, g.IntN(maxCount+1))
	for index := range values {
		values[index] = generate()
	}
	return values
}

func (g *requestGenerator) generateID() string {
	if g.IntN(8) == 0 {
		return pick(g, "_design/a", "_design/b", "_local/a", "_local/b", "a/b", `q"\`, "Zürich", "a\u2028", "100%")
	}
	return fmt.Sprint("order-", g.IntN(60))
}

func (g *requestGenerator) generateDocument(isReplicated bool) object {
	id := g.generateID()
	d := object{"_id": id, "channels": []string{pick(g, "crew-1", "crew-1", "crew-2")}, "size": g.IntN(8), "state": pick[any](g, "open", "Done", "done", nil, 3)}
	if isReplicated && !strings.HasPrefix(id, "_local/") {
		d["_rev"] = fmt.Sprintf("%d-%x", 1+g.IntN(3), g.Uint64())
	} else if g.revisions[id] != "" && g.IntN(6) > 0 {
		d["_rev"] = g.revisions[id]
	}
	switch g.IntN(150) {
	case 0:
		d["_unknown"] = true
	case 1:
		d["_id"] = "_reserved"
	}
	if choice := g.IntN(10); choice == 0 {
		d["_deleted"] = true
	} else if choice == 1 && !strings.HasPrefix(id, "_local/") {
		// A long one bypasses the JSON decoder.
		d["_attachments"] = object{"photo": object{"content_type": "image/png", "data": slices.Repeat([]byte{byte(g.Uint32()), 0xff}, pick(g, 3, 20_000))}}
	}
	return d
}

// generateQuery returns each of parameters, whose values are separated by "|", with a probability of a third.
func (g *requestGenerator) generateQuery(parameters ...string) string {
	query := url.Values{}
	for _, parameter := range parameters {
		if name, values, _ := strings.Cut(parameter, "="); g.IntN(3) == 0 {
			query.Set(name, pick(g, strings.Split(values, "|")...))
		}
	}
	return "?" + query.Encode()
}

func (g *requestGenerator) generateFind() object {
	if g.lastQuery != nil && g.IntN(2) == 0 {
		return g.lastQuery
	}
	query := object{"selector": pick(g, object{}, object{"size": object{"$gt": g.IntN(8)}}, object{"state": "open", "size": object{"$lt": 6}},
		object{"_id": object{"$gt": "order-3"}}, object{"state": object{"$exists": true}}, object{"$unknown": 1})}
	for _, option := range []object{
		{"sort": pick[any](g, []string{"size"}, []object{{"size": "desc"}}, []object{{"_id": "desc"}}, []string{"state", "size"})},
		{"limit": g.IntN(9)}, {"limit": 3}, {"skip": g.IntN(5)}, {"fields": []string{"size", "state"}}, {"conflicts": true}, {"use_index": "partial"},
	} {
		for name, value := range option {
			if g.IntN(3) == 0 {
				query[name] = value
			}
		}
	}
	return query
}

func (g *requestGenerator) generateRequest() apiRequest {
	const get, post = http.MethodGet, http.MethodPost
	id := g.generateID()
	path := "/" + url.PathEscape(id)
	listing := g.generateQuery("include_docs=true", "conflicts=true", "attachments=true", "descending=true", "limit=0|1|7|x", "skip=1|5|500", "inclusive_end=false")
	switch choice := g.IntN(22); choice {
	case 0, 1, 2:
		body := object{"docs": repeatRandomly(g, 12, func() object { return g.generateDocument(choice == 0) }), "new_edits": choice != 0}
		return apiRequest{method: post, path: "/_bulk_docs", body: body}
	case 3:
		return apiRequest{method: post, body: g.generateDocument(false)}
	case 4:
		return apiRequest{method: pick(g, get, http.MethodDelete), path: path + g.generateQuery("rev="+g.revisions[id], "conflicts=true")}
	case 5, 6:
		destination := g.generateID()
		header := map[string]string{"Destination": url.PathEscape(destination) + strings.TrimSuffix(g.generateQuery("rev="+g.revisions[destination]), "?")}
		return apiRequest{method: "COPY", path: path + g.generateQuery("rev="+g.revisions[id]), header: header}
	case 7, 8:
		return apiRequest{method: get, path: pick(g, "/_all_docs", "/_all_docs", "/_design_docs") + listing + "&" + g.generateQuery(`startkey="order-2"|"a"`, `endkey="order-45"`)[1:]}
	case 9:
		keys := repeatRandomly(g, 12, func() any { return pick[any](g, g.generateID(), g.generateID(), 7) })
		return apiRequest{method: post, path: "/_all_docs" + listing, body: pick(g, object{"keys": keys}, object{"keys": keys, "limit": 4, "descending": true}, object{"skip": 2, "start_key": id})}
	case 10:
		entries := repeatRandomly(g, 12, func() object {
			id := g.generateID()
			return pick(g, object{"id": id}, object{"id": id, "rev": g.revisions[id]}, object{"id": id, "rev": "x"}, object{"id": id, "atts_since": []string{}})
		})
		return apiRequest{method: post, path: "/_bulk_get" + g.generateQuery("revs=true", "attachments=true", "latest=true"), body: object{"docs": entries}}
	case 11:
		offered := object{}
		for _, id := range repeatRandomly(g, 12, g.generateID) {
			offered[id] = []string{cmp.Or(g.revisions[id], "1-a"), pick(g, "9-b", "invalid", g.revisions[id])}
		}
		return apiRequest{method: post, path: pick(g, "/_revs_diff", "/_missing_revs"), body: offered}
	case 12, 13:
		return apiRequest{method: post, path: "/_changes" + g.generateQuery("style=all_docs", "include_docs=true", "removals=true", "descending=true", "channels=crew-2", "feed=normal|other"),
			body: pick(g, object{}, object{}, object{"doc_ids": repeatRandomly(g, 9, g.generateID)}, object{"selector": object{"size": 2}}, object{"selector": 1})}
	case 14:
		return apiRequest{method: get, path: "/_conflicts" + g.generateQuery("limit=0|1|3|8", "after=order-2|order-4", "channel=crew-1", "include_docs=true")}
	case 15:
		return apiRequest{method: post, path: "/_index", body: pick(g, object{"index": object{"fields": []string{"size"}}, "ddoc": "size"},
			object{"index": object{"fields": []string{"state", "size"}}, "ddoc": "state"},
			object{"index": object{"fields": []string{"size"}, "partial_filter_selector": object{"state": "open"}}, "ddoc": "partial"})}
	case 16:
		return pick(g, apiRequest{method: get}, apiRequest{method: get, path: "/_index"}, apiRequest{method: get, path: "/_quarantine"}, apiRequest{method: http.MethodPut},
			apiRequest{method: post, path: "/_index/_bulk_delete", body: object{"docids": []string{"size"}}}, apiRequest{method: get, path: "/_revs_limit"},
			apiRequest{method: http.MethodPut, path: "/_revs_limit", body: pick(g, 0, 50)}, apiRequest{method: post, path: "/_ensure_full_commit"},
			apiRequest{method: post, path: "/_count", body: object{"group_by": []string{"state", "size"}}}, apiRequest{method: post, path: "/_count", body: object{"selector": object{"size": 2}}},
			apiRequest{method: post, path: "/_count", body: object{"group_by": []string{"size"}, "use_index": "partial"}},
			apiRequest{method: get, path: "/_changes?filter=a/b"}, apiRequest{method: get, path: "/_changes?since=x"}, apiRequest{method: post, path: "/_bulk_docs", body: "{"})
	}
	return apiRequest{method: post, path: pick(g, "/_find", "/_find", "/_find", "/_explain"), body: g.generateFind()}
}

// normalizeResponse removes what depends on the server or on time, and the order of a feed. It records the revisions.
func (g *requestGenerator) normalizeResponse(value any) any {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			g.normalizeResponse(element)
		}
	case object:
		if id, _ := value["id"].(string); value["ok"] == true {
			g.revisions[id], _ = value["rev"].(string)
		}
		if rows, isFeed := value["results"].([]any); isFeed && value["last_seq"] != nil {
			slices.SortFunc(rows, func(a, b any) int { return strings.Compare(a.(object)["id"].(string), b.(object)["id"].(string)) })
		}
		for name, member := range value {
			if g.normalizeResponse(member); slices.Contains([]string{"seq", "last_seq", "update_seq", "instance_start_time", "sizes", "cluster", "index_built", "warnings"}, name) {
				delete(value, name)
			}
		}
	}
	return value
}

// isDeterministicForCrew excludes a crew's creations, which get random revisions, and its replicated writes, which a background task may release from the quarantine.
func (r apiRequest) isDeterministicForCrew() bool {
	body, _ := r.body.(object)
	documents, _ := body["docs"].([]object)
	if r.path == "" && body != nil {
		documents = []object{body}
	}
	isCreation := func(d object) bool { return d["_id"] != nil && d["_rev"] == nil }
	return body["new_edits"] != false && !slices.ContainsFunc(documents, isCreation) && (r.method != "COPY" || strings.Contains(r.header["Destination"], "?rev="))
}

func TestShardedHubsAnswerRandomRequestsAsOneHubDoes(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			plain, hubs := startHub(t), startShardedHubs(t)
			region := []*cluster.Node{hubs[0], hubs[2]}
			plainTokens, shardedTokens := []string{"", issueCrewToken(t, plain)}, []string{"", issueCrewToken(t, region...)}
			g := &requestGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), revisions: map[string]string{}}
			for number := range 1500 {
				request, callerIndex := g.generateRequest(), pick(g, 0, 0, 0, 1)
				if !request.isDeterministicForCrew() {
					callerIndex = 0
				}
				expectedStatus, expected := request.send(t, plain, plainTokens[callerIndex])
				status, actual := request.send(t, pick(g, region...), shardedTokens[callerIndex])
				if status != expectedStatus || !reflect.DeepEqual(g.normalizeResponse(actual), g.normalizeResponse(expected)) {
					t.Fatalf("request %d of caller %d, %s %s %v %.1000s\nreturned %d %.1500s\nexpected %d %.1500s", number, callerIndex, request.method, request.path,
						request.header, request.encodeBody(), status, fmt.Sprint(actual), expectedStatus, fmt.Sprint(expected))
				}
				if page, _ := expected.(object); page["bookmark"] != nil {
					g.lastQuery = request.body.(object)
					g.lastQuery["bookmark"] = page["bookmark"]
				} else if g.IntN(4) == 0 {
					g.lastQuery = nil
				}
			}
		})
	}
}
