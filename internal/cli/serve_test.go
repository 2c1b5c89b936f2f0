package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/server/address"
	"github.com/portmere/coppice/test/require"
)

// statReader is an empty input whose Read stores the result of os.Stat(path) in statError.
type statReader struct {
	path      string
	statError error
}

func (r *statReader) Read([]byte) (int, error) {
	_, r.statError = os.Stat(r.path)
	return 0, io.EOF
}

// Bug 2010: a blocking read that starts before the node has a timer can pause the process for 60 s.
func TestServeReadsStdinOnlyAfterNodeIsOpen(t *testing.T) {
	dataDirectory := t.TempDir()
	stdin := &statReader{path: filepath.Join(dataDirectory, address.URLFileName)}
	root := newRootCommand(&globalOptions{})
	root.SetArgs([]string{"serve", "--data", dataDirectory, "--listen", "127.0.0.1:0", "--exit-on-stdin-close"})
	root.SetIn(stdin)
	root.SetErr(io.Discard)
	require.NoError(t, root.ExecuteContext(t.Context()))
	if stdin.statError != nil {
		t.Fatalf("serve read standard input before it published its URL: %v", stdin.statError)
	}
}
