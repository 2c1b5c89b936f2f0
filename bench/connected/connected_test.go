package connected

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestSmallFleetVerifies(t *testing.T) {
	arguments := []string{"-directory", t.TempDir(), "-tablets", "20", "-documents", "20", "-offline-edits", "1", "-duration", "300ms", "-reconnect", "300ms", "-burst", "100ms"}
	require.NoError(t, Command.Run(t.Context(), arguments))
}
