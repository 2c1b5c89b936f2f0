// Package selector evaluates CouchDB's Mango selectors against JSON documents, and defines the order of JSON values.
package selector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

// Limits on one selector.
const (
	MaxBytes = 1 << 20
	MaxDepth = 64
)

// ErrInvalid is wrapped by every error of Parse.
var ErrInvalid = errors.New("invalid selector")

// Selector is a compiled selector. It is safe for concurrent use.
type Selector struct {
	text jsontext.Value
	root condition
}

// Parse compiles the JSON object in data.
func Parse(data []byte) (*Selector, error) {
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("%w: %d bytes, the limit is %d", ErrInvalid, len(data), MaxBytes)
	}
	text := jsontext.Value(slices.Clone(data))
	if err := text.Compact(jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false), jsontext.PreserveRawStrings(false)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if getKind(text) != kindObject {
		return nil, fmt.Errorf("%w: expected a JSON object", ErrInvalid)
	}
	root, err := compileCondition(text, scope{budget: new(compileBudget)})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &Selector{text, root}, nil
}

// Text returns the compact source of s, with minimal string escapes, so that encoding it again changes nothing.
func (s *Selector) Text() jsontext.Value { return s.text }

// Matches reports whether a validated document, with its special members, satisfies the selector.
func (s *Selector) Matches(document []byte) bool {
	return s.root.matches(context.Background(), document)
}

// MatchesContext is Matches for a caller that can cancel it. The cost of one document can be
// the product of its size and that of the selector.
func (s *Selector) MatchesContext(ctx context.Context, document []byte) (bool, error) {
	isMatch := s.root.matches(ctx, document)
	if err := ctx.Err(); err != nil {
		return false, err
	}
	return isMatch, nil
}

// A condition is a node of a selector. Field paths and negations are pushed down to the operators,
// as in CouchDB, so a missing field satisfies neither a comparison nor its negation. Within an element, only paths are.
type condition interface {
	// matches returns early, with an arbitrary result, once ctx has ended.
	matches(ctx context.Context, subject value) bool
	// constrain implements Selector.Constrain.
	constrain(path Path, encode BoundsEncoder) []Interval
}

type fieldCondition struct {
	path                      Path
	operator                  string
	argument                  value
	test                      predicate
	isNegated, matchesMissing bool
}

func (c *fieldCondition) matches(ctx context.Context, subject value) bool {
	field, result := c.path.lookUp(subject)
	if result != lookupFound {
		return result == lookupMissing && c.matchesMissing
	}
	return c.test(ctx, field) != c.isNegated
}

// A listCondition is a conjunction or a disjunction. As in CouchDB, an empty list is true for both.
type listCondition struct {
	children    []condition
	requiresAll bool
	// isOperator is false for the members of an object.
	isOperator bool
}

// IsEmptyList reports whether s is only $and, $or or $nor of no conditions. As in CouchDB, it
// matches every document, but a query with it has no rows.
func (s *Selector) IsEmptyList() bool {
	list, _ := s.root.(*listCondition)
	for list != nil && !list.isOperator && len(list.children) == 1 {
		list, _ = list.children[0].(*listCondition)
	}
	return list != nil && list.isOperator && len(list.children) == 0
}

func (c *listCondition) matches(ctx context.Context, subject value) bool {
	for _, child := range c.children {
		if ctx.Err() != nil || child.matches(ctx, subject) != c.requiresAll {
			return !c.requiresAll
		}
	}
	return c.requiresAll || len(c.children) == 0
}

// An inverseCondition is a negation within an element.
type inverseCondition struct{ child condition }

func (c inverseCondition) matches(ctx context.Context, subject value) bool {
	return !c.child.matches(ctx, subject)
}

func (inverseCondition) constrain(Path, BoundsEncoder) []Interval { return nil }

// scope is the context of a condition.
type scope struct {
	path      Path
	negated   bool
	inElement bool // inside $elemMatch, $allMatch or $keyMapMatch, where an operator needs no field
	depth     int
	budget    *compileBudget
}

func compileCondition(text value, current scope) (condition, error) {
	current.depth++
	if current.depth > MaxDepth {
		return nil, fmt.Errorf("nesting exceeds the limit of %d levels", MaxDepth)
	}
	if getKind(text) != kindObject || string(text) == "{}" && len(current.path) > 0 {
		return compileOperator("$eq", text, current)
	}
	list := &listCondition{requiresAll: !current.negated}
	for name, argument := range document.IterateMembers(text) {
		child, err := compileMember(string(name), argument, current)
		if err != nil {
			return nil, err
		}
		list.children = append(list.children, child)
	}
	return list, nil
}

func compileMember(name string, argument value, current scope) (condition, error) {
	switch name {
	case "$and":
		return compileList(name, argument, current, !current.negated)
	case "$or":
		return compileList(name, argument, current, current.negated)
	case "$nor":
		if current.inElement {
			child, err := compileList(name, argument, current, false)
			return inverseCondition{child}, err
		}
		current.negated = !current.negated
		return compileList(name, argument, current, current.negated)
	case "$not":
		if getKind(argument) != kindObject {
			return nil, newArgumentError(name, "an object")
		}
		if current.inElement {
			child, err := compileCondition(argument, current)
			return inverseCondition{child}, err
		}
		current.negated = !current.negated
		return compileCondition(argument, current)
	}
	if strings.HasPrefix(name, "$") {
		return compileOperator(name, argument, current)
	}
	path, err := ParsePath(name)
	if err != nil {
		return nil, err
	}
	if current.path = slices.Concat(current.path, path); len(current.path) > document.MaxDepth {
		return nil, fmt.Errorf("field name %.200q has more than %d components", name, document.MaxDepth)
	}
	if err := current.budget.addCompiledBytes(len(current.path) * pathComponentBytes); err != nil {
		return nil, err
	}
	return compileCondition(argument, current)
}

func compileList(operator string, text value, current scope, requiresAll bool) (condition, error) {
	if getKind(text) != kindArray {
		return nil, newArgumentError(operator, "an array")
	}
	list := &listCondition{requiresAll: requiresAll, isOperator: true}
	for element := range document.IterateElements(text) {
		child, err := compileCondition(element, current)
		if err != nil {
			return nil, err
		}
		list.children = append(list.children, child)
	}
	return list, nil
}
