package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/selector"
)

func TestComputeIntervalsLimitsCopiesOfLongKeys(t *testing.T) {
	definition, err := Parse([]byte(`{"fields":["a","b"]}`))
	if err != nil {
		t.Fatal(err)
	}
	numbers := make([]string, 5000)
	for number := range numbers {
		numbers[number] = fmt.Sprint(number)
	}
	for value, expectedFieldCount := range map[string]int{"open": 2, strings.Repeat("x", 1000): 1} {
		compiled, err := selector.Parse(fmt.Appendf(nil, `{"a":%q,"b":{"$in":[%s]}}`, value, strings.Join(numbers, ",")))
		if err != nil {
			t.Fatal(err)
		}
		intervals, fieldCount := definition.ComputeIntervals(compiled)
		position := definition.AppendStoredPosition(nil, definition.FindValues(fmt.Appendf(nil, `{"a":%q,"b":7}`, value)), "id")
		hasPosition := slices.ContainsFunc(intervals, func(i selector.Interval) bool { return i.Contains(position) })
		if fieldCount != expectedFieldCount || !hasPosition {
			t.Errorf("value of %d bytes: fieldCount = %d and hasPosition = %t, expected %d and true", len(value), fieldCount, hasPosition, expectedFieldCount)
		}
	}
}
