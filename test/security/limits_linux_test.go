package security_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/revtreetest"
)

// memoryCapKiB is the server's RLIMIT_DATA. An allocation beyond it ends the process.
const memoryCapKiB = 1 << 20

func startCappedHub(t *testing.T, binaryPath string) (hub *cluster.Node, tabletToken string) {
	c, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: t.TempDir(), Environment: []string{"GOMAXPROCS=4"}})
	require.NoError(t, err)
	hub, err = c.AddNode("hub", "hub")
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			log, _ := os.ReadFile(hub.LogPath())
			t.Errorf("%.100v\n%.4000s", err, log)
		}
	})
	hub.Config.Storage.CacheMiB = 16
	hub.CommandPrefix = []string{"sh", "-c", fmt.Sprintf(`ulimit -d %d && exec "$@"`, memoryCapKiB), "sh"}
	require.NoError(t, hub.Start(t.Context()))
	require.NoError(t, hub.Client().CreateDatabase(t.Context(), databaseName))
	var response map[string][]auth.IssuedCredential
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", map[string]any{
		"credentials": []auth.Credential{{Name: "tablet", Grants: buildGrants([]string{"crew-1"}, "crew-1")}},
	}, &response))
	return hub, response["credentials"][0].Token
}

// endlessReader repeats a pattern without end, so a server passes only by refusing before the end of the input.
type endlessReader struct {
	pattern []byte
	offset  int
}

func (r *endlessReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.pattern[r.offset:])
	r.offset = (r.offset + count) % len(r.pattern)
	return count, nil
}

func newEndlessBody(prefix, pattern string) io.Reader {
	return io.MultiReader(strings.NewReader(prefix), &endlessReader{pattern: bytes.Repeat([]byte(pattern), 1+(64<<10)/len(pattern))})
}

func compressMember(content string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(writer, content)
	_ = writer.Close()
	return compressed.String()
}

func joinRepeated(count int, format string) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(elements, ",")
}

// Each check has its own process, because RLIMIT_DATA also counts the address space that an earlier
// check has freed. The binary is built without the race detector, whose shadow memory would count too.
func TestLimitsUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	binaryPath, err := cluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for name, check := range map[string]func(t *testing.T, hub *cluster.Node, token string){
		"HTTP": checkHTTPLimits, "concurrent requests": checkConcurrentRequests,
		"sync frames": checkFrameLimits, "concurrent frames": checkConcurrentFrames, "unread sync replies": checkQueuedRequestLimit,
		"pushed ids": checkPushedIDLimit, "channel lists": checkChannelListLimit, "document state": checkStateLimits, "failed logins": checkLoginLimit,
	} {
		t.Run(name, func(t *testing.T) {
			hub, token := startCappedHub(t, binaryPath)
			check(t, hub, token)
			_, err := hub.Client().PutDocument(t.Context(), databaseName, "afterwards", "", map[string]any{})
			require.NoError(t, err)
		})
	}
}

func checkHTTPLimits(t *testing.T, hub *cluster.Node, token string) {
	const prefix = `{"channels":["crew-1"],`
	text := strings.NewReader
	for name, test := range map[string]struct {
		method, path   string
		body           io.Reader
		header         http.Header
		contentLength  int64
		expectedStatus int
		expectedReason string
	}{
		"document size":    {"PUT", "/orders/a", text(prefix + `"a":"` + strings.Repeat("x", document.MaxBodyBytes) + `"}`), nil, 0, 413, "8000000"},
		"endless document": {"PUT", "/orders/a", newEndlessBody(prefix+`"a":"`, "x"), nil, 0, 413, "limit"},
		"endless gzip": {"PUT", "/orders/a", newEndlessBody("", compressMember(strings.Repeat(" ", 1<<20))),
			http.Header{"Content-Encoding": {"gzip"}}, 0, 413, "decompressed"},
		"declared request size":    {"POST", "/orders/_bulk_docs", newEndlessBody("", " "), nil, httpapi.MaxStreamedRequestBytes + 1, 413, "limit"},
		"declared attachment size": {"PUT", "/orders/a/photo", newEndlessBody("", "x"), nil, document.MaxAttachmentBytes + 1, 413, "1073741824"},
		"endless bulk string":      {"POST", "/orders/_bulk_docs", newEndlessBody(`{"docs":[{"a":"`, "x"), nil, 0, 413, "limit"},
		"endless bulk documents":   {"POST", "/orders/_bulk_docs", newEndlessBody(`{"docs":[`, `{},`), nil, 0, 413, "100000"},
		"endless bulk bodies":      {"POST", "/orders/_bulk_docs", newEndlessBody(`{"docs":[`, `{"a":"`+strings.Repeat("x", 1<<20)+`"},`), nil, 0, 413, ""},
		"endless keys":             {"POST", "/orders/_all_docs", newEndlessBody(`{"keys":[`, `"",`), nil, 0, 413, "limit"},
		"key count":                {"POST", "/orders/_all_docs", text(`{"keys":[` + strings.Repeat(`0,`, 8e6) + `0]}`), nil, 0, 413, "100000"},
		"bulk get count":           {"POST", "/orders/_bulk_get", text(`{"docs":[` + strings.Repeat(`{},`, 5e6) + `{}]}`), nil, 0, 413, "100000"},
		"document id count": {"POST", "/orders/_changes?filter=_doc_ids", text(`{"doc_ids":[` + strings.Repeat(`"",`, 5e6) + `""]}`),
			nil, 0, 413, "100000"},
		"revs_diff count":  {"POST", "/orders/_revs_diff", text(`{` + joinRepeated(httpapi.MaxBatchLength+1, `"%d":[]`) + `}`), nil, 0, 413, "100000"},
		"nesting":          {"PUT", "/orders/a", text(prefix + `"a":` + strings.Repeat("[", document.MaxDepth) + strings.Repeat("]", document.MaxDepth) + "}"), nil, 0, 400, "256"},
		"id length":        {"PUT", "/orders/" + strings.Repeat("a", document.MaxIDBytes+1), text(prefix + `"a":1}`), nil, 0, 400, fmt.Sprint(document.MaxIDBytes)},
		"channel count":    {"PUT", "/orders/a", text(`{"channels":[` + joinRepeated(document.MaxChannelCount+1, `"%d"`) + `]}`), nil, 0, 400, "256"},
		"channel length":   {"PUT", "/orders/a", text(`{"channels":["` + strings.Repeat("a", document.MaxChannelBytes+1) + `"]}`), nil, 0, 400, "250"},
		"attachment count": {"PUT", "/orders/a", text(prefix + `"_attachments":{` + joinRepeated(1001, `"%d":{"data":""}`) + `}}`), nil, 0, 400, "1000"},
		"path length": {"PUT", "/orders/a?new_edits=false", text(prefix + `"_revisions":{"start":200000,"ids":[` + joinRepeated(revtree.MaxPathLength+1, `"%d"`) + `]}}`),
			nil, 0, 413, "100000"},
		"login size":  {"POST", "/_session", newEndlessBody(`{"name":"`, "x"), nil, 0, 413, "32768"},
		"header size": {"GET", "/orders", nil, http.Header{"X-Padding": {strings.Repeat("x", 300<<10)}}, 0, 431, "Too Large"},
	} {
		t.Run(name, func(t *testing.T) {
			request, err := http.NewRequestWithContext(t.Context(), test.method, hub.URL()+test.path, test.body)
			require.NoError(t, err)
			request.Header = buildBearerHeader(token)
			request.Header.Set("Content-Type", "application/json")
			for key, values := range test.header {
				request.Header[key] = values
			}
			request.ContentLength = max(request.ContentLength, test.contentLength)
			if reply := sendRequest(t, http.DefaultClient, request); reply.status != test.expectedStatus || !strings.Contains(reply.body, test.expectedReason) {
				t.Errorf("response = %d %.300s, expected %d with %q", reply.status, reply.body, test.expectedStatus, test.expectedReason)
			}
		})
	}
}

func checkFrameLimits(t *testing.T, hub *cluster.Node, token string) {
	for name, test := range map[string]struct {
		declaredBytes  uint32
		expectedReason string
	}{
		"declared size above the limit": {protocol.MaxMessageBytes + 1, "exceeds the limit"},
		"expands beyond declared size":  {1024, "decompress"},
	} {
		s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
		s.send(buildHello())
		frame, err := s.framer.AppendFrame(nil, &protocol.Chunk{Data: make([]byte, 16<<20)}, true)
		require.NoError(t, err)
		// The header holds the decompressed length at offset 5 and its own checksum at 13.
		binary.LittleEndian.PutUint32(frame[5:], test.declaredBytes)
		binary.LittleEndian.PutUint32(frame[13:], crc32.Checksum(frame[:13], crc32.MakeTable(crc32.Castagnoli)))
		_, err = s.conn.Write(frame)
		require.NoError(t, err)
		if reason := receiveMessage[*protocol.Close](s).Reason; !strings.Contains(reason, test.expectedReason) {
			t.Errorf("%s: the session ended with %q, expected %q", name, reason, test.expectedReason)
		}
	}
}

// checkQueuedRequestLimit sends large requests, which compress to almost nothing, without reading the replies.
func checkQueuedRequestLimit(t *testing.T, hub *cluster.Node, token string) {
	var result map[string]any
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/large", map[string]any{"channels": []string{"crew-1"}, "text": generateText(4 << 20)}, &result))
	s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
	s.send(buildHello())
	request := &protocol.Request{Items: make([]protocol.RequestItem, 64)}
	for index := range request.Items {
		request.Items[index].ID = "large"
	}
	request.Items[len(request.Items)-1].HaveSet = make([]byte, protocol.MaxControlBytes-4096)
	frame, err := s.framer.AppendFrame(nil, request, true)
	require.NoError(t, err)
	_, _ = s.conn.Write(bytes.Repeat(frame, 100)) // The server may close the connection first.
	start := time.Now()
	_, _ = io.Copy(io.Discard, s.conn)
	if time.Since(start) > rawSessionTimeout/2 {
		t.Error("the server did not end the session")
	}
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil))
}

// checkPushedIDLimit pushes entries that fail, whose ids fill a frame and compress to almost nothing.
func checkPushedIDLimit(t *testing.T, hub *cluster.Node, token string) {
	s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
	s.send(buildPushingHello())
	for index := range 100 {
		changes := buildChanges(t, fmt.Sprint(index, strings.Repeat("x", protocol.MaxControlBytes-4096)), buildState(t, 1, "{}"), true)
		changes.EndsPage, changes.Complete = false, false
		frame, err := s.framer.AppendFrame(nil, changes, true)
		require.NoError(t, err)
		if _, err := s.conn.Write(frame); err != nil {
			break // The server has closed the connection.
		}
	}
	_, _ = io.Copy(io.Discard, s.conn)
}

// checkChannelListLimit stages most of a long list once, and then names it in the Hello of many sessions.
func checkChannelListLimit(t *testing.T, hub *cluster.Node, token string) {
	hello := buildPushingHello()
	hello.HasChannelDigest, hello.RequestedChannels = true, []string{strings.Repeat("00", 32)}
	for index := range 128 {
		s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
		s.send(hello)
		receiveMessage[*protocol.Fetch](s)
		if index == 0 {
			s.send(&protocol.Chunk{StagedTransfer: &protocol.ContentRange{Length: protocol.MaxControlBytes}, Data: make([]byte, protocol.MaxControlBytes-1)})
			receiveMessage[protocol.Message](s)
		}
	}
}

// checkConcurrentRequests sends more large requests at once than fit under the cap.
func checkConcurrentRequests(t *testing.T, hub *cluster.Node, token string) {
	member := compressMember(strings.Repeat("x", 1<<20))
	var group sync.WaitGroup
	defer group.Wait()
	for index := range 16 {
		group.Go(func() {
			path, prefix := "/orders", `{"a":"`
			if index%2 == 0 {
				path, prefix = "/orders/_bulk_docs", `{"docs":[{"a":"`
			}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, hub.URL()+path, strings.NewReader(compressMember(prefix)+strings.Repeat(member, 200)))
			if err != nil {
				t.Error(err)
				return
			}
			request.Header = buildBearerHeader(token)
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Content-Encoding", "gzip")
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusRequestEntityTooLarge && reply.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("POST %s = %s, expected 413 or 503", path, reply.Status)
			}
		})
	}
}

// checkConcurrentFrames sends frames that expand to the largest size on several sessions at once.
func checkConcurrentFrames(t *testing.T, hub *cluster.Node, token string) {
	frame, err := new(protocol.Framer).AppendFrame(nil, &protocol.Documents{
		Unsolicited: true, Documents: []protocol.Document{{ID: "a", Data: make([]byte, protocol.MaxMessageBytes-4096)}},
	}, true)
	require.NoError(t, err)
	var sessions []*rawSession
	for range 16 {
		s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
		s.send(buildHello())
		_, err := s.conn.Write(frame)
		require.NoError(t, err)
		s.send(&protocol.Offers{Complete: true})
		sessions = append(sessions, s)
	}
	for _, s := range sessions {
		receiveMessage[*protocol.Acknowledgement](s)
	}
}

// generateText returns text that does not compress away.
func generateText(length int) string {
	var text strings.Builder
	for text.Len() < length {
		text.WriteString(rand.Text())
	}
	return text.String()
}

func checkStateLimits(t *testing.T, hub *cluster.Node, token string) {
	var failures []map[string]string
	branches := joinRepeated(revtree.MaxLeaves+1, `{"_id":"wide","_rev":"1-%d","channels":["crew-1"]}`)
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", []byte(`{"new_edits":false,"docs":[`+branches+`]}`), &failures))
	if len(failures) != 1 || !strings.Contains(failures[0]["reason"], fmt.Sprint(revtree.MaxLeaves)) {
		t.Errorf("adding one branch too many failed with %.300v, expected one failure that names the limit", failures)
	}

	s := dialRawSession(t, http.DefaultClient, hub.URL(), databaseName, token)
	s.send(buildHello())
	// The limits of a device, and of the decoder.
	for _, entryLimit := range []int{2 * revtree.MaxVersionVectorEntries, revtree.MergeLimitFactor * revtree.MaxVersionVectorEntries} {
		var entries revtree.VersionVector
		for writer := range revtree.WriterID(entryLimit) {
			entries = append(entries, revtree.Dot{Writer: writer + 2, Counter: 1})
		}
		leaf := revtree.Leaf{ID: revtree.NewHashedRevisionID(1, [16]byte{1}), Body: []byte(`{"channels":["crew-1"]}`), Channels: []string{"crew-1"}}
		transfer := revtreetest.EncodeTransfer(leaf, []revtree.RevisionID{leaf.ID}, revtree.Options{Writer: 1}, entries)
		if reason := s.push(fmt.Sprint("summary-", entryLimit), protocol.Document{Kind: protocol.KindTransfer, Data: transfer}); !strings.Contains(reason, "version vector") || !strings.Contains(reason, fmt.Sprint(entryLimit)) {
			t.Errorf("a version vector of %d entries was deferred with %q, expected a reason that names the version vector and its limit", entryLimit+1, reason)
		}
	}
}

func checkLoginLimit(t *testing.T, hub *cluster.Node, _ string) {
	for attempt := 0; ; attempt++ {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, hub.URL()+"/orders", nil)
		require.NoError(t, err)
		request.SetBasicAuth("admin", fmt.Sprint("guess-", attempt))
		reply := sendRequest(t, http.DefaultClient, request)
		if reply.status == http.StatusTooManyRequests && reply.header.Get("Retry-After") != "" && attempt >= auth.MaxFailedLogins {
			return
		}
		if reply.status != http.StatusUnauthorized || attempt > 2*auth.MaxFailedLogins {
			t.Fatalf("attempt %d = %d %s, expected 401 until the limit and then 429", attempt, reply.status, reply.body)
		}
	}
}
