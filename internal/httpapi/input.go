package httpapi

import (
	"bytes"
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
// handler runs. The zero value accepts no parameter and no body.
type routeInput struct {
	parameters parameterTypes
	readsBody  bool
	// acceptsUnknown, if set, reports whether query may have parameters that are not meant for this server.
	acceptsUnknown func(rawQuery string, query url.Values) bool
}

// parameterTypes holds the type of each query parameter, by name.
type parameterTypes map[string]parameterType

// parameterType is the set of valid values of a query parameter.
type parameterType struct {
	expected string
	isValid  func(value string) bool // nil if the handler parses the value
	isJSON   bool
	aliasOf  string // the name under which the handler reads the value, if it is another
}

var (
	textType    = parameterType{}
	jsonType    = parameterType{isJSON: true}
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

// parseInput sets query, and refuses the parameters and the body that the route does not declare.
func (e *exchange) parseInput() error {
	input := &e.input
	if rawQuery := e.request.URL.RawQuery; rawQuery != "" {
		// A semicolon is data, as in CouchDB; url.ParseQuery would refuse it.
		query, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
		if err != nil {
			return newBadRequestError("Invalid query string: %v", err)
		}
		e.query = query
		acceptsUnknown := input.acceptsUnknown != nil && input.acceptsUnknown(rawQuery, query)
		for _, name := range slices.Sorted(maps.Keys(query)) {
			if _, isDeclared := input.parameters[name]; !isDeclared && (acceptsUnknown || isCacheBuster(name)) {
				delete(query, name)
			} else if err := e.setParameter(name, query[name]...); err != nil {
				return err
			}
		}
	}
	if input.readsBody || e.request.ContentLength == 0 {
		return nil
	}
	body, err := e.readBody(maxEmptyBodyBytes)
	if err != nil || len(bytes.TrimSpace(body)) == 0 {
		return err
	}
	return e.unmarshalRequest(body, &struct{}{})
}

// setParameter validates values, which must equal each other and any earlier value, and stores one in query.
func (e *exchange) setParameter(name string, values ...string) error {
	declared := e.input.parameters
	valueType, isDeclared := declared[name]
	if !isDeclared {
		expected := "no parameters"
		if len(declared) > 0 {
			expected = strings.Join(slices.Sorted(maps.Keys(declared)), ", ")
		}
		return newQueryError("Unknown parameter `%.100s`; %s %s accepts %s.", strings.ToValidUTF8(name, "\uFFFD"), e.route.Method, e.route.Pattern, expected)
	}
	if valueType.aliasOf != "" {
		return e.setParameter(valueType.aliasOf, values...)
	}
	for _, value := range values {
		switch {
		case valueType.isValid != nil && !valueType.isValid(value):
			return newParameterError(name, value, valueType.expected)
		case !e.query.Has(name):
			e.query.Set(name, value)
		case e.query.Get(name) != value:
			return newQueryError("Parameter `%s` has two values: %.100q and %.100q", name, e.query.Get(name), value)
		}
	}
	return nil
}

// setBodyParameters treats the members of a request body as query parameters.
func (e *exchange) setBodyParameters(members map[string]jsontext.Value) error {
	if e.query == nil {
		e.query = url.Values{}
	}
	for name, value := range members {
		text := string(value)
		switch valueType, isDeclared := e.input.parameters[name]; {
		case !isDeclared || valueType.isJSON:
		case value.Kind() == 'n': // an absent value, not the text "null"
			continue
		case value.Kind() == '"':
			_ = json.Unmarshal(value, &text) // cannot fail for a validated string
		}
		if err := e.setParameter(name, text); err != nil {
			return err
		}
	}
	return nil
}
