//go:build mobile && linux

package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/mobile"
)

func TestJavaBindingRefusesAnUnpairedSurrogate(t *testing.T) {
	directory := buildJavaBinding(t)
	runTool(t, nil, "javac", "-cp", directory, "-d", directory, filepath.Join("testdata", "mobile", "CutText.java"))
	var refusals string
	for name := range strings.FieldsSeq("body id attachment type selector index field") {
		refusals += name + " " + mobile.CodeInvalid + "\n"
	}
	expected := refusals + refusals + "unchanged true"
	if output := runTool(t, nil, "java", "-Djava.library.path="+directory, "-cp", directory, "CutText", t.TempDir()); output != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", output, expected)
	}
}
