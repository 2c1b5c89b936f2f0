package document

import (
	"errors"
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

// The functions in this file take a validated value without leading whitespace. Their results alias it.

var errStopIteration = errors.New("stop iteration")

// IterateMembers yields the name and the value of each member, or nothing if value is not an object.
func IterateMembers(value []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if len(value) == 0 || value[0] != '{' {
			return
		}
		_ = visitMembers(value, "", func(quotedName, value []byte, _ bool) error { // fails only with errStopIteration
			if !yield(unquoteString(quotedName), value) {
				return errStopIteration
			}
			return nil
		})
	}
}

// IterateElements yields each element, or nothing if value is not an array.
func IterateElements(value []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(value) == 0 || value[0] != '[' {
			return
		}
		for start := skipWhitespace(value, 1); start < len(value) && value[start] != ']'; {
			end, _ := findValueEnd(value, start)
			if !yield(value[start:end]) {
				return
			}
			start = skipSeparator(value, end)
		}
	}
}

// DecodeString returns the text of a JSON string.
func DecodeString(value []byte) []byte { return unquoteString(value) }

// SplitMembers returns the members of value, or nil if it is not an object.
func SplitMembers(value jsontext.Value) map[string]jsontext.Value {
	if value.Kind() != '{' {
		return nil
	}
	const typicalMemberCount = 24
	members := make(map[string]jsontext.Value, typicalMemberCount)
	for name, member := range IterateMembers(value) {
		members[string(name)] = member
	}
	return members
}
