package replicate

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// A resumed session with the second server would end with errOutgrownResumption, and repeat the round without end.
func TestLeavingAPartialServerDoesNotResumeTheNextSession(t *testing.T) {
	for sessionErr, expectsResumption := range map[error]bool{errPartialServer: false, io.ErrUnexpectedEOF: true} {
		bubbletest.Run(t, func(t *testing.T) {
			opened, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
			require.NoError(t, err)
			defer opened.Close()
			database, err := opened.CreateDatabase("orders")
			require.NoError(t, err)
			options := ClientOptions{Options: Options{Handle: database.WithAccess(store.FullAccess)}}
			flag := loadResumeFlag([]Server{{Name: "depot"}, {Name: "hub"}}, &options)
			flag.watchSession(new(session), 0)(sessionErr, !expectsResumption)
			if isResumed := flag.isSet(1); isResumed != expectsResumption {
				t.Errorf("isSet(1) = %t after %q, expected %t", isResumed, sessionErr, expectsResumption)
			}
		})
	}
}
