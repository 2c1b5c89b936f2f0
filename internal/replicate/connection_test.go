package replicate

import (
	"bytes"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/protocol"
)

func TestLargeFrameIsSpooledOnlyBeyondTheBudget(t *testing.T) {
	for usedBytes, expectedFileCount := range map[int64]int{0: 0, arrivingFrameBudget - largeFrameBytes: 1} {
		fs, engine := vfs.NewMem(), NewEngine(Tuning{})
		blobs, err := blob.Open(fs, "blobs", unlimitedLedger{})
		if err != nil {
			t.Fatal(err)
		}
		checkFileCount := func(expected int) {
			if names, _ := fs.List("blobs/incoming"); len(names) != expected {
				t.Errorf("with %d bytes in use, the files are %q, expected %d", usedBytes, names, expected)
			}
		}
		engine.arrivingFrames.TryAcquire(usedBytes)
		writer, reader := newConnection(engine, nil, false), newConnection(engine, blobs, false)
		writer.conn, reader.conn = net.Pipe()
		data := bytes.Repeat([]byte("abc"), largeFrameBytes)
		go func() { _ = writer.writeAndFlush(&protocol.Chunk{Data: data}) }()
		if err := reader.readMessage(t.Context(), func(message protocol.Message, _ bool) error {
			if !bytes.Equal(message.(*protocol.Chunk).Data, data) {
				t.Error("the received chunk differs from the one that was sent")
			}
			checkFileCount(expectedFileCount)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		checkFileCount(0)
	}
}

// unlimitedLedger implements the part of blob.Ledger that Spool uses.
type unlimitedLedger struct{ blob.Ledger }

func (unlimitedLedger) CheckSpace(int64) error { return nil }
