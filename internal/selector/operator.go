package selector

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"

	"github.com/portmere/coppice/internal/document"
)

// A predicate implements condition.matches for the value of a field.
type predicate func(context.Context, value) bool

func newArgumentError(operator, expected string) error {
	return fmt.Errorf("the argument of %s must be %s", operator, expected)
}

// compileOperator applies an operator to the field of the current scope.
func compileOperator(operator string, argument value, current scope) (condition, error) {
	if len(current.path) == 0 && !current.inElement {
		return nil, fmt.Errorf("operator %.100s needs a field name", operator)
	}
	test, err := compileTest(operator, argument, current)
	return &fieldCondition{
		path: current.path, operator: operator, argument: argument, test: test, isNegated: current.negated,
		matchesMissing: operator == "$exists" && (string(argument) == "false") != current.negated,
	}, err
}

// comparisons tells which signs of a field minus the argument satisfy each operator.
var comparisons = map[string]struct{ less, equal, greater bool }{
	"$eq": {equal: true}, "$ne": {less: true, greater: true},
	"$lt": {less: true}, "$lte": {less: true, equal: true},
	"$gt": {greater: true}, "$gte": {greater: true, equal: true},
}

func compileTest(operator string, argument value, current scope) (predicate, error) {
	collation := current.path.GetCollation()
	if accepted, isComparison := comparisons[operator]; isComparison {
		compare := collation.newComparison(argument)
		return func(_ context.Context, field value) bool {
			order := compare(field)
			return order < 0 && accepted.less || order == 0 && accepted.equal || order > 0 && accepted.greater
		}, nil
	}
	switch operator {
	case "$exists":
		if getKind(argument) != kindBoolean {
			return nil, newArgumentError(operator, "a boolean")
		}
		return func(context.Context, value) bool { return string(argument) == "true" }, nil
	case "$in", "$nin", "$all":
		return compileSetTest(operator, argument, collation)
	case "$type", "$regex", "$beginsWith":
		return compileStringTest(operator, argument, current.budget)
	case "$size":
		size, ok := parseInteger(argument)
		if !ok || size < 0 {
			return nil, newArgumentError(operator, "a non-negative integer")
		}
		return func(_ context.Context, field value) bool {
			return getKind(field) == kindArray && int64(len(listElements(field))) == size
		}, nil
	case "$mod":
		return compileModuloTest(argument)
	case "$elemMatch", "$allMatch", "$keyMapMatch":
		return compileElementTest(operator, argument, current)
	}
	return nil, fmt.Errorf("unknown operator %.100s", operator)
}

func compileSetTest(operator string, argument value, collation Collation) (predicate, error) {
	if getKind(argument) != kindArray {
		return nil, newArgumentError(operator, "an array")
	}
	listed := collation.newValueSet(listElements(argument))
	if operator == "$all" {
		return func(_ context.Context, field value) bool {
			if getKind(field) != kindArray || len(listed.keys) == 0 {
				return false
			}
			present := collation.newValueSet(listElements(field))
			for key := range listed.keys {
				if !present.keys[key] {
					return len(listed.keys) == 1 && listed.contains(field)
				}
			}
			return true
		}, nil
	}
	isListed, isIn := listed.contains, operator == "$in"
	return func(_ context.Context, field value) bool {
		if getKind(field) == kindArray {
			return containsElement(field, isListed) == isIn
		}
		return isListed(field) == isIn
	}, nil
}

func compileStringTest(operator string, argument value, budget *compileBudget) (predicate, error) {
	if getKind(argument) != kindString {
		return nil, newArgumentError(operator, "a string")
	}
	text := document.DecodeString(argument)
	switch operator {
	case "$type":
		return func(_ context.Context, field value) bool { return kindNames[getKind(field)] == string(text) }, nil
	case "$beginsWith":
		return func(_ context.Context, field value) bool {
			return getKind(field) == kindString && bytes.HasPrefix(document.DecodeString(field), text)
		}, nil
	}
	pattern, err := budget.compilePattern(string(text))
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, field value) bool {
		return getKind(field) == kindString && matchPattern(ctx, pattern, document.DecodeString(field))
	}, nil
}

func compileModuloTest(argument value) (predicate, error) {
	invalid := newArgumentError("$mod", "[divisor, remainder], two integers with a non-zero divisor")
	elements := listElements(argument)
	if len(elements) != 2 {
		return nil, invalid
	}
	divisor, divisorOK := parseInteger(elements[0])
	remainder, remainderOK := parseInteger(elements[1])
	if !divisorOK || !remainderOK || divisor == 0 {
		return nil, invalid
	}
	return func(_ context.Context, field value) bool {
		actual, ok := computeRemainder(field, divisor)
		return ok && actual == remainder
	}, nil
}

// computeRemainder is the operator % for a dividend of any size that is written as an integer.
func computeRemainder(dividend value, divisor int64) (remainder int64, ok bool) {
	digits, isNegative := bytes.CutPrefix(dividend, []byte("-"))
	modulus := min(uint64(divisor), -uint64(divisor))
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		high, low := bits.Mul64(uint64(remainder), 10)
		low, carry := bits.Add64(low, uint64(digit-'0'), 0)
		remainder = int64(bits.Rem64(high+carry, low, modulus))
	}
	if isNegative {
		return -remainder, true
	}
	return remainder, true
}

func compileElementTest(operator string, argument value, current scope) (predicate, error) {
	if getKind(argument) != kindObject {
		return nil, newArgumentError(operator, "an object")
	}
	element, err := compileCondition(argument, scope{inElement: true, depth: current.depth, budget: current.budget})
	if err != nil {
		return nil, err
	}
	switch operator {
	case "$elemMatch":
		return func(ctx context.Context, field value) bool {
			return containsElement(field, func(v value) bool { return element.matches(ctx, v) })
		}, nil
	case "$allMatch":
		return func(ctx context.Context, field value) bool {
			return containsElement(field, func(value) bool { return true }) &&
				!containsElement(field, func(v value) bool { return !element.matches(ctx, v) })
		}, nil
	}
	return func(ctx context.Context, field value) bool {
		for name := range document.IterateMembers(field) {
			if element.matches(ctx, document.AppendString(nil, string(name))) {
				return true
			}
		}
		return false
	}, nil
}
