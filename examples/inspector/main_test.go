package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The repository's test/e2e package runs this app against a real server.
func TestWorksOffline(t *testing.T) {
	directory := t.TempDir()
	photoPath := filepath.Join(directory, "pump.jpg")
	if err := os.WriteFile(photoPath, []byte("pixels"), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	for _, arguments := range [][]string{{"note", "order-1", "first"}, {"photo", "order-1", photoPath}, {"note", "order-1", "second"}, {"list"}} {
		if err := runApp(t.Context(), append([]string{"-data", filepath.Join(directory, "data")}, arguments...), &output); err != nil {
			t.Fatalf("inspector %v: %v", arguments, err)
		}
	}
	if expected := "order-1: notes [\"first\" \"second\"], 1 photos\n1 orders are not uploaded yet.\n"; output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}
