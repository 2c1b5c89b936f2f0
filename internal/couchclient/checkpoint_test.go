package couchclient

import (
	"slices"
	"testing"
)

func TestFindSharedHistory(t *testing.T) {
	early, late := position{"s", 1, newCursor("9-x"), false}, position{"s", 7, newCursor("10-y"), false}
	older, other := position{"r", 3, newCursor("5-z"), false}, position{"t", 1, newCursor("11-w"), false}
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
