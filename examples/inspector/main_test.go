package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice"
)

// The repository's test/e2e package runs this app against a real server.
func TestWorksOffline(t *testing.T) {
	directory, photoPath := t.TempDir(), filepath.Join(t.TempDir(), "pump.jpg")
	db, err := coppice.Open(directory, "orders", coppice.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for id, due := range map[string]string{"order-1": "2027-01-08", "order-2": "2027-01-07", "order-3": "2027-01-09"} {
		_, putError := db.Put(id, "", map[string]string{"status": "open", "due": due})
		err = errors.Join(err, putError)
	}
	if err := errors.Join(err, db.Close(), os.WriteFile(photoPath, []byte("pixels"), 0o600)); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	for _, arguments := range [][]string{{"note", "order-1", "first", photoPath}, {"note", "order-1", "second"}, {"jobs", "2027-01-08"}} {
		if err := runApp(t.Context(), append([]string{"-data", directory}, arguments...), nil, &output); err != nil {
			t.Fatalf("inspector %v: %v", arguments, err)
		}
	}
	const expected = `2027-01-07 order-2: notes [], 0 photos, pending
2027-01-08 order-1: notes ["first" "second"], 1 photos, pending
`
	if output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}

func TestMergeKeepsARepeatedNote(t *testing.T) {
	merged := appendMissingNotes([]string{"Arrived.", "Left."}, []string{"Arrived.", "Arrived.", "Done."})
	if expected := []string{"Arrived.", "Left.", "Arrived.", "Done."}; !slices.Equal(merged, expected) {
		t.Errorf("merged = %q, expected %q", merged, expected)
	}
}
