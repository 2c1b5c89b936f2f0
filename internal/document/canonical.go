package document

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// canonicalizer writes the canonical form of a compact, validated body: RFC 8785, except that
// numbers keep their text. It indexes the members in one pass and copies them in a second, so
// its time does not grow with the depth. FuzzParse checks it against jsontext, which validates
// again and takes twice as long.
type canonicalizer struct {
	body    []byte
	members []member // of all objects, in document order
	order   []int32  // a stack of member indexes, one run per open object
	output  []byte
	text    []byte // scratch for one unescaped string
	// hasEscapes is false if the body has no backslash.
	hasEscapes bool
}

// member locates `"name":value` in the body.
type member struct {
	start, nameEnd, end int32
	next                int32 // index of the first member after this one's descendants
	hasEscapedName      bool
	namePrefix          uint32 // see computeNamePrefix
}

// appendCanonical appends the canonical form of body to c.output.
func (c *canonicalizer) appendCanonical(body []byte) {
	if len(body) == 0 {
		return
	}
	c.body, c.members, c.hasEscapes = body, c.members[:0], bytes.IndexByte(body, '\\') >= 0
	c.indexValue(0)
	c.appendRange(0, len(body), 0)
	c.body = nil
}

// indexValue records the members within the value at offset, and returns the offset after it.
func (c *canonicalizer) indexValue(offset int) int {
	body := c.body
	switch body[offset] {
	case '"':
		return findStringEnd(body, offset)
	case '[':
		for body[offset] != ']' && body[offset+1] != ']' {
			offset = c.indexValue(offset + 1)
		}
	case '{':
		for body[offset] != '}' && body[offset+1] != '}' {
			index, start := len(c.members), offset+1
			nameEnd := findStringEnd(body, start)
			c.members = append(c.members, member{})
			offset = c.indexValue(nameEnd + 1)
			hasEscapedName := c.hasEscapes && bytes.IndexByte(body[start:nameEnd], '\\') >= 0
			c.members[index] = member{int32(start), int32(nameEnd), int32(offset), int32(len(c.members)), hasEscapedName, 0}
			c.members[index].namePrefix = computeNamePrefix(c.getName(int32(index)))
		}
	default:
		for body[offset] != ',' && body[offset] != ']' && body[offset] != '}' {
			offset++
		}
		return offset
	}
	if body[offset] == '[' || body[offset] == '{' {
		offset++ // an empty container
	}
	return offset + 1
}

// appendRange appends body[offset:end], whose first member, if it has one, has the index memberIndex.
func (c *canonicalizer) appendRange(offset, end int, memberIndex int32) {
	for int(memberIndex) < len(c.members) && int(c.members[memberIndex].start) < end {
		c.appendText(c.body[offset:c.members[memberIndex].start])
		offset, memberIndex = c.appendMembers(memberIndex)
	}
	c.appendText(c.body[offset:end])
}

// appendMembers appends the members of one object in name order. It returns the offset of the
// closing brace and the index of the first member after the object.
func (c *canonicalizer) appendMembers(memberIndex int32) (end int, nextIndex int32) {
	base := len(c.order)
	for end = 0; end == 0 || c.body[end] == ','; {
		c.order = append(c.order, memberIndex)
		end, memberIndex = int(c.members[memberIndex].end), c.members[memberIndex].next
	}
	siblings := c.order[base:]
	slices.SortFunc(siblings, func(a, b int32) int {
		if x, y := c.members[a].namePrefix, c.members[b].namePrefix; x != y && (x|y)&nonASCIIMask == 0 {
			return cmp.Compare(x, y)
		}
		return compareUTF16(c.getName(a), c.getName(b))
	})
	for position, index := range siblings {
		c.output = appendSeparator(c.output, position)
		c.appendRange(int(c.members[index].start), int(c.members[index].end), index+1)
	}
	c.order = c.order[:base]
	return end, memberIndex
}

const nonASCIIMask = 0x80808080

// computeNamePrefix returns the first four bytes of name. Different prefixes of ASCII bytes order as their names do.
func computeNamePrefix(name []byte) uint32 {
	if len(name) >= 4 {
		return binary.BigEndian.Uint32(name)
	}
	var prefix [4]byte
	copy(prefix[:], name)
	return binary.BigEndian.Uint32(prefix[:])
}

func (c *canonicalizer) getName(index int32) []byte {
	m := &c.members[index]
	if m.hasEscapedName {
		return unquoteString(c.body[m.start:m.nameEnd])
	}
	return c.body[m.start+1 : m.nameEnd-1]
}

// appendText appends JSON text that holds no object members and only whole strings, with minimal escapes.
func (c *canonicalizer) appendText(text []byte) {
	for c.hasEscapes {
		escape := bytes.IndexByte(text, '\\')
		if escape < 0 {
			break
		}
		// No escaped quote precedes the first backslash, so the last quote before it opens its string.
		start := bytes.LastIndexByte(text[:escape], '"')
		end := findStringEnd(text, start)
		c.text, _ = jsontext.AppendUnquote(c.text[:0], text[start:end]) // neither call fails on validated input
		c.output, _ = jsontext.AppendQuote(append(c.output, text[:start]...), c.text)
		text = text[end:]
	}
	c.output = append(c.output, text...)
}

// compareUTF16 orders UTF-8 text by UTF-16 code units. That is byte order, except that U+E000 to
// U+FFFF (lead bytes 0xEE and 0xEF) follow the supplementary planes.
func compareUTF16(a, b []byte) int {
	for index := range min(len(a), len(b)) {
		if x, y := a[index], b[index]; x != y {
			if min(x, y) >= 0xEE && (x >= 0xF0) != (y >= 0xF0) {
				x, y = y, x
			}
			return cmp.Compare(x, y)
		}
	}
	return cmp.Compare(len(a), len(b))
}
