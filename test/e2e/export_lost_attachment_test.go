package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

func TestExportWritesEveryDocumentOnceDespiteLostAttachments(t *testing.T) {
	t.Parallel()
	const documentCount = 1100
	hub := startHub(t)
	buildPhoto := func(index int) []byte { return []byte(strings.Repeat(fmt.Sprint(index, " "), 50_000)) }
	var input strings.Builder
	for index := range documentCount {
		attachments := ""
		if index%350 < 2 {
			attachments = fmt.Sprintf(`,"_attachments":{"a/b.jpg":{"data":%q}}`, base64.StdEncoding.EncodeToString(buildPhoto(index)))
		}
		fmt.Fprintf(&input, `{"_id":"order/\"%04d"%s}`+"\n", index, attachments)
	}
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, input.String()))
	for _, index := range []int{1, 351, 1050} {
		paths, err := filepath.Glob(filepath.Join(hub.Config.Data, "blobs", "*", "??", fmt.Sprintf("%x", sha256.Sum256(buildPhoto(index)))))
		require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	}
	for _, flag := range []string{"--history=false", "--history"} {
		path := filepath.Join(t.TempDir(), "export")
		runOnNode(t, hub, 7, "export", database, path, flag)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		text := string(content)
		for index := range documentCount {
			if count := strings.Count(text, fmt.Sprintf(`{"_id":"order/\"%04d"`, index)); count != 1 {
				t.Fatalf("export %s has %d lines of document %d, expected 1", flag, count, index)
			}
		}
		if stubCount, dataCount := strings.Count(text, `"stub":true`), strings.Count(text, `"data":`); stubCount != 3 || dataCount != 5 {
			t.Errorf("export %s has %d stubs and %d attachments with data, expected 3 and 5", flag, stubCount, dataCount)
		}
	}
}

func TestExportCompletesAfterFindingSeveralDamagedAttachmentsOfOneDocument(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	var attachments []string
	for _, name := range []string{"a", "b", "c", "d"} {
		attachments = append(attachments, fmt.Sprintf(`%q:{"data":%q}`, name, strings.Repeat(name, 800_000)))
	}
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, `{"_id":"order","_attachments":{`+strings.Join(attachments, ",")+"}}\n"))
	paths, err := filepath.Glob(filepath.Join(hub.Config.Data, "blobs", "*", "??", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[500_000:500_512])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	path := filepath.Join(t.TempDir(), "export")
	runOnNode(t, hub, 7, "export", database, path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	expectText(t, string(content), `"_id":"order"`)
}

func TestImportStoresALostAttachmentAsMissing(t *testing.T) {
	t.Parallel()
	source, lost, intact := startHub(t), strings.Repeat("lost", 50_000), base64.StdEncoding.EncodeToString([]byte("intact"))
	line := fmt.Sprintf(`{"_id":"order","status":"open","_attachments":{"intact":{"data":%q},"lost":{"data":%q}}}`, intact, base64.StdEncoding.EncodeToString([]byte(lost)))
	runOnNode(t, source, 0, "import", database, writeTemporaryFile(t, line))
	paths, err := filepath.Glob(filepath.Join(source.Config.Data, "blobs", "*", "??", fmt.Sprintf("%x", sha256.Sum256([]byte(lost)))))
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	exportLine := func(n *cluster.Node, flag string) string {
		path := filepath.Join(t.TempDir(), "export")
		runOnNode(t, n, 7, "export", database, path, flag)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	expected := exportLine(source, "--history=false")
	expectText(t, expected, intact)
	for _, flag := range []string{"--history=false", "--history"} {
		exported := exportLine(source, flag)
		target := startHub(t)
		runOnNode(t, target, 0, "import", database, writeTemporaryFile(t, exported))
		if actual := exportLine(target, "--history=false"); actual != expected {
			t.Errorf("after export %s, the target has %s, expected %s", flag, actual, expected)
		}
		target = startHub(t)
		runOnNode(t, target, 0, "import", database, writeTemporaryFile(t, strings.Replace(exported, `"open"`, `"done"`, 1)))
		expectText(t, exportLine(target, flag), `"done"`, intact, `"content_lost":true`)
	}
}
