// Package query plans and runs CouchDB's Mango queries, and edits index definitions, for the Go API and the HTTP API.
package query

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// DefaultLimit is CouchDB's limit for a request without one.
const DefaultLimit = 25

// An Error reports an invalid request. Kind is CouchDB's error name.
type Error struct{ Kind, Reason string }

func (e *Error) Error() string { return e.Reason }
func (e *Error) Unwrap() error { return store.ErrInvalidArgument }

func newError(kind, format string, arguments ...any) error {
	return &Error{kind, fmt.Sprintf(format, arguments...)}
}

// convertError gives kind to an error of the packages selector and index.
func convertError(kind string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, index.ErrMixedDirection):
		kind = "unsupported_mixed_sort"
	}
	return &Error{kind, err.Error()}
}

// A Request is one query.
type Request struct {
	Selector *selector.Selector
	Sort     []index.Field
	// Projection is nil for whole documents.
	Projection  *Projection
	Skip, Limit int
	Bookmark    string
	// DesignID and IndexName name a preferred index. Either may be empty.
	DesignID, IndexName                   string
	IncludesConflicts, IncludesStatistics bool
	// RequiresIndex refuses a query that would not use the preferred index, or any.
	RequiresIndex bool
	// AllowsSortWithoutIndex accepts a query that CouchDB refuses.
	AllowsSortWithoutIndex bool
	// Indexes, unless nil, replaces the indexes of the database in the choice of a plan.
	Indexes []index.Named
}

// requestJSON is the body of POST /{db}/_find. Results are always current, which satisfies every value of the ignored members.
type requestJSON struct {
	Selector       jsontext.Value `json:"selector"`
	Sort           jsontext.Value `json:"sort"`
	Fields         jsontext.Value `json:"fields"`
	Skip           uint32         `json:"skip"`
	Limit          *uint64        `json:"limit"`
	Bookmark       string         `json:"bookmark"`
	UseIndex       jsontext.Value `json:"use_index"`
	Conflicts      bool           `json:"conflicts"`
	ExecutionStats bool           `json:"execution_stats"`
	AllowFallback  *bool          `json:"allow_fallback"`

	Quorum jsontext.Value `json:"r"`
	Stable jsontext.Value `json:"stable"`
	Stale  jsontext.Value `json:"stale"`
	Update jsontext.Value `json:"update"`
}

// MaxLimit is the effective value of any higher limit.
const MaxLimit = 1 << 30

// ParseRequest parses the body of POST /{db}/_find.
func ParseRequest(body []byte) (*Request, error) {
	var parsed requestJSON
	if err := unmarshalStrictly(body, &parsed); err != nil {
		return nil, err
	}
	if parsed.Selector == nil {
		return nil, newError("missing_required_key", "Missing required key: selector")
	}
	request := &Request{
		Skip: int(min(parsed.Skip, MaxLimit-1)), Limit: DefaultLimit, Bookmark: parsed.Bookmark,
		IncludesConflicts: parsed.Conflicts, IncludesStatistics: parsed.ExecutionStats, RequiresIndex: parsed.AllowFallback != nil && !*parsed.AllowFallback,
	}
	if parsed.Limit != nil {
		request.Limit = int(min(*parsed.Limit, MaxLimit))
	}
	var err error
	if request.Selector, err = selector.Parse(parsed.Selector); err != nil {
		return nil, convertError("invalid_selector", err)
	}
	if parsed.Sort != nil {
		if request.Sort, err = index.ParseFields(parsed.Sort); err != nil {
			return nil, convertError("invalid_sort_json", err)
		}
	}
	if request.Projection, err = parseProjection(parsed.Fields); err != nil {
		return nil, err
	}
	return request, request.parsePreferredIndex(parsed.UseIndex)
}

// unmarshalStrictly refuses unknown members, as CouchDB does on these endpoints.
func unmarshalStrictly(body []byte, target any) error {
	err := json.Unmarshal(body, target, json.RejectUnknownMembers(true))
	mismatch, isMismatch := errors.AsType[*json.SemanticError](err)
	switch {
	case err == nil:
		return nil
	case !isMismatch:
		return newError("bad_request", "invalid UTF-8 JSON: %.300v", err)
	case errors.Is(err, json.ErrUnknownName):
		return newError("invalid_key", "Invalid key %.200s for this request.", mismatch.JSONPointer.LastToken())
	case mismatch.JSONPointer == "":
		return newError("bad_request", "The request must be a JSON object.")
	}
	return newError("bad_request", "Invalid value at %.200q in the request.", mismatch.JSONPointer)
}

// parsePreferredIndex accepts "design", "design/name", ["design"] and ["design","name"].
func (r *Request) parsePreferredIndex(text jsontext.Value) error {
	var names []string
	if text.Kind() == '"' {
		names = splitIndexName(string(document.DecodeString(text)))
	} else if text != nil && (json.Unmarshal(text, &names) != nil || len(names) > 2) {
		return newError("invalid_index_name", "use_index is %.200s, expected a design document or [design document, index name]", text)
	}
	if len(names) > 0 && names[0] != "" {
		r.DesignID = BuildDesignID(names[0])
	}
	if len(names) > 1 {
		r.IndexName = names[1]
	}
	return nil
}
