package fieldmerge

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

// In this package a value is validated JSON without surrounding whitespace, or nil if it is absent.

func getKind(value []byte) jsontext.Kind { return jsontext.Value(value).Kind() }

// computeKey returns the canonical form of value, or "" if it is absent.
func computeKey(value []byte) string {
	if value == nil {
		return ""
	}
	return string(document.AppendCanonical(nil, value))
}

func areEqual(left, right []byte) bool {
	return bytes.Equal(left, right) || getKind(left) == getKind(right) && computeKey(left) == computeKey(right)
}

// mergeValues merges three values without descending into them. ok is false for a conflict.
func (n *ruleNode) mergeValues(base, winner, loser []byte) (merged []byte, ok bool) {
	switch {
	case areEqual(loser, base) || areEqual(loser, winner):
		return winner, true
	case areEqual(winner, base):
		return loser, true
	case n.strategy == StrategyUnion:
		return mergeSets(base, winner, loser)
	}
	order, ok := n.compareValues(winner, loser)
	if order < 0 {
		return loser, ok
	}
	return winner, ok
}

// compareValues returns a positive order if the rule prefers left. ok is false if it does not order the two.
func (n *ruleNode) compareValues(left, right []byte) (order int, ok bool) {
	switch kind := getKind(left); {
	case n.strategy == StrategyPrecedence:
		leftRank, hasLeft := n.ranks[computeKey(left)]
		rightRank, hasRight := n.ranks[computeKey(right)]
		return rightRank - leftRank, hasLeft && hasRight
	case n.strategy != StrategyMax || kind != getKind(right):
		return 0, false
	case kind == '"':
		return bytes.Compare(document.DecodeString(left), document.DecodeString(right)), true
	case kind == '0':
		return compareNumbers(string(left), string(right))
	}
	return 0, false
}

// A decimal is sign * 0.digits * 10^exponent. digits has no leading or trailing zero.
type decimal struct {
	sign     int
	exponent int64
	digits   string
}

// parseDecimal fails if the exponent of the JSON number text exceeds 32 bits.
func parseDecimal(text string) (number decimal, ok bool) {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(text), "e")
	exponent, err := strconv.ParseInt(cmp.Or(exponentText, "0"), 10, 32)
	mantissa, isNegative := strings.CutPrefix(mantissa, "-")
	integer, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	number = decimal{1, exponent + int64(len(digits)-len(fraction)), strings.TrimRight(digits, "0")}
	if digits == "" {
		number.sign = 0
	} else if isNegative {
		number.sign = -1
	}
	return number, err == nil
}

// compareNumbers is exact: a float64 would not order two timestamps in nanoseconds.
func compareNumbers(leftText, rightText string) (order int, ok bool) {
	left, isLeftValid := parseDecimal(leftText)
	right, isRightValid := parseDecimal(rightText)
	magnitudeOrder := cmp.Or(cmp.Compare(left.exponent, right.exponent), cmp.Compare(left.digits, right.digits))
	return cmp.Or(cmp.Compare(left.sign, right.sign), left.sign*magnitudeOrder), isLeftValid && isRightValid
}

// mergeSets implements StrategyUnion. An absent base counts as an empty array.
func mergeSets(base, winner, loser []byte) (merged []byte, ok bool) {
	const inBase, inWinner, inLoser = 1, 2, 4
	if base == nil {
		base = []byte("[]")
	}
	type element struct {
		value      []byte
		membership int
	}
	var elements []*element
	byKey := make(map[string]*element)
	for _, operand := range []element{{winner, inWinner}, {loser, inLoser}, {base, inBase}} {
		if getKind(operand.value) != '[' {
			return nil, false
		}
		for value := range document.IterateElements(operand.value) {
			key := computeKey(value)
			if byKey[key] == nil {
				byKey[key] = &element{value: value}
				elements = append(elements, byKey[key])
			}
			if byKey[key].membership&operand.membership != 0 {
				return nil, false
			}
			byKey[key].membership |= operand.membership
		}
	}
	var kept [][]byte
	for _, e := range elements {
		if e.membership&inBase == 0 || e.membership == inBase|inWinner|inLoser {
			kept = append(kept, e.value)
		}
	}
	return slices.Concat([]byte("["), bytes.Join(kept, []byte(",")), []byte("]")), true
}
