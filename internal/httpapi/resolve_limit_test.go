package httpapi

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/knownbug"
)

func TestResolutionOfLeavesWithMoreAttachmentsThanOneRevisionHolds(t *testing.T) {
	knownbug.ExpectFailure(t, 95, "status 413, expected 201")
	s := startTestServer(t)
	for _, hash := range []string{"a", "b"} {
		attachments := make([]string, document.MaxAttachmentCount/2+1)
		for index := range attachments {
			attachments[index] = fmt.Sprintf(`"%s-%d":{"data":%q}`, hash, index, base64.StdEncoding.EncodeToString([]byte(hash)))
		}
		s.putPath("order", `"_attachments":{`+strings.Join(attachments, ",")+`},`, hash, "r")
	}
	s.expect(201, "POST", "/db/_resolve/order", `{"leaves":["2-a","2-b"]}`)
}
