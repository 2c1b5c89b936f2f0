package store

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

const compressedID = "reading-449"

// A compressedSample is a document that a program of format 1 stored, with its codebook.
type compressedSample struct {
	transfer, payload, codebook, body []byte
	// key is in the keyspace of a new fixture.
	key codebookKey
}

// readStoredRecord returns the record of id without expanding it.
func (f *fixture) readStoredRecord(id string) (key []byte, stored layout.Record) {
	f.t.Helper()
	require.NoError(f.t, f.db.readLocked(id, func(r *reader, pointer *layout.Header) error {
		key = f.db.space.AppendRecordKey(nil, pointer.LocalityKey, pointer.Sequence)
		value, err := r.readValue(key)
		if err == nil {
			stored, err = layout.DecodeRecord(bytes.Clone(value))
		}
		return err
	}))
	return key, stored
}

// replacePayload overwrites the stored payload of id.
func (f *fixture) replacePayload(id string, payload []byte) {
	f.t.Helper()
	key, stored := f.readStoredRecord(id)
	value := append(layout.BeginRecord(nil, id, &layout.Header{Flags: stored.Flags, Channels: stored.Channels}), payload...)
	layout.SealChecksum(value)
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(key, value) }))
	f.db.engine.documents.clear()
}

func (f *fixture) readWinner(id string) (winner revtree.Leaf) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		winner = *d.State.Winner()
		return nil
	}))
	return winner
}

func (f *fixture) countCodebooks() int {
	f.t.Helper()
	files, err := f.store.listCodebookFiles(f.db.space)
	require.NoError(f.t, err)
	isIntact, err := f.db.codebooks.restoreCodebookFiles()
	require.NoError(f.t, err)
	requireEqual(f.t, "codebook key count", len(isIntact), len(files))
	return len(files)
}

func readCompressedSample(t *testing.T) compressedSample {
	t.Helper()
	image, _ := readFormatVersion1Image(t)
	f := openFixture(t, image.buildOptions(t))
	_, stored := f.readStoredRecord(compressedID)
	id, isCompressed := findCodebookID(&stored)
	requireEqual(t, "isCompressed", isCompressed, true)
	key := codebookKey{f.db.space, id}
	encoding, err := f.store.readCodebookFile(key)
	require.NoError(t, err)
	return compressedSample{readTransfer(t, f.Handle, TransferRequest{ID: compressedID}, nil).Data, stored.Payload, encoding, f.readWinner(compressedID).Body, codebookKey{1, id}}
}

func (f *fixture) storeCodebook(sample compressedSample) {
	require.NoError(f.t, f.store.ensureCodebookFile(f.db.space, sample.codebook))
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(sample.key.buildStorageKey(), sample.codebook) }))
}

func (f *fixture) storeCompressedDocument(sample compressedSample) {
	require.NoError(f.t, mergeIncoming(f.t, f.Handle, Incoming{ID: compressedID, Transfer: sample.transfer}, true).Err)
	f.replacePayload(compressedID, sample.payload)
}

func newCompressedFixture(t *testing.T, sample compressedSample) *fixture {
	f := newFixture(t)
	f.storeCodebook(sample)
	f.storeCompressedDocument(sample)
	return f
}

func TestBackupHasPlainBodiesAndNoCodebook(t *testing.T) {
	sample := readCompressedSample(t)
	var backup bytes.Buffer
	require.NoError(t, newCompressedFixture(t, sample).store.Backup(t.Context(), &backup))
	options := Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileDepot}
	require.NoError(t, Restore(&backup, options))
	restored := openFixture(t, options)
	requireEqual(t, "codebook count", restored.countCodebooks(), 0)
	requireEqual(t, "body", restored.readWinner(compressedID).Body, sample.body)
}

func TestCompactionDeletesCodebookAfterItsLastRecordIsRewritten(t *testing.T) {
	sample := readCompressedSample(t)
	f := newCompressedFixture(t, sample)
	require.NoError(t, f.db.Compact(t.Context()))
	requireEqual(t, "codebook count while a record is compressed", f.countCodebooks(), 1)
	winner := f.readWinner(compressedID)
	f.apply(newPathEdit(t, compressedID, "", 1, 1, winner.Channels...))
	require.NoError(t, f.db.Compact(t.Context()))
	f.crash(vfs.CrashCloneCfg{})
	requireEqual(t, "codebook count", f.countCodebooks(), 0)
	require.NoError(t, f.ReadBodies(compressedID, []revtree.RevisionID{winner.ID}, func(_ revtree.RevisionID, body []byte) bool {
		requireEqual(t, "body of the unchanged leaf", body, sample.body)
		return true
	}))
}

func TestLostCodebookIsReportedAndItsDocumentsAreRepaired(t *testing.T) {
	sample := readCompressedSample(t)
	f := newCompressedFixture(t, sample)
	deleteKey := func() {
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Delete(sample.key.buildStorageKey()) }))
		f.reopen()
	}
	deleteFile := func() {
		require.NoError(t, f.store.Close()) // verifyCodebooks may still be running, and would restore the file
		require.NoError(t, f.options.FS.Remove(f.store.getCodebookPath(sample.key)))
		f.requireProblem(fmt.Sprintf("codebook %x is missing", sample.key.id))
	}
	for _, deleteCopy := range []func(){deleteKey, deleteFile} {
		deleteCopy()
		requireEqual(t, "body", f.readWinner(compressedID).Body, sample.body)
		require.NoError(t, f.db.Compact(t.Context()))
		f.checkInvariants()
	}

	deleteKey()
	deleteFile()
	require.ErrorIs(t, f.store.Backup(t.Context(), io.Discard), ErrCorruption)
	entry := scanAll(t, f.Handle, "")[0]
	require.ErrorIs(t, readTransfer(t, f.Handle, TransferRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}, nil).Err, ErrCorruption)
	require.ErrorIs(t, f.View(compressedID, nil), ErrCorruption)
	f.requireRefetches(compressedID)
	require.NoError(t, mergeIncoming(t, f.Handle, Incoming{ID: compressedID, Transfer: sample.transfer}, false).Err)
	requireEqual(t, "body", f.readWinner(compressedID).Body, sample.body)
	f.requireRefetches()
}

// The record is in a newer table, and is readable only with a codebook from the damaged one.
func TestCodebookSurvivesDamageToAnyPartOfItsTable(t *testing.T) {
	sample := readCompressedSample(t)
	for percent := 0; percent <= 100; percent += 25 {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			f := newFixture(t)
			f.storeCodebook(sample)
			for index := range 150 {
				f.put(fmt.Sprint(index), buildIncompressibleText(index, 250), "a")
			}
			require.NoError(t, f.db.compactor.compactTables(t.Context(), false))
			path := f.getLastLevelTablePath()
			f.storeCompressedDocument(sample)
			require.NoError(t, f.store.Close())
			modifyFile(t, f.options.FS, path, float64(percent)/100)
			f.openAndWaitForRepair()
			var err error
			f.db, err = f.store.Database(f.store.DatabaseNames()[0]) // renamed if the whole table is lost
			require.NoError(t, err)
			f.Handle = f.db.WithAccess(FullAccess)
			requireEqual(t, "body", f.readWinner(compressedID).Body, sample.body)
		})
	}
}
