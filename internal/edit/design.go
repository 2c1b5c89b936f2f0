package edit

import (
	"errors"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// ErrValidationFunction reports a new edit with validate_doc_update, which would never be run.
var ErrValidationFunction = errors.New("JavaScript validation functions (validate_doc_update) are not implemented by Coppice")

// HasValidationFunction reports whether edit writes a live design document with validate_doc_update.
func HasValidationFunction(edit *store.Edit) bool {
	if edit.Deleted || !document.IsDesignID(edit.ID) {
		return false
	}
	var design struct {
		Function any `json:"validate_doc_update"`
	}
	return json.Unmarshal(edit.Body, &design) == nil && design.Function != nil
}

func formatValidationWarning(id string) string {
	return "validate_doc_update of " + id + " is stored, but Coppice does not run it"
}

func (e Editor) logValidationFunctions(edits []store.Edit, results []store.WriteResult) {
	for index, result := range results {
		if result.Err == nil && HasValidationFunction(&edits[index]) {
			e.Logger.Warn(formatValidationWarning(edits[index].ID), "database", e.Handle.Database().Name())
		}
	}
}

// ListValidationWarnings returns a warning for each design document whose winner has validate_doc_update.
func ListValidationWarnings(handle *store.Handle) (warnings []string, err error) {
	err = handle.VisitDesignDocuments(func(id string, winner *revtree.Leaf) {
		if HasValidationFunction(&store.Edit{ID: id, Body: winner.Body}) {
			warnings = append(warnings, formatValidationWarning(id))
		}
	})
	return warnings, err
}
