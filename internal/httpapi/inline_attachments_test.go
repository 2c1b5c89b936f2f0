package httpapi

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

// generatePhoto returns content whose base64 has every character, and is longer than a read.
func generatePhoto(seed byte) (content, encoded string) {
	data := make([]byte, 100_001)
	for index := range data {
		data[index] = byte(index*7/3) + seed
	}
	return string(data), base64.StdEncoding.EncodeToString(data)
}

func TestBulkLimitExcludesInlineAttachments(t *testing.T) {
	t.Parallel()
	s := openTestServer(t, t.TempDir(), Options{maxBulkDocumentBytes: 256 << 10})
	s.expect(201, "PUT", "/db", "")
	escapers := []*strings.Replacer{strings.NewReplacer(), strings.NewReplacer("/", `\/`, "+", `\u002B`), strings.NewReplacer("A", `\r\nA`, "B", ` \tB`)}
	var members, contents []string
	for index, escaper := range escapers {
		content, encoded := generatePhoto(byte(index))
		members = append(members, fmt.Sprintf(`"a\"}%d" : { "data" : "%s", "content_type":"image/jpeg" }`, index, escaper.Replace(encoded)))
		contents = append(contents, content)
	}
	_, text := generatePhoto(9)
	// Only the members of _attachments are attachments.
	other := `{"_id":"other","channels":["x"],"notes":{"a":{"data":"` + text + `"}},"list":[{"_attachments":{"a":{"data":"AA=="}}}]}`
	body := `{"docs":[` + other + `,{"_attachments":{"small":{"data":"aGk="},` + strings.Join(members, ",") + `},"channels":["x"],"_id":"order"}]}`
	recorder := httptest.NewRecorder()
	s.withChannels("crew", "x").serveDirectly(recorder, "POST", "/db/_bulk_docs", iotest.HalfReader(strings.NewReader(body)))
	expectEqual(t, "status", recorder.Code, 201)
	for index, content := range contents {
		response := s.get(fmt.Sprintf("/db/order/a%%22%%7D%d", index))
		expectEqual(t, "equal content", response.body == content && response.header.Get("Content-Type") == "image/jpeg", true)
	}
	expectEqual(t, "small attachment", s.get("/db/order/small").body, "hi")
	s.get("/db/other").check("notes.a.data", text)

	for _, invalid := range []string{text[1:] + `"}}}]}`, text[:50_000] + "*" + text[50_001:] + `"}}}]}`, `\x` + text + `"}}}]}`, "\n" + text + `"}}}]}`, text} {
		s.expect(400, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"invalid","_attachments":{"a":{"data":"`+invalid)
	}
	s.expect(404, "GET", "/db/invalid", "")
}

func TestUnfinishedInlineAttachmentHoldsNoRequestMemory(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	measure := interruptingReader(func() { expectEqual(t, "reserved bytes", s.server.budget.usedBytes.Load(), 0) })
	start := `{"docs":[{"channels":["x"],"_attachments":{"a":{"data":"` + strings.Repeat("AAAA", 1<<20)
	recorder := httptest.NewRecorder()
	s.withChannels("crew", "x").serveDirectly(recorder, "POST", "/db/_bulk_docs", io.MultiReader(strings.NewReader(start), measure, strings.NewReader(`"}}}]}`)))
	expectEqual(t, "status", recorder.Code, 201)
}
