package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestImportOfAHistorySupersedesPrunedRevisions(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const live, deleted = `"channels":["crew-1"]`, `"_deleted":true`
	putRevision := func(name, id, hashes, members string) {
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/"+name+"/"+id+"?new_edits=false", []byte(formatRevisionLine(id, hashes, members)), nil))
	}
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/_revs_limit", 2, nil))
	putRevision(database, "live", "edcba", live)
	putRevision(database, "deleted", "edcba", deleted)
	putRevision(database, "conflict", "edcba", live)
	putRevision(database, "conflict", "zyxwa", live)
	lines := strings.Split(strings.TrimSpace(runOnNode(t, hub, 0, "export", database, "--history")), "\n")
	for _, name := range []string{"forward", "reversed"} {
		runOnNode(t, hub, 0, "create", name)
		runCLI(t, 0, strings.Join(lines, "\n"), "import", name, "--config", hub.ConfigPath())
		for _, id := range []string{"live", "deleted", "conflict"} {
			putRevision(name, id, "ba", live)
		}
		if leaves := runOnNode(t, hub, 0, "export", name, "--history"); strings.Count(leaves, `"_id"`) != len(lines) {
			t.Errorf("%s: a pruned revision is a leaf again, expected %d leaves: %s", name, len(lines), leaves)
		}
		slices.Reverse(lines)
	}
}

func TestImportOfAPartialHistorySupersedesPrunedRevisions(t *testing.T) {
	hub := startHub(t)
	const live = `"channels":["crew-1"]`
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/_revs_limit", 2, nil))
	runOnNode(t, hub, 0, "import", database, "--unedited", writeTemporaryFile(t, formatRevisionLine("a", "edcba", live)+formatRevisionLine("a", "wa", live)))
	winnerLine, _, _ := strings.Cut(runOnNode(t, hub, 0, "export", database, "--history"), "\n")
	runOnNode(t, hub, 0, "create", "copy")
	for _, line := range []string{winnerLine, formatRevisionLine("a", "ba", live)} {
		runOnNode(t, hub, 0, "import", "copy", "--unedited", writeTemporaryFile(t, line))
	}
	if leaves := runOnNode(t, hub, 0, "export", "copy", "--history"); strings.Count(leaves, `"_id"`) != 1 {
		t.Errorf("a pruned revision is a leaf again, expected 1 leaf: %s", leaves)
	}
}
