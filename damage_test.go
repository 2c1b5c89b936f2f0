package coppice_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/portmere/coppice"
)

func TestEditsUploadAfterTheLossOfATable(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	directory := t.TempDir()
	for day := range 3 {
		db := must(coppice.Open(directory, "orders", coppice.Options{}))
		if day == 0 {
			must(0, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}))
		}
		must(db.Put(fmt.Sprint("day-", day), "", map[string]int{"day": day}))
		expectError(t, "Repair of an open directory", getError(coppice.Repair(directory, coppice.Options{})), coppice.ErrInUse)
		must(0, db.Close())
	}
	// The oldest table holds the link and the first edit.
	must(0, os.Remove(slices.Min(must(filepath.Glob(filepath.Join(directory, "documents", "*.sst"))))))
	if damage := must(coppice.Repair(directory, coppice.Options{})); damage == nil || !damage.MayHaveLostData {
		t.Fatalf("Repair() = %v, expected an alarm about lost data", damage)
	}

	db, other := must(coppice.Open(directory, "orders", coppice.Options{})), openLinkedDB(t, serverURL)
	defer db.Close()
	must(db.Sync(t.Context(), nil))
	must(other.Sync(t.Context(), nil))
	for day, expected := range []error{coppice.ErrNotFound, nil, nil} {
		expectError(t, fmt.Sprint("Get of day ", day), getError(other.Get(fmt.Sprint("day-", day))), expected)
	}
	if db.Damage() == nil {
		t.Error("Damage() = nil before AcknowledgeDamage")
	}
	must(0, db.AcknowledgeDamage())
	if db.Damage() != nil {
		t.Errorf("Damage() = %v after AcknowledgeDamage", db.Damage())
	}
}

func TestEveryDocumentIsPendingAfterRepair(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	directory := t.TempDir()
	for day := range 3 {
		db := must(coppice.Open(directory, "orders", coppice.Options{}))
		must(0, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}))
		must(db.Put(fmt.Sprint("day-", day), "", map[string]int{"day": day}))
		must(db.Sync(t.Context(), nil))
		must(db.Sync(t.Context(), nil)) // This pulls the hub's assignment, which would otherwise be in the next day's table.
		must(0, db.Close())
	}
	// The next edit reuses the acknowledged sequence of the edit in the newest table.
	must(0, os.Remove(slices.Max(must(filepath.Glob(filepath.Join(directory, "documents", "*.sst"))))))
	must(coppice.Repair(directory, coppice.Options{}))

	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	defer db.Close()
	must(db.Put("after-repair", "", map[string]int{}))
	if status := must(db.Status()); status.PendingEdits != 3 || status.CaughtUp {
		t.Errorf("Status() = %+v after the repair, expected 3 pending edits", status)
	}
	must(db.Sync(t.Context(), nil))
	if status := must(db.Status()); status.PendingEdits != 0 || !status.CaughtUp {
		t.Errorf("Status() = %+v after a sync, expected no pending edit", status)
	}
}
