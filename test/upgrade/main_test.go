//go:build upgrade

// Package upgrade runs the previous release beside the current code. It needs the repository's
// git history, so `make test-upgrade` runs it and `make test` does not.
package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
)

// releaseCommit is the oldest version with which the current code must sync.
const releaseCommit = "d3e9d77"

var releaseBinary, currentBinary string

func TestMain(m *testing.M) {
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
