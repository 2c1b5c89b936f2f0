package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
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
	// The checksums show the edits. The losers are one generation behind at most.
	edited := strings.NewReplacer("loser", "edited loser", `"n":`, `"number":`).Replace(runOnNode(t, hub, 0, "export", database, "--history"))
	runOnNode(t, hub, 0, "create", "copy")
	runCLI(t, 0, edited, "import", "copy", "--config", hub.ConfigPath())
	for name, loser := range map[string]string{database: `"loser"`, "copy": `"edited loser"`} {
		winnerCount := strings.Count(runOnNode(t, hub, 0, "export", name), `"winner"`)
		if loserCount := strings.Count(runOnNode(t, hub, 0, "export", name, "--history"), loser); winnerCount != 12 || loserCount != 12 {
			t.Errorf("%s has %d of the winners and %d of the losers, expected 12 of each", name, winnerCount, loserCount)
		}
	}
}

func TestEditedImportNeverRewritesAnUneditedWinner(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const winner, loser = `"side":"winner"`, `"side":"loser"`
	runOnNode(t, hub, 0, "import", database, "--unedited", writeTemporaryFile(t, formatRevisionLine("a", "fa", winner)+formatRevisionLine("a", "ba", loser)))
	exported := runOnNode(t, hub, 0, "export", database, "--history")
	edited := strings.ReplaceAll(exported, "loser", "edited loser")
	runOnNode(t, hub, 0, "create", "copy")
	for name, expected := range map[string]string{database: exported, "copy": ""} {
		expectText(t, runOnNode(t, hub, 2, "import", name, writeTemporaryFile(t, edited), "--edited"), "line 2", "unedited winner in line 1", "nothing was imported")
		if actual := runOnNode(t, hub, 0, "export", name, "--history"); actual != expected {
			t.Errorf("%s holds %s after a refused import, expected %s", name, actual, expected)
		}
	}

	// Without the winner's line the edit is imported, and a later edit of the winner still supersedes that.
	_, loserLine, _ := strings.Cut(edited, "\n")
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, loserLine), "--edited")
	runOnNode(t, hub, 0, "import", database, "--unedited", writeTemporaryFile(t, formatRevisionLine("a", "cfa", `"side":"completed"`)))
	leaves := runOnNode(t, hub, 0, "export", database, "--history")
	expectText(t, leaves, "edited loser", "completed")
	if leafCount := strings.Count(leaves, `"_id"`); leafCount != 2 {
		t.Errorf("the document has %d leaves, expected 2: %s", leafCount, leaves)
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

func TestBackupWithAnUnverifiedLineIsRefused(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	// The hash is that which CouchDB computes for these members.
	const members = `"_rev":"1-8a13c571b8fea6bf0b79facf569d6e12","status":"open","site":{"city":"Zürich"},"hours":2`
	path := writeTemporaryFile(t, `{"name":"@cloudant/couchbackup"}`+"\n"+`[{"_id":"a",`+members+`},{"_id":"b",`+members+`,"due":"july"}]`)
	expectText(t, runOnNode(t, hub, 2, "import", database, path), `such as "b" in line 2`, "--edited", "nothing was imported")
	expectText(t, runOnNode(t, hub, 0, "import", database, path, "--edited"), "Imported 2 documents", "1 of them were edited")
	expectText(t, runOnNode(t, hub, 0, "export", database), `"_id":"a","_rev":"1-`, `"_id":"b","_rev":"2-`)
}

func TestEditedBackupOfAnotherToolIsRefusedOrKept(t *testing.T) {
	t.Parallel()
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
