// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// testNameVariable holds the name of the test that a child process runs unmarked.
const testNameVariable = "KNOWN_BUG_TEST"

// ExpectFailure marks t as the test of a bug in docs/known-issues.md. It runs the test in a child
// process, and skips t if the child fails with expectedMessage in its output. Any other result fails t.
// Call it before the test's setup, and outside any synctest bubble.
func ExpectFailure(t *testing.T, bugNumber int, expectedMessage string) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		return
	}
	output, err := buildChildCommand(t).CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the test of bug %d passes: remove ExpectFailure and the known issue", bugNumber)
	case !strings.Contains(string(output), expectedMessage):
		t.Fatalf("the test of bug %d failed without the expected message %q: %v\n%s", bugNumber, expectedMessage, err, output)
	}
	t.Skipf("known bug %d: %s", bugNumber, expectedMessage)
}

// buildChildCommand returns a command that runs only t, with the package's own flags and the remaining timeout.
func buildChildCommand(t *testing.T) *exec.Cmd {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := []string{"-test.run=" + pattern}
	flag.Visit(func(setFlag *flag.Flag) {
		if !strings.HasPrefix(setFlag.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", setFlag.Name, setFlag.Value))
		}
	})
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), testNameVariable+"="+t.Name())
	return command
}
