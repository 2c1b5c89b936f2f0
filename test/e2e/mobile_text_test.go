//go:build mobile && linux

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/mobile"
	"github.com/portmere/coppice/test/knownbug"
)

func TestJavaBindingRefusesAnUnpairedSurrogate(t *testing.T) {
	knownbug.ExpectFailure(t, 140, `the result is "stored"`)
	directory := buildJavaBinding(t)
	runTool(t, nil, "javac", "-cp", directory, "-d", directory, filepath.Join("testdata", "mobile", "CutText.java"))
	if result := runTool(t, nil, "java", "-Djava.library.path="+directory, "-cp", directory, "CutText", t.TempDir()); result != mobile.CodeInvalid {
		t.Errorf("the result is %q, expected %q", result, mobile.CodeInvalid)
	}
}
