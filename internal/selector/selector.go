// Package selector evaluates CouchDB's Mango selectors against JSON documents.
package selector

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Limits on one selector.
const (
	MaxBytes = 1 << 20
	MaxDepth = 64
)

// ErrInvalid is wrapped by every error of Parse.
var ErrInvalid = errors.New("invalid selector")

// Selector is a compiled selector. It is safe for concurrent use.
type Selector struct{ predicate predicate }

type predicate func(value) bool

// Parse compiles the JSON object in data.
func Parse(data []byte) (*Selector, error) {
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("%w: %d bytes, the limit is %d", ErrInvalid, len(data), MaxBytes)
	}
	root, err := decodeValue(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if root.kind != kindObject {
		return nil, fmt.Errorf("%w: expected a JSON object", ErrInvalid)
	}
	compiled, err := compileCondition(root, scope{})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &Selector{predicate: compiled}, nil
}

// Matches reports whether the document, with its special members, satisfies the selector.
// Invalid JSON matches nothing.
func (s *Selector) Matches(document []byte) bool {
	root, err := decodeValue(document)
	return err == nil && s.predicate(root)
}

// scope is the context of a condition. Field paths and negations are pushed down to the operators,
// as in CouchDB, so a missing field satisfies neither a comparison nor its negation.
type scope struct {
	path      []string
	negated   bool
	inElement bool // inside $elemMatch, $allMatch or $keyMapMatch, where an operator needs no field
	depth     int
}

func compileCondition(condition value, current scope) (predicate, error) {
	current.depth++
	if current.depth > MaxDepth {
		return nil, fmt.Errorf("nesting exceeds the limit of %d levels", MaxDepth)
	}
	if condition.kind != kindObject || len(condition.names) == 0 && len(current.path) > 0 {
		return compileOperator("$eq", condition, current)
	}
	predicates := make([]predicate, len(condition.names))
	for index, name := range condition.names {
		var err error
		if predicates[index], err = compileMember(name, condition.elements[index], current); err != nil {
			return nil, err
		}
	}
	return combinePredicates(predicates, !current.negated), nil
}

func compileMember(name string, argument value, current scope) (predicate, error) {
	switch name {
	case "$and":
		return compileList(name, argument, current, !current.negated)
	case "$or":
		return compileList(name, argument, current, current.negated)
	case "$nor":
		current.negated = !current.negated
		return compileList(name, argument, current, current.negated)
	case "$not":
		if argument.kind != kindObject {
			return nil, newArgumentError(name, "an object")
		}
		current.negated = !current.negated
		return compileCondition(argument, current)
	}
	if strings.HasPrefix(name, "$") {
		return compileOperator(name, argument, current)
	}
	path := splitFieldPath(name)
	if slices.Contains(path, "") {
		return nil, fmt.Errorf("field name %q has an empty component", name)
	}
	current.path = slices.Concat(current.path, path)
	return compileCondition(argument, current)
}

func compileList(operator string, list value, current scope, requireAll bool) (predicate, error) {
	if list.kind != kindArray {
		return nil, newArgumentError(operator, "an array")
	}
	predicates := make([]predicate, len(list.elements))
	for index, element := range list.elements {
		var err error
		if predicates[index], err = compileCondition(element, current); err != nil {
			return nil, err
		}
	}
	return combinePredicates(predicates, requireAll), nil
}

// combinePredicates returns the conjunction or disjunction. As in CouchDB, an empty list is true for both.
func combinePredicates(predicates []predicate, requireAll bool) predicate {
	return func(subject value) bool {
		for _, test := range predicates {
			if test(subject) != requireAll {
				return !requireAll
			}
		}
		return requireAll || len(predicates) == 0
	}
}

// splitFieldPath splits name at each dot that no backslash precedes.
func splitFieldPath(name string) []string {
	var path []string
	var component []byte
	for offset := 0; offset < len(name); offset++ {
		switch {
		case name[offset] == '.':
			path, component = append(path, string(component)), nil
		case name[offset] == '\\' && offset+1 < len(name):
			offset++
			fallthrough
		default:
			component = append(component, name[offset])
		}
	}
	return append(path, string(component))
}
