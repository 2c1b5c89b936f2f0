package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

// Pebble would search the first 40 KiB of the block for the flipped bit, with one checksum of the whole block per candidate.
const flipOffset = 100_000

func TestFlippedBitInLargeBodyIsNeverServedAndIsRepaired(t *testing.T) {
	t.Parallel()
	const bodyBytes, repairTimeout = 600_000, 8 * time.Minute
	content := make([]byte, bodyBytes/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var edits []Edit
	// The other documents fill whole blocks, so that Open does not read the damaged one.
	for index := range 21 {
		edits = append(edits, newEdit(fmt.Sprint(index), noParent, hex.EncodeToString(content[index:index+1000])))
	}
	edits[10] = newEdit("large", noParent, hex.EncodeToString(content))
	f, peer := newFixture(t), newFixture(t)
	for _, edit := range edits {
		f.apply(edit)
		copyDocument(t, f.Handle, peer.Handle, edit.ID, false)
	}
	require.NoError(t, f.db.Compact(t.Context()))
	path := f.getLastLevelTablePath()
	require.NoError(t, f.store.Close())
	file, err := f.options.FS.Open(path)
	require.NoError(t, err)
	table, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	bodyOffset := bytes.Index(table, edits[10].Body)
	requireEqual(t, "the table holds the large body", bodyOffset >= 0, true)
	modifyFile(t, f.options.FS, path, float64(bodyOffset+flipOffset)/float64(len(table)))

	f.open()
	requireEqual(t, "RepairCount after Open", f.store.Statistics().RepairCount, 0)
	startTime := time.Now()
	err = f.View("large", func(*Document) error { return nil })
	require.ErrorIs(t, err, ErrCorruption)
	requireEqual(t, "the store found the damage before Pebble", strings.Contains(err.Error(), "fails its checksum"), true)
	readDuration := time.Since(startTime)
	for statistics := f.store.Statistics(); statistics.RepairCount == 0 || statistics.Failure != nil; statistics = f.store.Statistics() {
		if time.Since(startTime) > repairTimeout {
			t.Fatalf("no repair after %v: %+v", repairTimeout, statistics)
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Logf("the read failed after %v, and the repair ended after %v", readDuration, time.Since(startTime))

	f.bindDatabase()
	requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), true)
	requireEqual(t, "leaves of the damaged document", f.getLeaves("large"), nil)
	requireEqual(t, "leaves of a document in a later block", f.getLeaves("20"), peer.getLeaves("20"))
	for _, edit := range edits {
		require.NoError(t, copyDocument(t, peer.Handle, f.Handle, edit.ID, true).Err)
		requireEqual(t, "leaves of "+edit.ID, f.getLeaves(edit.ID), peer.getLeaves(edit.ID))
		require.NoError(t, f.View(edit.ID, func(stored *Document) error {
			leaf, err := stored.LoadLeaf(stored.State.Winner())
			require.NoError(t, err)
			requireEqual(t, "the body of "+edit.ID+" is intact", string(leaf.Body) == string(edit.Body), true)
			return nil
		}))
	}
}
