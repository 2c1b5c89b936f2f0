package selector

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

func newArgumentError(operator, expected string) error {
	return fmt.Errorf("the argument of %s must be %s", operator, expected)
}

// compileOperator applies an operator to the field of the current scope.
func compileOperator(operator string, argument value, current scope) (predicate, error) {
	if len(current.path) == 0 && !current.inElement {
		return nil, fmt.Errorf("operator %s needs a field name", operator)
	}
	test, err := compileTest(operator, argument, current.depth)
	if err != nil {
		return nil, err
	}
	matchesMissing := operator == "$exists" && (argument.number == 0) != current.negated
	return func(subject value) bool {
		field, result := subject.lookupPath(current.path)
		if result != lookupFound {
			return result == lookupMissing && matchesMissing
		}
		return test(field) != current.negated
	}, nil
}

func compileTest(operator string, argument value, depth int) (predicate, error) {
	switch operator {
	case "$eq":
		return func(field value) bool { return compareValues(field, argument) == 0 }, nil
	case "$ne":
		return func(field value) bool { return compareValues(field, argument) != 0 }, nil
	case "$lt":
		return func(field value) bool { return compareValues(field, argument) < 0 }, nil
	case "$lte":
		return func(field value) bool { return compareValues(field, argument) <= 0 }, nil
	case "$gt":
		return func(field value) bool { return compareValues(field, argument) > 0 }, nil
	case "$gte":
		return func(field value) bool { return compareValues(field, argument) >= 0 }, nil
	case "$exists":
		if argument.kind != kindBoolean {
			return nil, newArgumentError(operator, "a boolean")
		}
		return func(value) bool { return argument.number == 1 }, nil
	case "$in", "$nin", "$all":
		return compileSetTest(operator, argument)
	case "$type", "$regex", "$beginsWith":
		return compileStringTest(operator, argument)
	case "$size":
		size, ok := argument.getInteger()
		if !ok || size < 0 {
			return nil, newArgumentError(operator, "a non-negative integer")
		}
		return func(field value) bool { return field.kind == kindArray && int64(len(field.elements)) == size }, nil
	case "$mod":
		return compileModuloTest(argument)
	case "$elemMatch", "$allMatch", "$keyMapMatch":
		return compileElementTest(operator, argument, depth)
	}
	return nil, fmt.Errorf("unknown operator %.100s", operator)
}

func compileSetTest(operator string, argument value) (predicate, error) {
	if argument.kind != kindArray {
		return nil, newArgumentError(operator, "an array")
	}
	if operator == "$all" {
		return func(field value) bool {
			if field.kind != kindArray || len(argument.elements) == 0 {
				return false
			}
			isWholeArray := len(argument.elements) == 1 && compareValues(field, argument.elements[0]) == 0
			return isWholeArray || !slices.ContainsFunc(argument.elements, func(required value) bool {
				return !containsValue(field.elements, required)
			})
		}, nil
	}
	isListed := func(candidate value) bool { return containsValue(argument.elements, candidate) }
	return func(field value) bool {
		if field.kind == kindArray {
			return slices.ContainsFunc(field.elements, isListed) == (operator == "$in")
		}
		return isListed(field) == (operator == "$in")
	}, nil
}

func compileStringTest(operator string, argument value) (predicate, error) {
	if argument.kind != kindString {
		return nil, newArgumentError(operator, "a string")
	}
	switch operator {
	case "$type":
		return func(field value) bool { return kindNames[field.kind] == argument.text }, nil
	case "$beginsWith":
		return func(field value) bool {
			return field.kind == kindString && strings.HasPrefix(field.text, argument.text)
		}, nil
	}
	pattern, err := regexp.Compile(argument.text)
	if err != nil {
		return nil, fmt.Errorf("the argument of $regex must be in RE2 syntax: %w", err)
	}
	return func(field value) bool { return field.kind == kindString && pattern.MatchString(field.text) }, nil
}

func compileModuloTest(argument value) (predicate, error) {
	invalid := newArgumentError("$mod", "[divisor, remainder], two integers with a non-zero divisor")
	if argument.kind != kindArray || len(argument.elements) != 2 {
		return nil, invalid
	}
	divisor, divisorOK := argument.elements[0].getInteger()
	remainder, remainderOK := argument.elements[1].getInteger()
	if !divisorOK || !remainderOK || divisor == 0 {
		return nil, invalid
	}
	return func(field value) bool {
		integer, ok := field.getInteger()
		return ok && integer%divisor == remainder
	}, nil
}

func compileElementTest(operator string, argument value, depth int) (predicate, error) {
	if argument.kind != kindObject {
		return nil, newArgumentError(operator, "an object")
	}
	test, err := compileCondition(argument, scope{inElement: true, depth: depth})
	if err != nil {
		return nil, err
	}
	switch operator {
	case "$elemMatch":
		return func(field value) bool { return field.kind == kindArray && slices.ContainsFunc(field.elements, test) }, nil
	case "$allMatch":
		return func(field value) bool {
			return field.kind == kindArray && len(field.elements) > 0 &&
				!slices.ContainsFunc(field.elements, func(element value) bool { return !test(element) })
		}, nil
	}
	return func(field value) bool {
		return slices.ContainsFunc(field.names, func(name string) bool { return test(value{kind: kindString, text: name}) })
	}, nil
}
