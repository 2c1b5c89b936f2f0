package httpapi

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// queryParameters holds the declared parameters of a request. parseQuery validates booleans, integers and
// enumerations. The getters that parse other values record the first failure in queryError, which a
// handler checks once after reading all of its parameters.
type queryParameters struct {
	endpoint
	query      url.Values
	queryError error
}

func (q *queryParameters) recordQueryError(err error) {
	if q.queryError == nil {
		q.queryError = err
	}
}

func (q *queryParameters) rejectParameter(name, expected string) {
	q.recordQueryError(newParameterError(name, q.query.Get(name), expected))
}

func (q *queryParameters) getBooleanParameter(name string, defaultValue bool) bool {
	value := q.query.Get(name)
	return strings.EqualFold(value, "true") || defaultValue && !strings.EqualFold(value, "false")
}

func (q *queryParameters) getIntegerParameter(name string, defaultValue int) int {
	if !q.query.Has(name) {
		return defaultValue
	}
	value, _ := strconv.Atoi(q.query.Get(name))
	return value
}

// decodeParameter decodes a JSON-valued parameter into target, and reports whether it is present.
func (q *queryParameters) decodeParameter(name string, target any, expected string) bool {
	if q.query.Has(name) && json.Unmarshal([]byte(q.query.Get(name)), target) != nil {
		q.recordQueryError(newBadRequestError("Invalid value for `%s`: %.100q, expected %s", name, q.query.Get(name), expected))
	}
	return q.query.Has(name)
}

func (q *queryParameters) getRevisionParameter(name string) revtree.RevisionID {
	if !q.query.Has(name) {
		return revtree.RevisionID{}
	}
	revision, err := document.ParseRevision(q.query.Get(name))
	q.recordQueryError(err)
	return revision
}

func (q *queryParameters) getRevisionsParameter(name string) []revtree.RevisionID {
	var revisions []revtree.RevisionID
	q.decodeParameter(name, &revisions, "a JSON array of revisions")
	if slices.ContainsFunc(revisions, revtree.RevisionID.IsZero) {
		q.recordQueryError(newBadRequestError("Invalid rev format"))
	}
	return revisions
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
