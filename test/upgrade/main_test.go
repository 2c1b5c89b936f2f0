//go:build upgrade

// Package upgrade runs an earlier release beside the current code. It needs the repository's
// git history, so `make test-upgrade` runs it and `make test` does not.
package upgrade

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
)

// releaseCommits maps each version from which a node can be upgraded to its commit.
var releaseCommits = map[string]string{"0.1.0": "d3e9d77", "0.2.0": "0583429", "0.3.0": "24e8fe3", "0.4.0": "7d896ef", "0.5.0": "5c3bcd0d"}

// oldestSyncingVersion is the first release whose tablets sync with the current code.
const oldestSyncingVersion = "0.4.0"

var releaseVersion = flag.String("release", "0.5.0", "the version to run beside the current code")

func isSyncingRelease() bool { return *releaseVersion >= oldestSyncingVersion }

var releaseBinary, currentBinary string

func TestMain(m *testing.M) {
	flag.Parse()
	directory, err := os.MkdirTemp("", "coppice-upgrade-")
	if err == nil {
		err = buildBinaries(directory)
	}
	exitCode := 1
	if err == nil {
		exitCode = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, err)
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitCode)
}

func buildBinaries(outputDirectory string) (err error) {
	releaseCommit, found := releaseCommits[*releaseVersion]
	if !found {
		return fmt.Errorf("-release is %q, expected a key of %v", *releaseVersion, releaseCommits)
	}
	archivePath := filepath.Join(outputDirectory, "release.tar")
	releaseBinary = filepath.Join(outputDirectory, "coppice-"+releaseCommit)
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--prefix", "release/", "--output", archivePath, releaseCommit},
		{"tar", "-xf", archivePath, "-C", outputDirectory},
		{"go", "build", "-C", filepath.Join(outputDirectory, "release"), "-trimpath", "-buildvcs=false", "-o", releaseBinary, "./cmd/coppice"},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build commit %s, which a shallow clone may lack: %v: %w\n%s", releaseCommit, arguments, err, output)
		}
	}
	currentBinary, err = cluster.BuildBinary(context.Background(), outputDirectory)
	return err
}
