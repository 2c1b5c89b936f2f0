package store

import (
	"fmt"
	"testing"
)

// The unsynced edit is in a newer table, and is readable only with a codebook from the damaged one.
func TestCodebookSurvivesDamageToAnyDataBlock(t *testing.T) {
	for percent := 0; percent < 98; percent += 16 {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			f := newCompressingFixture(t)
			f.putTexts("a", "abcd", 150)
			requireNoError(t, f.db.Compact(t.Context()))
			path, text := f.getLastLevelTablePath(), generateText("abcd", 999)
			f.put("unsynced", text, "a")
			requireNoError(t, f.store.Close())
			modifyFile(t, f.options.FS, path, float64(percent)/100)
			f.openAndWaitForRepair()
			f.bindDatabase()
			f.requireCompressed("unsynced", text)
		})
	}
}
