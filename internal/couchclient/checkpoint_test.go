package couchclient

import (
	"slices"
	"testing"
)

func TestFindSharedHistory(t *testing.T) {
	early, late, older, other := position{"s", 1, "9-x"}, position{"s", 7, "10-y"}, position{"r", 3, "5-z"}, position{"t", 1, "11-w"}
	for name, c := range map[string]struct{ first, second, expected []position }{
		"equal":                     {[]position{late, older}, []position{late, older}, []position{late, older}},
		"one side is empty":         {[]position{late}, nil, nil},
		"unrelated":                 {[]position{late}, []position{other}, nil},
		"rollback within a session": {[]position{late, older}, []position{early, older}, []position{early, older}},
		"rollback across sessions":  {[]position{other, late, older}, []position{older}, []position{older}},
	} {
		for _, actual := range [][]position{findSharedHistory(c.first, c.second), findSharedHistory(c.second, c.first)} {
			if !slices.Equal(actual, c.expected) {
				t.Errorf("%s: shared history = %v, expected %v", name, actual, c.expected)
			}
		}
	}
}
