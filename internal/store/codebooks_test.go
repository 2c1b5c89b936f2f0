package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/require"
)

// The unsynced edit is in a newer table, and is readable only with a codebook from the damaged one.
func TestCodebookSurvivesDamageToAnyPartOfItsTable(t *testing.T) {
	for percent := 0; percent <= 100; percent += 25 {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			f := newCompressingFixture(t)
			f.putTexts("a", "abcd", 150)
			require.NoError(t, f.db.Compact(t.Context()))
			path, text := f.getLastLevelTablePath(), generateText("abcd", 999)
			f.put("unsynced", text, "a")
			require.NoError(t, f.store.Close())
			modifyFile(t, f.options.FS, path, float64(percent)/100)
			f.openAndWaitForRepair()
			var err error
			f.db, err = f.store.Database(f.store.DatabaseNames()[0]) // renamed if the whole table is lost
			require.NoError(t, err)
			f.Handle = f.db.WithAccess(FullAccess)
			f.requireCompressed("unsynced", text)
		})
	}
}
