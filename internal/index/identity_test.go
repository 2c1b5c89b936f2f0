package index

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestEscapesInFilterDoNotChangeID(t *testing.T) {
	parseDefinition := func(filter string) *Definition {
		definition, err := Parse([]byte(`{"fields":["due"],"partial_filter_selector":` + filter + `}`))
		require.NoError(t, err)
		return definition
	}
	for escaped, plain := range map[string]string{
		`{"city":"M\u00fcnchen"}`:           `{"city":"München"}`,
		`{"a\/b":{"$in":["\u0026\u003c"]}}`: `{"a/b":{"$in":["&<"]}}`,
		`{"text":"\ud83d\ude42\u000A"}`:     `{"text":"🙂\n"}`,
		`{"text":"\u2028","count":1.0e0}`:   "{\"text\":\"\u2028\",\"count\":1.0e0}",
	} {
		definition := parseDefinition(escaped)
		text, err := definition.MarshalJSON()
		require.NoError(t, err)
		stored, err := Parse(text)
		require.NoError(t, err)
		if expected := parseDefinition(plain).ID; definition.ID != expected || stored.ID != expected {
			t.Errorf("filter %s has ID %x, and %x once stored, expected %x", escaped, definition.ID, stored.ID, expected)
		}
	}
}
