package httpapi

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/require"
)

func TestInvalidRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, c := range []struct {
		status                   int
		kind, method, path, body string
	}{
		{400, "bad_request", "PUT", "/db/a", `{"a":`},
		{400, "bad_request", "PUT", "/db/a", `[]`},
		{400, "bad_request", "PUT", "/db/a", `{"a":1,"a":2}`},
		{400, "bad_request", "PUT", "/db/a", "{\"a\":\"\xff\"}"},
		{400, "bad_request", "PUT", "/db/a?rev=x", `{}`},
		{400, "bad_request", "PUT", "/db/a?new_edits=false", `{}`},
		{400, "bad_request", "PUT", "/db/a", `{"_attachments":{"a":{"follows":true}}}`},
		{400, "bad_request", "PUT", "/db/a/_name", `x`},
		{400, "doc_validation", "PUT", "/db/a", `{"channels":"x"}`},
		{400, "illegal_docid", "PUT", "/db/_a", `{}`},
		{400, "illegal_docid", "PUT", "/db/%FF", `{}`},
		{400, "illegal_docid", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"},{"_id":"_b"}]}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"},{"a":1,"a":2}]}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"}]`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"}]}{}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"}],"docs":[]}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"}],"new_edits":"false"}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{"docs":{}}`},
		{400, "bad_request", "POST", "/db/_bulk_docs", `{}`},
		{400, "bad_request", "POST", "/db/_bulk_get", `{}`},
		{400, "bad_request", "POST", "/db/_revs_diff", `{"a":[1]}`},
		{400, "bad_request", "POST", "/db/_revs_diff", `{"a":1}`},
		{400, "bad_request", "GET", "/db/_changes?since=x", ""},
		{400, "bad_request", "GET", "/db/_changes?filter=_doc_ids", ""},
		{400, "bad_request", "GET", "/db/_changes?filter=_channel", ""},
		{400, "bad_request", "POST", "/db/_changes?filter=_selector", `{"selector":{"a":{"$foo":1}}}`},
		{400, "bad_request", "GET", "/db/_all_docs?startkey=a", ""},
		{400, "bad_request", "PUT", "/db/_revs_limit", "0"},
		{400, "bad_request", "POST", "/_replicate", `{"source":"db"}`},
		{400, "bad_request", "PUT", "/db/_link", `{"upstreams":["http://127.0.0.1:1"],"chanels":["a"]}`},
		{400, "query_parse_error", "GET", "/db/_changes?limit=-1", ""},
		{400, "query_parse_error", "GET", "/db/_all_docs?include_docs=1", ""},
		{400, "illegal_database_name", "PUT", "/DB", ""},
		{400, "illegal_database_name", "PUT", "/_private", ""},
		{404, "not_found", "GET", "/absent/a", ""},
		{404, "not_found", "GET", "/_auth/_all_docs", ""},
		{404, "not_found", "DELETE", "/_auth", ""},
		{405, "method_not_allowed", "GET", "/db/_bulk_docs", ""},
		{412, "file_exists", "PUT", "/db", ""},
		{413, "document_too_large", "PUT", "/db/a", `{"a":"` + strings.Repeat("x", document.MaxBodyBytes) + `"}`},
		{413, "too_large", "POST", "/db/_bulk_get", `{"docs":[` + strings.Repeat("{},", MaxBatchLength) + `{}]}`},
		{413, "too_large", "POST", "/db/_bulk_docs", `{"docs":[` + strings.Repeat("{},", MaxBatchLength) + `{}]}`},
		{501, "not_implemented", "POST", "/db/_temp_view", `{}`},
		{501, "not_implemented", "GET", "/db/_design/a/_view/b", ""},
		{404, "not_found", "GET", "/db/_changes?filter=a/b", ""},
		{501, "not_implemented", "PUT", "/db/_design/a", `{"validate_doc_update":"function(){}"}`},
		{501, "not_implemented", "PUT", "/db/_security", `{"members":{"names":["a"]}}`},
		{501, "not_implemented", "POST", "/db/_bulk_docs", `{"docs":[{}],"all_or_nothing":true}`},
	} {
		s.expect(c.status, c.method, c.path, c.body).check("error", c.kind)
	}
	s.expect(415, "POST", "/db", `{}`, "Content-Type", "text/plain")
	s.expect(415, "POST", "/db", `{}`, "Content-Encoding", "br")
	s.get("/db/_changes").check("results", "[]")
	s.get("/_all_dbs").check("*", "db")
}

func TestCompressedRequests(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	compressed := compressText(t, `{"n":1}`)
	s.expect(400, "PUT", "/db/a", compressed[:len(compressed)-2], "Content-Encoding", "gzip")
	s.expect(400, "PUT", "/db/a", `{"n":1}`, "Content-Encoding", "gzip")
	s.put("/db/a", compressed, "Content-Encoding", "gzip")
	s.get("/db/a").check("n", "1")
	s.expect(413, "POST", "/db/_revs_diff", compressText(t, strings.Repeat(" ", MaxQueryRequestBytes+1)), "Content-Encoding", "gzip").
		check("reason", fmt.Sprintf("The decompressed request body exceeds the limit of %d bytes.", MaxQueryRequestBytes))
}

// timeoutConn gives each Read and Write testTimeout, however long the test takes between them.
type timeoutConn struct{ net.Conn }

func (c timeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c timeoutConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(testTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// sendHeader sends a request without its body.
func (s *testServer) sendHeader(requestLine string, contentLength int64) net.Conn {
	s.t.Helper()
	connection, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	connection = timeoutConn{connection}
	credentials := base64.StdEncoding.EncodeToString([]byte(testAdminUser + ":" + testAdminPassword))
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n", requestLine, credentials, contentLength)
	require.NoError(s.t, err)
	return connection
}

func readStatus(t *testing.T, connection net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestOversizedRequestIsRefusedBeforeItsBody(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	expectEqual(t, "document status", readStatus(t, s.sendHeader("PUT /db/a", MaxDocumentRequestBytes+1)), 413)
	expectEqual(t, "attachment status", readStatus(t, s.sendHeader("PUT /db/a/b", document.MaxAttachmentBytes+1)), 413)
}

func TestLargeRequestsShareOneMemoryBudget(t *testing.T) {
	t.Parallel()
	// The stalled request must outlast the other requests, so it must not reach the stall timeout.
	s := openTestServer(t, t.TempDir(), Options{RequestMemoryBytes: 1 << 20, StallTimeout: time.Hour})
	s.expect(201, "PUT", "/db", "")
	large := `{"text":"` + strings.Repeat("x", 2<<20) + `"}`
	s.put("/db/alone", large)
	budget := &s.server.budget
	require.WaitUntil(t, "the budget is free", func() bool { return budget.usedBytes.Load() == 0 })

	stalled := s.sendHeader("PUT /db/stalled", int64(len(large)))
	_, err := io.WriteString(stalled, large[:len(large)-1])
	require.NoError(t, err)
	// A reservation that is still growing could be refused in place of the next request's.
	require.WaitUntil(t, "the stalled request holds its whole body", func() bool { return budget.usedBytes.Load()+unbudgetedBytes >= int64(len(large)) })
	s.expect(503, "PUT", "/db/refused", compressText(t, large), "Content-Encoding", "gzip")
	s.expect(503, "POST", "/db/_bulk_docs", compressText(t, `{"docs":[`+large+`]}`), "Content-Encoding", "gzip")
	s.put("/db/small", `{}`)
	s.put("/db/streamed/attachment", large)

	_, err = io.WriteString(stalled, "}")
	require.NoError(t, err)
	expectEqual(t, "status of the completed request", readStatus(t, stalled), 201)
	require.WaitUntil(t, "the budget is free", func() bool { return budget.usedBytes.Load() == 0 })
}

func TestBulkLimitAppliesToEachDocument(t *testing.T) {
	t.Parallel()
	const padding = 64 << 10
	s := openTestServer(t, t.TempDir(), Options{maxBulkDocumentBytes: 8 * padding})
	s.expect(201, "PUT", "/db", "")
	// Concatenated gzip members form one stream.
	begin, whitespace := compressText(t, `{"docs":[{`), compressText(t, strings.Repeat(" ", padding))
	s.expect(413, "POST", "/db/_bulk_docs", begin+strings.Repeat(whitespace, 9), "Content-Encoding", "gzip").check("error", "too_large")
	manyDocuments := begin + strings.Repeat(whitespace+compressText(t, "},{"), 9) + compressText(t, "}]}")
	s.expect(201, "POST", "/db/_bulk_docs", manyDocuments, "Content-Encoding", "gzip").check("9.ok", "true")
}

// The short stall timeout also applies to the ordinary requests, so the test does not compete with the parallel ones.
func TestStalledClientsAreDisconnected(t *testing.T) {
	directory := t.TempDir()
	s := openTestServer(t, directory, Options{})
	s.expect(201, "PUT", "/db", "")
	const attachmentLength = 32 << 20
	s.put("/db/d/large", strings.Repeat("x", attachmentLength))
	s.stop()

	s = openTestServer(t, directory, Options{StallTimeout: 2 * time.Second})
	reader, sender := s.sendHeader("GET /db/d/large", 0), s.sendHeader("PUT /db/a", 10)
	// A feed that waits longer than the stall timeout is not stalled.
	s.expect(200, "POST", "/db/_changes?feed=longpoll&since=now&timeout=2500", "{}").check("results", "[]")
	expectEqual(t, "status of a stalled upload", readStatus(t, sender), 408)
	require.WaitUntil(t, "the stalled download has ended", func() bool {
		return strings.Contains(s.get("/metrics").body, `method="GET",route="/{db}/{id}/{attachment}"`)
	})
	if length, _ := io.Copy(io.Discard, reader); length >= attachmentLength {
		t.Errorf("the stalled download has %d bytes, expected fewer than %d", length, attachmentLength)
	}
}
