package couchclient_test

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A rebuild keeps the _local documents of a database that has lost changes, and gives it a new incarnation id.
func TestNewIncarnationInvalidatesTheCheckpoint(t *testing.T) {
	for _, side := range []string{"local", "remote"} {
		t.Run(side, func(t *testing.T) {
			forEachDirection(t, func(t *testing.T, f *fixture) {
				writeDocuments(t, f.source, "order", 3)
				f.replicate()
				// Only a replication from the start of the feed sends this request.
				text := map[bool]string{false: "since=0&", true: "_revs_diff"}[f.push]
				f.takeRequestCount(text)
				if f.replicate(); f.takeRequestCount(text) != 0 {
					t.Fatal("the second replication read the feed from its start")
				}
				database := f.local.Database()
				if side == "remote" {
					database = f.remote.Database()
				}
				require.NoError(t, database.MarkRolledBack(0))
				require.NoError(t, database.MarkRecovered())
				if f.replicate(); f.takeRequestCount(text) == 0 {
					t.Error("the replication after the loss resumed from its checkpoint")
				}
			})
		})
	}
}
