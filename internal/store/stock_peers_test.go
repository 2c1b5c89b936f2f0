package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestNeedsWholeIDsFollowsTheFirstLocalDocument(t *testing.T) {
	source := newFixture(t)
	require.NoError(t, source.PutLocal("checkpoint", []byte("{}"), 1))
	var records []LocalRecord
	_, err := source.db.ScanLocalRecords(0, func(record LocalRecord) error {
		records = append(records, record)
		return nil
	})
	require.NoError(t, err)

	for name, addDocument := range map[string]func(*fixture) error{
		"written":  func(f *fixture) error { return f.PutLocal("checkpoint", []byte("{}"), 1) },
		"imported": func(f *fixture) error { return f.db.ImportLocalRecords(records) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			requireEqual(t, "NeedsWholeIDs of a new database", f.db.NeedsWholeIDs(), false)
			requireEqual(t, "cached NeedsWholeIDs", f.db.NeedsWholeIDs(), false)
			require.NoError(t, addDocument(f))
			requireEqual(t, "NeedsWholeIDs with a local document", f.db.NeedsWholeIDs(), true)
			f.reopen()
			requireEqual(t, "NeedsWholeIDs after a restart", f.db.NeedsWholeIDs(), true)
		})
	}
}
