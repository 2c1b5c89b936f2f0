//go:build mobile && linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func runTool(t *testing.T, environment []string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", arguments[0], err, output)
	}
	return strings.TrimSpace(string(output))
}

// buildJavaBinding does for the JDK of this machine what `gomobile bind` does for Android.
// The result holds the library, and the classes of the binding and of testdata/mobile.
func buildJavaBinding(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	runTool(t, nil, "go", "tool", "gobind", "-lang=go,java", "-outdir="+directory, "github.com/portmere/coppice/mobile")
	source := filepath.Join(directory, "src", "gobind")
	androidFiles, err := filepath.Glob(filepath.Join(source, "*_android.*"))
	require.NoError(t, err)
	for _, path := range androidFiles {
		if filepath.Ext(path) != ".h" { // the suffix is a build constraint
			require.NoError(t, os.Rename(path, strings.Replace(path, "_android.", "_linux.", 1)))
		}
	}
	testdata, err := filepath.Abs(filepath.Join("testdata", "mobile"))
	require.NoError(t, err)
	javac, err := exec.LookPath("javac")
	require.NoError(t, err)
	javac, err = filepath.EvalSymlinks(javac)
	require.NoError(t, err)
	runTool(t, nil, "go", "-C", source, "mod", "init", "gobind")
	runTool(t, nil, "go", "-C", source, "work", "init", ".", filepath.Join(testdata, "..", "..", "..", ".."))
	runTool(t, nil, "ar", "rc", filepath.Join(directory, "liblog.a")) // the binding links to Android's
	runTool(t, []string{
		"CGO_ENABLED=1", "CGO_LDFLAGS=-L" + directory,
		// The JDK declares a parameter of AttachCurrentThread with another pointer type than Android does.
		fmt.Sprintf("CGO_CFLAGS=-O2 -Wno-incompatible-pointer-types -D__GOBIND_ANDROID__ -I%s -I%s -I%[2]s/linux", testdata, filepath.Join(javac, "..", "..", "include")),
	}, "go", "-C", source, "build", "-tags=javabinding", "-buildmode=c-shared", "-o", filepath.Join(directory, "libgojni.so"))

	generated, err := filepath.Glob(filepath.Join(directory, "java", "*", "*.java"))
	require.NoError(t, err)
	for _, path := range generated {
		if content, err := os.ReadFile(path); err != nil || strings.Contains(string(content), "// skipped") {
			t.Errorf("gobind has skipped a declaration of %s, or it is unreadable: %v", filepath.Base(path), err)
		}
	}
	runTool(t, nil, append([]string{"javac", "-encoding", "UTF-8", "-d", directory, "-sourcepath", testdata, filepath.Join(testdata, "FieldApp.java")}, generated...)...)
	return directory
}

func TestJavaAppWorksOfflineAndSyncs(t *testing.T) {
	directory, hub := buildJavaBinding(t), startSecuredHub(t)
	arguments := []string{"java", "-Djava.library.path=" + directory, "-cp", directory, "FieldApp", t.TempDir()}
	for _, name := range []string{"first", "second", "stolen"} {
		arguments = append(arguments, issueEnrollment(t, hub, name))
	}
	runOnNode(t, hub, 0, "credential", "revoke", "stolen")
	output := runTool(t, nil, arguments...)
	t.Log(output)
	expectText(t, output, "passed")
	expectText(t, runOnNode(t, hub, 0, "get", database, "job-1"), `"_rev": "3-`, `"status": "done"`, `"due": 1`, "Tromsø 🔧", "pump.jpg")
}
