package interop

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
)

func runLostWritesTest(t *testing.T, name string) {
	t.Helper()
	runScript(t, coppice, nil, "--test", "--test-reporter=spec", "--test-timeout=300000", "--test-name-pattern="+name, "javascript/lost_writes.test.js")
}

func TestLivePouchDBPushResendsLostWritesAfterItsNextWrite(t *testing.T) {
	t.Parallel()
	runLostWritesTest(t, "after its next write")
}

func TestIdlePouchDBPushResendsLostWrites(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 132, "the idle push has resent nothing")
	runLostWritesTest(t, "while idle")
}

func TestRxDBKeepsAnEditThatTheServerHasLost(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 131, "the last copy of the edit is erased")
	runLostWritesTest(t, "RxDB keeps its edit")
}
