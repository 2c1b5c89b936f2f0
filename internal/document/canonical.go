package document

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// A canonicalizer holds the scratch space of appendCanonical.
type canonicalizer struct {
	// members is a stack with the members of each open object.
	members []memberSpan
	scratch []byte
}

// A memberSpan locates a member, from the opening quote of its name to the end of its value.
type memberSpan struct {
	// namePrefix is the first 8 bytes of the name, big-endian and padded with zeros.
	namePrefix          uint64
	start, nameEnd, end int32
}

// appendCanonical appends the canonical form of the validated body; see ComputeRevisionID.
//
// That of a compact body is usually a permutation of its members, which takes a quarter of the time
// of formatting each token. See journal/write-path.md.
func (c *canonicalizer) appendCanonical(dst, body []byte) []byte {
	if len(body) <= MaxBodyBytes && !mayRespellString(body) {
		start := len(dst)
		dst, c.members = append(dst, body...), c.members[:0]
		end := c.sortValue(dst[start:], 0, 0)
		if end == len(body) {
			return dst
		}
		dst = dst[:start]
	}
	// body is validated, so this cannot fail, and need not search for duplicate names again.
	dst, _ = jsontext.AppendFormat(dst, body, jsontext.ReorderRawObjects(true), jsontext.AllowDuplicateNames(true))
	return dst
}

// mayRespellString reports whether body has an escape sequence that may not be the shortest encoding.
func mayRespellString(body []byte) bool {
	for {
		index := bytes.IndexByte(body, '\\')
		if index < 0 {
			return false
		}
		if index+1 == len(body) || body[index+1] == 'u' || body[index+1] == '/' {
			return true
		}
		body = body[index+2:]
	}
}

// unsortable is the end of a value that has whitespace, exceeds MaxDepth, is truncated, or has a name
// whose bytes may sort differently from its UTF-16 code units.
const unsortable = -1

// sortValue sorts in place the members of every object in the value at offset, and returns its end or unsortable.
func (c *canonicalizer) sortValue(data []byte, offset, depth int) (end int) {
	if offset >= len(data) || depth > MaxDepth {
		return unsortable
	}
	switch data[offset] {
	case '"':
		return findStringEnd(data, offset)
	case '{':
		return c.sortObject(data, offset, depth)
	case '[':
		for end = offset; end == offset || hasByteAt(data, end, ','); {
			end = c.sortValue(data, end+1, depth+1) // An empty array has an empty literal.
		}
		return skipByte(data, end, ']')
	}
	for ; offset < len(data) && data[offset] != ',' && data[offset] != '}' && data[offset] != ']'; offset++ {
		if data[offset] <= ' ' {
			return unsortable
		}
	}
	return offset
}

func (c *canonicalizer) sortObject(data []byte, start, depth int) (end int) {
	if hasByteAt(data, start+1, '}') {
		return start + 2
	}
	firstIndex := len(c.members)
	for end = start; end == start || hasByteAt(data, end, ','); {
		namePrefix, nameEnd := readName(data, end+1)
		if !hasByteAt(data, nameEnd, ':') {
			return unsortable
		}
		valueEnd := c.sortValue(data, nameEnd+1, depth+1)
		c.members, end = append(c.members, memberSpan{namePrefix, int32(end + 1), int32(nameEnd), int32(valueEnd)}), valueEnd
	}
	if !hasByteAt(data, end, '}') {
		return unsortable
	}
	c.reorderMembers(data, c.members[firstIndex:])
	c.members = c.members[:firstIndex]
	return end + 1
}

// reorderMembers sorts adjacent members by name.
func (c *canonicalizer) reorderMembers(data []byte, members []memberSpan) {
	compareNames := func(a, b memberSpan) int {
		if a.namePrefix != b.namePrefix {
			return cmp.Compare(a.namePrefix, b.namePrefix)
		}
		return bytes.Compare(data[a.start:a.nameEnd-1], data[b.start:b.nameEnd-1])
	}
	if slices.IsSortedFunc(members, compareNames) {
		return
	}
	start := members[0].start
	slices.SortFunc(members, compareNames)
	c.scratch = c.scratch[:0]
	for _, member := range members {
		c.scratch = append(append(c.scratch, data[member.start:member.end]...), ',')
	}
	copy(data[start:], c.scratch[:len(c.scratch)-1])
}

// readName returns memberSpan.namePrefix and the end of the name at start, or unsortable.
func readName(data []byte, start int) (prefix uint64, end int) {
	const firstSupplementaryLeadByte = 0xf0
	if !hasByteAt(data, start, '"') {
		return 0, unsortable
	}
	for end = start + 1; end < len(data) && data[end] != '\\' && data[end] < firstSupplementaryLeadByte; end++ {
		if data[end] == '"' {
			var padded [8]byte
			copy(padded[:], data[start+1:end])
			return binary.BigEndian.Uint64(padded[:]), end + 1
		}
	}
	return 0, unsortable
}

func hasByteAt(data []byte, offset int, expected byte) bool {
	return uint(offset) < uint(len(data)) && data[offset] == expected
}

// skipByte returns the offset after expected, or unsortable.
func skipByte(data []byte, offset int, expected byte) int {
	if hasByteAt(data, offset, expected) {
		return offset + 1
	}
	return unsortable
}
