package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestLoadCorpusSplitsTheHistoryWhereEnoughFilesChange(t *testing.T) {
	directory := t.TempDir()
	callGit := func(arguments ...string) {
		_, err := runGit(t.Context(), directory, "", append([]string{"-c", "user.name=test", "-c", "user.email=test@example.com"}, arguments...)...)
		require.NoError(t, err)
	}
	callGit("init")
	for _, files := range []map[string]string{
		{"a.json": `{"a": 1}`, "b.json": `[1]`, "c.json": `{"c": 1}`, "d.json": `{"d": 1}`, "invalid.json": `{`, "other.txt": `1`},
		{"c.json": `{"c": 2}`},
		{"a.json": `{"a": 2}`, "late.json": `{}`},
		{"a.json": `{ "a": 2 }`, "b.json": `[1, 2]`},
		{"a.json": `{"a": 3}`},
	} {
		for name, content := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		callGit("add", ".")
		callGit("commit", "--message", "Edit files")
	}
	corpus, err := LoadCorpus(t.Context(), directory, "*.json")
	require.NoError(t, err)
	// Two of six files change after the third commit, and one after the fourth.
	expected := map[string]bool{
		`[{"a":1} {"a":2}] [{"a":3}]`: true, `[[1]] [[1,2]]`: true, `[{"c":1} {"c":2}] []`: true, `[{"d":1}] []`: true, `[{}] []`: true,
	}
	for _, file := range corpus {
		if text := fmt.Sprintf("%s %s", file.base, file.missed); !expected[text] || len(corpus) != len(expected) {
			t.Errorf("one of %d files has the versions %s, expected %v", len(corpus), text, expected)
		}
	}
}
