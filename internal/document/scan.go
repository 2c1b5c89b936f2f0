package document

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// The functions in this file take JSON that jsontext has already validated.

// findStringEnd returns the offset after the closing quote of the string that opens at start.
func findStringEnd(data []byte, start int) int {
	for offset := start + 1; ; offset++ {
		offset += bytes.IndexByte(data[offset:], '"')
		backslashCount := 0
		for data[offset-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return offset + 1
		}
	}
}

// unquoteString returns the text of a JSON string. The result may alias quoted.
func unquoteString(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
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
			return nil, newError(KindTooLarge, "Document body exceeds the limit of %d bytes", MaxBodyBytes)
		}
		if offset == len(value) {
			return append(body, value[copied:]...), nil
		}
		switch value[offset] {
		case '"':
			offset = findStringEnd(value, offset) - 1
		case '{', '[':
			if depth++; depth > MaxDepth {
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
