package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

var (
	readmeLinePattern      = regexp.MustCompile(`(?m)^- (\d+): `)
	issueRowPattern        = regexp.MustCompile(`(?m)^\| (\d+) \|`)
	untestedRowPattern     = regexp.MustCompile(`(?m)^\| (\d+) \|[^|]*No test \|`)
	expectedFailurePattern = regexp.MustCompile(`knownbug\.ExpectFailure\(t, (\d+),`)
)

// listBugNumbers returns the sorted, distinct first groups of pattern in the files at paths.
func listBugNumbers(t *testing.T, pattern *regexp.Regexp, paths ...string) (numbers []string) {
	t.Helper()
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range pattern.FindAllSubmatch(content, -1) {
			numbers = append(numbers, string(match[1]))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func TestKnownIssuesMatchTheReadmeAndTheExpectedFailures(t *testing.T) {
	const page = "../../docs/known-issues.md"
	rows := listBugNumbers(t, issueRowPattern, page)
	if lines := listBugNumbers(t, readmeLinePattern, "../../README.md"); !slices.Equal(lines, rows) {
		t.Errorf("the README lists the bugs %v, expected %v", lines, rows)
	}

	var testFiles []string
	require.NoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == ".git" || entry.Name() == "node_modules") && entry.IsDir() {
			return fs.SkipDir
		} else if strings.HasSuffix(path, "_test.go") {
			testFiles = append(testFiles, path)
		}
		return err
	}))
	untested := listBugNumbers(t, untestedRowPattern, page)
	expected := slices.DeleteFunc(rows, func(number string) bool { return slices.Contains(untested, number) })
	if marked := listBugNumbers(t, expectedFailurePattern, testFiles...); !slices.Equal(marked, expected) {
		t.Errorf("the bugs %v have expected failures, expected %v", marked, expected)
	}
}
