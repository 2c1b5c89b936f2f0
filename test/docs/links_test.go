// Package docs checks the repository's Markdown pages.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

var (
	codeBlockPattern    = regexp.MustCompile("(?ms)^```.*?^```")
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	for _, directory := range []string{"../..", "../../docs", "../../journal", "../format/testdata"} {
		pages, err := filepath.Glob(filepath.Join(directory, "*.md"))
		if len(pages) == 0 {
			t.Fatalf("directory %s has no Markdown page (error: %v)", directory, err)
		}
		for _, page := range pages {
			checkLinks(t, page)
		}
	}
}

func checkLinks(t *testing.T, page string) {
	t.Helper()
	for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		target, anchor := page, link[2]
		if link[1] != "" {
			target = filepath.Join(filepath.Dir(page), link[1])
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s has a broken link: %v", page, err)
		} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
			t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
		}
	}
}

// listAnchors returns the anchors that GitHub generates for the headings of page.
func listAnchors(t *testing.T, page string) []string {
	t.Helper()
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

// readProse returns the text of page without its code blocks.
func readProse(t *testing.T, page string) string {
	t.Helper()
	content, err := os.ReadFile(page)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}
