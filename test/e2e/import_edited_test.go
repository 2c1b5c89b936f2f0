package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// formatRevisionLine returns a line whose path has one hash for each letter of hashes, newest first.
func formatRevisionLine(id, hashes, members string) string {
	return fmt.Sprintf(`{"_id":%q,"_revisions":{"start":%d,"ids":["%s"]},%s}`+"\n", id, len(hashes), strings.Join(strings.Split(hashes, ""), `","`), members)
}

func TestEditedImportKeepsEveryWinner(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	var lines strings.Builder
	for index := range 12 {
		id := fmt.Sprint("order-", index)
		lines.WriteString(formatRevisionLine(id, "fa", fmt.Sprint(`"side":"winner","n":`, index)) + formatRevisionLine(id, "ba", `"side":"loser"`))
	}
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, lines.String()), "--edited")
	// The checksums single out the losers, which are one generation behind at most.
	edited := strings.ReplaceAll(runOnNode(t, hub, 0, "export", database, "--history"), "loser", "edited loser")
	runOnNode(t, hub, 0, "create", "copy")
	runCLI(t, 0, edited, "import", "copy", "--config", hub.ConfigPath())
	for name, loser := range map[string]string{database: `"loser"`, "copy": `"edited loser"`} {
		winnerCount := strings.Count(runOnNode(t, hub, 0, "export", name), `"winner"`)
		if loserCount := strings.Count(runOnNode(t, hub, 0, "export", name, "--history"), loser); winnerCount != 12 || loserCount != 12 {
			t.Errorf("%s has %d of the winners and %d of the losers, expected 12 of each", name, winnerCount, loserCount)
		}
	}
}

func TestEditedImportRefusesToReviveADeletedDocument(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	path := writeTemporaryFile(t, `{"_id":"first"}`+"\n"+formatRevisionLine("a", "ba", `"status":"open"`)+formatRevisionLine("a", "cba", `"_deleted":true`))
	expectText(t, runOnNode(t, hub, 2, "import", database, path, "--edited"), "line 2", "line 3 supersedes it", "nothing was imported")
	if stored := runOnNode(t, hub, 0, "export", database, "--history"); stored != "" {
		t.Errorf("a refused import has stored %s", stored)
	}
}

func TestEditedBackupOfAnotherToolIsRefusedOrKept(t *testing.T) {
	knownbug.ExpectFailure(t, 16, "the edit of the backup is lost")
	hub := startHub(t)
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, formatRevisionLine("a", "cba", `"due":"june"`)), "--unedited")
	runOnNode(t, hub, 0, "create", "staging")
	backup := `{"name":"@cloudant/couchbackup","version":"2.11.12","mode":"full"}` + "\n" + formatRevisionLine("a", "ba", `"due":"july"`)
	if clustertest.NewCommand(t, "import", "staging", writeTemporaryFile(t, backup), "--config", hub.ConfigPath()).Run() != nil {
		return
	}
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", map[string]string{"source": "staging", "target": database}, nil))
	if leaves := runOnNode(t, hub, 0, "export", database, "--history"); !strings.Contains(leaves, "july") {
		t.Errorf("the edit of the backup is lost; the leaves are %s", leaves)
	}
}
