package document

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// The functions in this file take JSON that jsontext has already validated. Those that only search
// return an arbitrary part of other input.

// findStringEnd returns the offset after the closing quote of the string that opens at start.
func findStringEnd(data []byte, start int) int {
	for offset := start + 1; ; offset++ {
		distance := bytes.IndexByte(data[offset:], '"')
		if distance < 0 {
			return len(data)
		}
		offset += distance
		backslashCount := 0
		for data[offset-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return offset + 1
		}
	}
}

func skipWhitespace(data []byte, offset int) int {
	for offset < len(data) && (data[offset] == ' ' || data[offset] == '\t' || data[offset] == '\r' || data[offset] == '\n') {
		offset++
	}
	return offset
}

// skipSeparator returns the offset of the token after the one at or behind offset, which has one byte.
func skipSeparator(data []byte, offset int) int {
	return skipWhitespace(data, min(len(data), skipWhitespace(data, offset)+1))
}

// findValueEnd returns the offset after the value of a member that starts at offset. isCompact is
// true if the value has no whitespace and, as a top-level member, is within MaxDepth.
func findValueEnd(data []byte, offset int) (end int, isCompact bool) {
	isCompact = true
	for depth := 0; offset < len(data); offset++ {
		switch data[offset] {
		case '"':
			offset = findStringEnd(data, offset) - 1
		case '{', '[':
			depth++
			isCompact = isCompact && depth < MaxDepth
		case '}', ']':
			depth--
			if depth < 0 {
				return offset, isCompact
			}
		case ',', ' ', '\t', '\r', '\n':
			if depth == 0 {
				return offset, isCompact
			}
			isCompact = isCompact && data[offset] == ','
		}
	}
	return len(data), isCompact
}

// visitMembers calls visit with each member of the object in data. See findValueEnd for isCompact.
func visitMembers(data []byte, description string, visit func(quotedName, value []byte, isCompact bool) error) error {
	if data[0] != '{' {
		return newError(KindBadRequest, "%s must be a JSON object", description)
	}
	for start := skipWhitespace(data, 1); start < len(data) && data[start] == '"'; {
		nameEnd := findStringEnd(data, start)
		valueStart := skipSeparator(data, nameEnd)
		end, isCompact := findValueEnd(data, valueStart)
		if err := visit(data[start:nameEnd], data[valueStart:end], isCompact); err != nil {
			return err
		}
		start = skipSeparator(data, end)
	}
	return nil
}

// unquoteString returns the text of a JSON string. The result may alias quoted.
func unquoteString(quoted []byte) []byte {
	if len(quoted) >= len(`""`) && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted) // cannot fail on validated input
	return text
}

// appendCompact appends the value of a top-level member to body without whitespace, and enforces
// MaxDepth and MaxBodyBytes. One byte is reserved for the closing brace of body.
func appendCompact(body, value []byte) ([]byte, error) {
	depth, copied := 1, 0
	for offset := 0; ; offset++ {
		if len(body)+offset-copied >= MaxBodyBytes {
			return nil, newRuleError(KindTooLarge, "Document body exceeds the limit of %d bytes", MaxBodyBytes)
		}
		if offset == len(value) {
			return append(body, value[copied:]...), nil
		}
		switch value[offset] {
		case '"':
			offset = findStringEnd(value, offset) - 1
		case '{', '[':
			depth++
			if depth > MaxDepth {
				return nil, newDepthError()
			}
		case '}', ']':
			depth--
		case ' ', '\t', '\r', '\n':
			body = append(body, value[copied:offset]...)
			copied = offset + 1
		}
	}
}
