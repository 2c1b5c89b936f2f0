package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestIfMatchSelectsTheRevisionOfAnAttachment(t *testing.T) {
	s := startTestServer(t)
	s.expect(http.StatusCreated, http.MethodPost, "/db/_bulk_docs", `{"new_edits":false,"docs":[
		{"_id":"order","_rev":"1-a","_attachments":{"plan":{"data":"aGk="}}},{"_id":"order","_rev":"1-b","_attachments":{"plan":{"data":"aG8="}}}]}`)
	for tag, expected := range map[string]string{`"1-a"`: "hi", "1-b": "ho", "*": "ho", s.get("/db/order/plan").header.Get("Etag"): "ho"} {
		expectEqual(t, "content with If-Match "+tag, s.get("/db/order/plan", "If-Match", tag).body, expected)
	}
	s.expect(http.StatusBadRequest, http.MethodGet, "/db/order/plan?rev=1-a", "", "If-Match", "1-b")
	s.expect(http.StatusNotFound, http.MethodGet, "/db/order/plan", "", "If-Match", "1-c")
	s.expect(http.StatusPreconditionFailed, http.MethodGet, "/db/order/plan?rev=1-a", "", "If-Match", s.get("/db/order/plan").header.Get("Etag"))
}

func TestPreflightAllowsEveryDocumentedHeader(t *testing.T) {
	const origin = "https://app.example.com"
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodOptions, "/db", nil), httptest.NewRecorder()
	request.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {http.MethodPut}}
	wrapCORS(nil, []string{origin}).ServeHTTP(response, request)
	allowed := strings.Split(response.Header().Get("Access-Control-Allow-Headers"), ", ")
	for _, name := range []string{"Authorization", "Content-Encoding", "Content-MD5", "Destination", "If-Match", "If-None-Match", "Last-Event-ID", "Range"} {
		expectEqual(t, name+" is allowed", slices.Contains(allowed, name), true)
	}
}
