package httpapi

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxEmptyBodyBytes limits the body of a route that reads none.
const maxEmptyBodyBytes = 64 << 10

// routeInput declares the input that a route accepts. Anything else is refused by name before the
// handler runs, unless ignoresUnknown is set. The zero value accepts no parameter and no body.
type routeInput struct {
	parameters parameterTypes
	readsBody  bool
	// ignoresUnknown selects CouchDB's rules: undeclared parameters, members and bodies have no
	// effect, and the last value of a repeated parameter applies.
	ignoresUnknown  bool
	ignoresNameCase bool
}

// parameterTypes holds the type of each query parameter, by name.
type parameterTypes map[string]parameterType

// parameterType is the set of valid values of a query parameter.
type parameterType struct {
	expected string
	isValid  func(value string) bool // nil if the handler parses the value
	isJSON   bool
	aliasOf  []string // the names under which the handler reads the value, if they are others
}

var (
	textType = parameterType{}
	jsonType = parameterType{isJSON: true}
	// flagType is a boolean for which any other value means the default, as in CouchDB.
	flagType    = parameterType{}
	booleanType = parameterType{expected: "true or false", isValid: func(value string) bool {
		return strings.EqualFold(value, "true") || strings.EqualFold(value, "false")
	}}
	integerType = parameterType{expected: "a non-negative integer", isValid: func(value string) bool {
		number, err := strconv.Atoi(value)
		return err == nil && number >= 0
	}}
)

func newEnumType(values ...string) parameterType {
	return parameterType{expected: strings.Join(values, " or "), isValid: func(value string) bool { return slices.Contains(values, value) }}
}

func newAliasType(valueType parameterType, names ...string) parameterType {
	valueType.aliasOf = names
	return valueType
}

func mergeParameters(groups ...parameterTypes) parameterTypes {
	merged := parameterTypes{}
	for _, group := range groups {
		maps.Copy(merged, group)
	}
	return merged
}

// isCacheBuster reports whether clients add the parameter only to make a URL unique, as PouchDB and jQuery do.
func isCacheBuster(name string) bool { return name == "_nonce" || name == "_" }

func newQueryError(reasonFormat string, arguments ...any) error {
	return newError(http.StatusBadRequest, "query_parse_error", reasonFormat, arguments...)
}

func newParameterError(name, value, expected string) error {
	return newQueryError("Invalid value for `%s`: %.100q, expected %s", name, value, expected)
}

// parseInput sets query to the declared parameters, and checks the rest of the input.
func (e *exchange) parseInput() error {
	if err := e.parseQuery(e.request.URL.RawQuery); err != nil {
		return err
	}
	if e.input.ignoresUnknown || e.input.readsBody || e.request.ContentLength == 0 {
		return nil
	}
	body, err := e.readBody(maxEmptyBodyBytes)
	if err != nil || len(bytes.TrimSpace(body)) == 0 {
		return err
	}
	return e.unmarshalRequest(body, &struct{}{})
}

// parseQuery differs from url.ParseQuery in that it keeps the order of aliases, and a semicolon is data, as in CouchDB.
func (q *queryParameters) parseQuery(rawQuery string) error {
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		escapedName, escapedValue, _ := strings.Cut(pair, "=")
		name, nameError := url.QueryUnescape(escapedName)
		value, valueError := url.QueryUnescape(escapedValue)
		if err := cmp.Or(nameError, valueError); err != nil {
			return newBadRequestError("Invalid query string: %v", err)
		}
		if q.input.ignoresNameCase {
			name = strings.ToLower(name)
		}
		if err := q.setParameter(name, value, true); err != nil {
			return err
		}
	}
	return nil
}

// setParameter validates value and adds it to query. If the parameter has a value, overrides tells which one applies.
func (q *queryParameters) setParameter(name, value string, overrides bool) error {
	valueType, isDeclared := q.input.parameters[name]
	switch {
	case !isDeclared && (q.input.ignoresUnknown || isCacheBuster(name)):
		return nil
	case !isDeclared:
		expected := cmp.Or(strings.Join(slices.Sorted(maps.Keys(q.input.parameters)), ", "), "no parameters")
		return newQueryError("Unknown parameter `%.100s`; %s %s accepts %s.", strings.ToValidUTF8(name, "\uFFFD"), q.route.Method, q.route.Pattern, expected)
	case valueType.isValid != nil && !valueType.isValid(value):
		return newParameterError(name, value, valueType.expected)
	case !q.input.ignoresUnknown && q.query.Has(name) && q.query.Get(name) != value:
		return newQueryError("Parameter `%s` has two values: %.100q and %.100q", name, q.query.Get(name), value)
	}
	if q.query == nil {
		q.query = url.Values{}
	}
	names := valueType.aliasOf
	if names == nil {
		names = []string{name}
	}
	for _, name := range names {
		q.query[name] = append(q.query[name], value)
		values := q.query[name]
		if overrides { // url.Values.Get returns the first
			values[0], values[len(values)-1] = value, values[0]
		}
	}
	return nil
}

// setBodyParameters treats the members of a request body as the defaults of query parameters.
func (q *queryParameters) setBodyParameters(members map[string]jsontext.Value) error {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(members))) {
		value := members[name]
		text := string(value)
		switch valueType, isDeclared := q.input.parameters[name]; {
		case !isDeclared || valueType.isJSON:
		case value.Kind() == 'n': // an absent value, not the text "null"
			continue
		case value.Kind() == '"':
			_ = json.Unmarshal(value, &text) // cannot fail for a validated string
		}
		if err := q.setParameter(name, text, false); err != nil {
			return err
		}
	}
	return nil
}
