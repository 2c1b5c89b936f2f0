package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"testing"
	"time"
)

func TestHistoryExportAndImportKeepRetainedAttachments(t *testing.T) {
	t.Parallel()
	hub, seconds := startHub(t), time.Now().Unix()-60
	formatLine := func(content string) string {
		key, encode := fmt.Appendf(nil, "attachments/retained/%sorder", sha256.Sum256([]byte("pixels"))), base64.StdEncoding.EncodeToString
		return fmt.Sprintf(`{"_retained":{"key":%q,"time":%d,"data":%q}}`, encode(key), seconds, encode([]byte(content)))
	}
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, `{"_id":"order"}`+"\n"+formatLine("pixels")))
	expectText(t, runOnNode(t, hub, 0, "export", database, "--history"), formatLine("pixels"))
	expectText(t, runOnNode(t, hub, 2, "import", database, writeTemporaryFile(t, formatLine("other"))), "line 1", "SHA-256")
	expectText(t, runOnNode(t, hub, 2, "import", database, writeTemporaryFile(t, `{"_retained":5}`)), "line 1", "malformed")
}
