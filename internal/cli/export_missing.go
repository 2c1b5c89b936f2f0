package cli

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// reportStubs names each attachment of text, an exported document, whose content the server reports as missing.
func (e *exporter) reportStubs(text []byte) error {
	if !bytes.Contains(text, []byte(`"stub":true`)) {
		return nil
	}
	var exported struct {
		ID          string `json:"_id"`
		Attachments map[string]struct {
			IsStub bool `json:"stub"`
		} `json:"_attachments"`
	}
	if err := json.Unmarshal(text, &exported, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(exported.Attachments)) {
		if exported.Attachments[name].IsStub {
			e.missingCount++
			fmt.Fprintf(e.diagnostics, "line %d: document %q: the content of attachment %q is missing\n", e.lineCount, exported.ID, name)
		}
	}
	return nil
}
