package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcomeVariable = "KNOWN_BUG_OUTCOME"

// TestUnselected fails in a child process that runs more than TestExpectFailure.
func TestUnselected(t *testing.T) {
	if os.Getenv(testNameVariable) != "" {
		t.Fatal("the child process ran an unselected test")
	}
}

func TestExpectFailure(t *testing.T) {
	if outcome := os.Getenv(outcomeVariable); outcome != "" {
		ExpectFailure(t, 0, "lost edit")
		if outcome != "success" {
			t.Fatal(outcome)
		}
		return
	}
	for outcome, expectedOutput := range map[string]string{
		"lost edit":   "--- SKIP: TestExpectFailure",
		"success":     "the test of bug 0 passes",
		"setup error": "failed without the expected message",
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestExpectFailure$")
		command.Env = append(os.Environ(), outcomeVariable+"="+outcome)
		output, err := command.CombinedOutput()
		if (err == nil) != (outcome == "lost edit") || !strings.Contains(string(output), expectedOutput) {
			t.Errorf("outcome %q: error = %v, output = %s, expected %q", outcome, err, output, expectedOutput)
		}
	}
}
