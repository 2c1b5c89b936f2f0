package adhoc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// synctest fails a test that deadlocks or leaves a goroutine.
func TestPipeDeliversWhatWasWrittenBeforeClose(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		client, server := newBufferedPipe()
		expected := make([]byte, pipeChunkBytes*pipeChunkCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		_, err := client.Write(expected)
		require.NoError(t, err)
		require.NoError(t, client.Close())
		actual, err := io.ReadAll(server)
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("ReadAll = %d bytes, %v; expected the %d that were written", len(actual), err, len(expected))
		}
		require.NoError(t, server.Close())
	})
}

func TestClosingAFullPipeFailsItsWriter(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		client, server := newBufferedPipe()
		writeError := make(chan error)
		go func() {
			var err error
			for err == nil {
				_, err = client.Write(make([]byte, 100))
			}
			writeError <- err
		}()
		synctest.Wait()
		require.NoError(t, server.Close())
		require.ErrorIs(t, <-writeError, io.ErrClosedPipe)
		require.NoError(t, client.Close())
	})
}
