package interop

import (
	"testing"

	"github.com/portmere/coppice/internal/cluster"
)

func TestConsoleResolution(t *testing.T) {
	t.Parallel()
	hub := startNode(t, "hub-east", "hub", func(*cluster.Node) {})
	runJavaScriptTests(t, newCoppiceServer(hub), "console_resolution.test.js")
	runJavaScriptTests(t, newCoppiceServer(hub), "console_rebase.test.js")
}

func TestConsoleInbox(t *testing.T) {
	t.Parallel()
	hub := startNode(t, "hub-west", "hub", func(*cluster.Node) {})
	runJavaScriptTests(t, newCoppiceServer(hub), "console_inbox.test.js", "SCREENSHOT_DIRECTORY="+*screenshotDirectory)
}

func TestConsoleKeepsACorrectionInOneOfTwoLosers(t *testing.T) {
	t.Parallel()
	hub := startNode(t, "hub-central", "hub", func(*cluster.Node) {})
	runJavaScriptTests(t, newCoppiceServer(hub), "console_related_losers.test.js")
}
