package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/require"
)

func TestRecordIDBelongsToTheShardOfItsDocument(t *testing.T) {
	for index := range 1000 {
		documentID := fmt.Sprint("order-", index)
		recordID, s := computeRecordID("tablet", documentID, ""), shard.Find(documentID, 12)
		if aligned := alignRecordID(recordID, s); !s.Contains(pendingRecordPrefix + aligned) {
			t.Fatalf("record %s of %s is outside %v", aligned, documentID, s)
		}
		requireEqual(t, "the record id in an unsharded database", alignRecordID(recordID, shard.Shard{}), recordID)
	}
}

func TestSealedDatabaseStoresNothing(t *testing.T) {
	f := newFixture(t)
	f.put("a", "1")
	require.NoError(t, f.db.Seal())
	sequence := f.db.DurableSequence()
	_, err := writeEdit(f.Handle, newEdit("b", noParent, "1"))
	require.ErrorIs(t, err, ErrSealed)
	require.ErrorIs(t, f.PutLocal("checkpoint", []byte("{}"), 1), ErrSealed)
	requireEqual(t, "the sequence", f.db.DurableSequence(), sequence)
	f.db.Unseal()
	f.put("b", "1")
}

func TestCopyOfLocalRecordsKeepsTheLaterWrite(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	scanRecords := func(afterCount uint64) (records []LocalRecord, nextCount uint64) {
		nextCount, err := source.db.ScanLocalRecords(afterCount, func(record LocalRecord) error {
			records = append(records, record)
			return nil
		})
		require.NoError(t, err)
		return records, nextCount
	}
	for _, id := range []string{"deleted", "rewritten"} {
		require.NoError(t, source.PutLocal(id, []byte(`{"a":1}`), 1))
	}
	first, count := scanRecords(0)
	require.NoError(t, source.DeleteLocal("deleted"))
	second, _ := scanRecords(count)
	requireEqual(t, "the number of later records", len(second), 1)

	require.NoError(t, target.db.ImportLocalRecords(first))
	require.NoError(t, target.db.ImportLocalRecords(second))
	require.NoError(t, target.PutLocal("rewritten", []byte(`{"a":2}`), 2))
	require.NoError(t, target.db.ImportLocalRecords(first))
	_, _, err := target.GetLocal("deleted")
	require.ErrorIs(t, err, ErrNotFound)
	body, _, err := target.GetLocal("rewritten")
	require.NoError(t, err)
	requireEqual(t, "the body", string(body), `{"a":2}`)
}

func TestCheckFindsADocumentOfAnotherShard(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	replica, err := f.store.CreateDatabase("orders$11")
	require.NoError(t, err)
	for _, id := range []string{"order-1", "order-2"} {
		_, err := writeEdit(replica.WithAccess(FullAccess), newEdit(id, noParent, "1"))
		require.NoError(t, err)
	}
	require.NoError(t, replica.PutMetadata(EncodeMetadata(ShardCountKey, 12)))
	report, err := f.store.CheckInvariants()
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], `"order-2" belongs to shard 8`) {
		t.Errorf("CheckInvariants() = %q, %v, expected one problem with order-2", report.Problems, err)
	}
}

func TestConversionKeepsPushesDiscarded(t *testing.T) {
	hub := newHub(t)
	pushEdits := func(expected error) {
		for index := range 8 {
			edit := newStockEdit(t, []string{"office"}, "1-a")
			edit.ID = fmt.Sprint("order-", index)
			require.ErrorIs(t, pushStockEdit(hub.db.WithAccess(buildAccess("crew")), edit), expected)
		}
	}
	pushEdits(ErrForbidden)
	for _, record := range hub.db.ListPendingRecords() {
		require.NoError(t, hub.db.DiscardPendingRecord(record.ID))
	}
	hub.db.partitioning = newPartitioning(shard.Layout{Database: hub.db.Name(), Count: 4}, hub.db.Name())
	require.NoError(t, hub.db.AlignPendingRecords())
	pushEdits(ErrPushDiscarded)
	requireEqual(t, "record count", hub.db.CountPendingRecords(), 0)
}
