package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// parseInput has validated booleans, integers and enumerations. The getters that parse other values record
// the first failure in exchange.queryError, which a handler checks once after reading all of its parameters.

func (e *exchange) recordQueryError(err error) {
	if e.queryError == nil {
		e.queryError = err
	}
}

func (e *exchange) rejectParameter(name, expected string) {
	e.recordQueryError(newParameterError(name, e.query.Get(name), expected))
}

func (e *exchange) getBooleanParameter(name string, defaultValue bool) bool {
	value := e.query.Get(name)
	return strings.EqualFold(value, "true") || defaultValue && !strings.EqualFold(value, "false")
}

func (e *exchange) getIntegerParameter(name string, defaultValue int) int {
	if !e.query.Has(name) {
		return defaultValue
	}
	value, _ := strconv.Atoi(e.query.Get(name))
	return value
}

// decodeParameter decodes a JSON-valued parameter into target, and reports whether it is present.
func (e *exchange) decodeParameter(name string, target any, expected string) bool {
	if e.query.Has(name) && json.Unmarshal([]byte(e.query.Get(name)), target) != nil {
		e.recordQueryError(newBadRequestError("Invalid value for `%s`: %.100q, expected %s", name, e.query.Get(name), expected))
	}
	return e.query.Has(name)
}

func (e *exchange) getRevisionParameter(name string) revtree.RevisionID {
	if !e.query.Has(name) {
		return revtree.RevisionID{}
	}
	revision, err := document.ParseRevision(e.query.Get(name))
	e.recordQueryError(err)
	return revision
}

func (e *exchange) getRevisionsParameter(name string) []revtree.RevisionID {
	var revisions []revtree.RevisionID
	e.decodeParameter(name, &revisions, "a JSON array of revisions")
	if slices.ContainsFunc(revisions, revtree.RevisionID.IsZero) {
		e.recordQueryError(newBadRequestError("Invalid rev format"))
	}
	return revisions
}

// selectWriteStatus returns status, or 202 if the request asks for more copies than the one that a node stores, as CouchDB does.
func (e *exchange) selectWriteStatus(status int) int {
	if e.getIntegerParameter("w", 1) > 1 {
		return http.StatusAccepted
	}
	return status
}

// getParentRevision returns the revision named by the body, ?rev= and If-Match, which must agree.
func (e *exchange) getParentRevision(bodyRevision revtree.RevisionID) (revtree.RevisionID, error) {
	parent := e.getRevisionParameter("rev")
	if e.queryError != nil {
		return parent, e.queryError
	}
	if parent.IsZero() {
		parent = bodyRevision
	} else if !bodyRevision.IsZero() && parent != bodyRevision {
		return parent, newBadRequestError("Document rev from request body and query string have different values")
	}
	tag := e.request.Header.Get("If-Match")
	if tag == "" {
		return parent, nil
	}
	tagRevision, err := document.ParseRevision(strings.Trim(tag, `"`))
	if err == nil && !parent.IsZero() && parent != tagRevision {
		err = newBadRequestError("Document rev and etag have different values")
	}
	return tagRevision, err
}
