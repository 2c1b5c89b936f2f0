package httpapi

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/md5" //nolint:gosec // CouchDB's attachment digest
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/require"
)

var attachmentBytes = flag.Int64("attachment-bytes", 48<<20, "size of the attachment in TestAttachmentsAreStreamed")

func compressText(t *testing.T, text string) string {
	t.Helper()
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.String()
}

func formatDigest(content string) string {
	return string(document.AppendDigest(nil, md5.Sum([]byte(content)))) //nolint:gosec // see the import
}

func TestStandaloneAttachments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	first := s.put("/db/d/dir//../a", "0123456789", "Content-Type", "text/html")
	s.get("/db/d").check("_attachments", `{"dir//../a":{"content_type":"text/html","digest":"`+formatDigest("0123456789")+`","length":10,"revpos":1,"stub":true}}`)
	response := s.get("/db/d/dir//../a")
	expectEqual(t, "response", fmt.Sprintln(response.body, response.header.Get("Content-Type"), response.header.Get("Content-Security-Policy")), "0123456789 text/html sandbox\n")
	expectEqual(t, "range", s.expect(206, "GET", "/db/d/dir//../a", "", "Range", "bytes=2-4").body, "234")
	s.expect(416, "GET", "/db/d/dir//../a", "", "Range", "bytes=20-")
	s.expect(304, "GET", "/db/d/dir//../a", "", "If-None-Match", response.header.Get("ETag"))

	s.expect(409, "PUT", "/db/d/b", "x")
	s.expect(400, "PUT", "/db/d/b?rev="+first, "x", "Content-MD5", formatDigest("y")[4:]).check("error", "content_md5_mismatch")
	second := s.put("/db/d/b?rev="+first, compressText(t, "zipped"), "Content-Encoding", "gzip")
	expectEqual(t, "decoded attachment", s.get("/db/d/b").body, "zipped")
	expectEqual(t, "unchanged attachment of a superseded revision", s.get("/db/d/dir//../a?rev="+first).body, "0123456789")
	third := s.put("/db/d/b?rev="+second, "replaced")
	s.expect(404, "GET", "/db/d/b?rev="+second, "")
	s.expect(404, "DELETE", "/db/d/absent?rev="+third, "")
	s.expect(200, "DELETE", "/db/d/b?rev="+third, "")
	s.expect(404, "GET", "/db/d/b", "").check("reason", "Document is missing attachment")
	s.get("/db/d/dir//../a")
}

func TestInlineAttachmentsAndStubs(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	first := s.put("/db/d", `{"_attachments":{"old":{"data":"b2xk"},"empty":{"data":""}}}`)
	s.expect(412, "PUT", "/db/d?rev="+first, `{"_attachments":{"absent":{"stub":true}}}`).check("error", "missing_stub")
	s.put("/db/d?rev="+first, `{"_attachments":{"new":{"data":"bmV3cw==","revpos":1},"old":{"stub":true},"empty":{"stub":true}}}`)
	s.get("/db/d?attachments=true").check("_attachments.old.data", "b2xk").check("_attachments.empty.data", "").check("_attachments.new.revpos", "2")
	s.get("/db/d?atts_since=[%22"+first+"%22]").check("_attachments.old.stub", "true").check("_attachments.new.data", "bmV3cw==")
	s.get("/db/d?atts_since=[%221-unrelated%22,%229-future%22]").check("_attachments.old.data", "b2xk")
	s.get("/db/_all_docs?include_docs=true&attachments=true").check("rows.0.doc._attachments.old.data", "b2xk")
	s.get("/db/_changes?include_docs=true&attachments=true").check("results.0.doc._attachments.old.data", "b2xk")
	s.expect(200, "POST", "/db/_bulk_get?attachments=true", `{"docs":[{"id":"d","atts_since":["`+first+`"]},{"id":"d"}]}`).
		check("results.*.docs.0.ok._attachments.old.data", "- b2xk")
}

func buildRelatedBody(parts ...string) string {
	return "--b\r\n\r\n" + strings.Join(parts, "\r\n--b\r\n\r\n") + "\r\n--b--"
}

func readParts(t *testing.T, contentType, body string) (types, contents []string) {
	t.Helper()
	_, parameters, err := mime.ParseMediaType(contentType)
	require.NoError(t, err)
	if !strings.HasSuffix(body, parameters["boundary"]+"--") {
		t.Errorf("multipart body ends with %q, expected the closing delimiter", body[len(body)-10:])
	}
	reader := multipart.NewReader(strings.NewReader(body), parameters["boundary"])
	for part, err := reader.NextPart(); err != io.EOF; part, err = reader.NextPart() {
		require.NoError(t, err)
		content, err := io.ReadAll(part)
		require.NoError(t, err)
		types, contents = append(types, part.Header.Get("Content-Type")), append(contents, string(content))
	}
	return types, contents
}

func TestMultipartAttachments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const related = `multipart/related; boundary="b"`
	compressed := compressText(t, "first part")
	documentPart := `{"_rev":"2-x","_attachments":{"z":{"follows":true,"revpos":1,"encoding":"gzip","digest":"` + formatDigest(compressed) +
		`"},"a":{"follows":true,"length":11,"digest":"` + formatDigest("second part") + `"}}}`
	complete := buildRelatedBody(documentPart, compressed, "second part")
	for _, invalid := range []string{
		buildRelatedBody(documentPart, "second part", compressed), buildRelatedBody(documentPart, compressed),
		buildRelatedBody(documentPart, compressed, "SECOND PART"), buildRelatedBody(documentPart, compressed, "short"),
		complete[:len(complete)-10], "",
	} {
		s.expect(400, "PUT", "/db/d?new_edits=false", invalid, "Content-Type", related)
	}
	s.expect(404, "GET", "/db/d", "")
	s.put("/db/d?new_edits=false", complete, "Content-Type", related)
	s.get("/db/d").check("_attachments.z.revpos", "1").check("_attachments.a.revpos", "2").check("_attachments.z.digest", formatDigest("first part"))

	response := s.get("/db/d?attachments=true", "Accept", multipartRelated)
	_, contents := readParts(t, response.header.Get("Content-Type"), response.body)
	expectEqual(t, "attachment parts", strings.Join(contents[1:], ","), "second part,first part")

	s.putPath("d", "", "y")
	response = s.get("/db/d?open_revs=[%222-x%22,%221-y%22,%223-q%22]", "Accept", multipartMixed)
	types, contents := readParts(t, response.header.Get("Content-Type"), response.body)
	expectEqual(t, "JSON parts", strings.Join(append(types[1:], contents[1:]...), "|"), `application/json|application/json; error="true"|{"_id":"d","_rev":"1-y"}|{"missing":"3-q"}`)
	_, contents = readParts(t, types[0], contents[0])
	expectEqual(t, "nested attachment parts", strings.Join(contents[1:], ","), "second part,first part")
}

// TestAttachmentsAreStreamed is not parallel, because it counts the allocations of the process.
//
//nolint:bodyclose // see openRequest
func TestAttachmentsAreStreamed(t *testing.T) {
	s := startTestServer(t)
	s.get("/db")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sent, received := sha256.New(), sha256.New()
	content := io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), *attachmentBytes), sent)
	expectEqual(t, "status", s.openRequest("PUT", "/db/d/large", content).StatusCode, 201)
	_, err := io.Copy(received, s.openRequest("GET", "/db/d/large", nil).Body)
	require.NoError(t, err)
	expectEqual(t, "SHA-256", fmt.Sprintf("%x", received.Sum(nil)), fmt.Sprintf("%x", sent.Sum(nil)))

	inline := bufio.NewReader(s.openRequest("GET", "/db/d?attachments=true", nil).Body)
	for text := ""; text != `data"` && err == nil; {
		text, err = inline.ReadString('"')
	}
	_, _ = inline.Discard(len(`:"`))
	received.Reset()
	_, err = io.Copy(received, base64.NewDecoder(base64.StdEncoding, io.LimitReader(inline, (*attachmentBytes+2)/3*4)))
	require.NoError(t, err)
	expectEqual(t, "SHA-256 of inline data", fmt.Sprintf("%x", received.Sum(nil)), fmt.Sprintf("%x", sent.Sum(nil)))

	runtime.ReadMemStats(&after)
	allocated := int64(after.TotalAlloc - before.TotalAlloc)
	t.Logf("allocated %d bytes for an attachment of %d bytes", allocated, *attachmentBytes)
	if allocated > *attachmentBytes/2 {
		t.Errorf("allocated %d bytes, expected under half of the attachment's %d", allocated, *attachmentBytes)
	}
}

func TestDiskUseIncludesAttachments(t *testing.T) {
	t.Parallel()
	const length = 1 << 20
	s := startTestServer(t)
	s.put("/db/d/photo", strings.Repeat("x", length), "Content-Type", "image/jpeg")
	for path, pattern := range map[string]string{"/db": `"file":(\d+)`, "/_status": `"disk_bytes":(\d+)`, "/metrics": `\ncoppice_disk_bytes (\S+)`} {
		reported, err := strconv.ParseFloat(regexp.MustCompile(pattern).FindStringSubmatch(s.get(path).body)[1], 64)
		require.NoError(t, err)
		if reported < length || reported > 2*length {
			t.Errorf("%s reports %.0f bytes, expected %d to %d", path, reported, length, 2*length)
		}
	}
}
