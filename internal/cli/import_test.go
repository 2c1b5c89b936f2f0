package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestRemoveMember(t *testing.T) {
	for object, expected := range map[string]string{
		`{"_rev":"1-a","_id":"x"}`:                     `{"_id":"x"}`,
		`{ "_rev" : "1-a" , "_id":"x"}`:                `{ "_id":"x"}`,
		`{"_id":"_rev","n":{"_rev":1.0},"_rev":"1-a"}`: `{"_id":"_rev","n":{"_rev":1.0}}`,
		`{"_id":"x" , "\u005frev":"1-a", "n":1}`:       `{"_id":"x", "n":1}`,
	} {
		if actual, err := removeMember([]byte(object), "_rev"); err != nil || string(actual) != expected {
			t.Errorf("removeMember(%s) = %s, %v, expected %s", object, actual, err, expected)
		}
	}
}

func TestScanVisitsLinesInOrderUpToTheFirstInvalidOne(t *testing.T) {
	const validLineCount = 5000
	var input strings.Builder
	for number := 1; number <= 2*validLineCount; number++ {
		if number == validLineCount+1 || number == validLineCount+500 {
			input.WriteString("[")
		}
		fmt.Fprintf(&input, "{\"_id\":\"%d\",\"text\":\"%01000d\"}\n", number, 0)
	}
	visitedCount := 0
	err := scanImportLines(t.Context(), strings.NewReader(input.String()), func(line importLine) error {
		if visitedCount++; line.number != visitedCount || line.id != fmt.Sprint(visitedCount) {
			return fmt.Errorf("visit %d has line %d with id %q", visitedCount, line.number, line.id)
		}
		return nil
	})
	if visitedCount != validLineCount || err == nil || !strings.HasPrefix(err.Error(), "line 5001: ") {
		t.Errorf("scan visited %d lines and returned %v, expected %d and an error for line 5001", visitedCount, err, validLineCount)
	}
}

func TestScanRefusesAnOversizedLine(t *testing.T) {
	err := scanImportLines(t.Context(), strings.NewReader("{}\n"+strings.Repeat(" ", maxLineBytes+1)), func(importLine) error { return nil })
	if err == nil || !strings.HasPrefix(err.Error(), "line 2: longer than") {
		t.Errorf("scan returned %v, expected an error for line 2", err)
	}
}
