package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestParallelValidationEqualsSerialValidation(t *testing.T) {
	t.Parallel()
	document := `{"_id":"a","text":"` + strings.Repeat("x", 1000) + `"}`
	lines, elements := strings.Repeat(document+"\n", 1600), strings.Repeat(document+",\n", 3200)
	for name, test := range map[string]struct{ input, expected string }{
		"lines":                  {lines + lines, "false <nil>"},
		"late new_edits":         {lines + lines + `{"docs":[],"new_edits":false}`, "true <nil>"},
		"array over many lines":  {"[" + elements + document + "]", "false <nil>"},
		"invalid line":           {lines + "{\"_id\":5}\n" + lines, "false line 1601: "},
		"array without its end":  {"[" + elements + document, "false line 3201: "},
		"array without a comma":  {"[" + lines + lines + "]", "false line 2: "},
		"truncated final object": {lines + lines + `{"_id":`, "false line 3201: "},
	} {
		export := io.NewSectionReader(strings.NewReader(test.input), 0, int64(len(test.input)))
		if sectionCount := len(findSectionBoundaries(export, 4)) - 1; sectionCount != 3 {
			t.Errorf("%s has %d sections, expected 3", name, sectionCount)
		}
		for _, sectionCount := range []int{1, 4} {
			if actual := fmt.Sprint(validateExport(t.Context(), export, sectionCount)); !strings.HasPrefix(actual, test.expected) {
				t.Errorf("%s in %d sections: %s, expected %s", name, sectionCount, actual, test.expected)
			}
		}
	}
}
