package selector

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"github.com/portmere/coppice/internal/document"
)

// CollationVersion changes whenever AppendSortKey may give another result.
const CollationVersion = "2/" + collate.UnicodeVersion + "/" + collate.CLDRVersion + "/" + unicode.Version

// keyTerminator ends a string, an array and an object. It is below every weight and every valueKind.
const keyTerminator = 0

// minInexactInteger is the magnitude from which distinct integers can round to one float64.
const minInexactInteger = 1 << 53

// AppendSortKey appends the key of a validated JSON value. Keys compare bytewise as their values do in
// CouchDB, and none is a prefix of another. Selectors and indexes have no other definition of order.
func AppendSortKey(dst, v []byte) []byte {
	switch kind := getKind(v); kind {
	case kindNull:
		return append(dst, byte(kind))
	case kindBoolean:
		return append(dst, byte(kind), v[0]) // 'f' precedes 't'
	case kindNumber:
		return appendNumberKey(append(dst, byte(kind)), v)
	case kindString:
		return appendStringKey(append(dst, byte(kind)), document.DecodeString(v))
	}
	dst, _ = appendNextKey(dst, jsontext.NewDecoder(bytes.NewBuffer(v), jsontext.AllowDuplicateNames(true)))
	return dst
}

// appendNextKey appends the key of the decoder's next value. The members of an object are sorted, because
// a revision id does not depend on their order, so two nodes may store one revision in different orders.
func appendNextKey(dst []byte, decoder *jsontext.Decoder) (_ []byte, err error) {
	kind := decoder.PeekKind()
	if kind != '[' && kind != '{' {
		scalar, err := decoder.ReadValue()
		if err != nil {
			return dst, err
		}
		return AppendSortKey(dst, scalar), nil
	}
	dst = append(dst, byte(getKind(value{byte(kind)})))
	start := len(dst)
	var memberEnds []int
	for _, err = decoder.ReadToken(); err == nil && decoder.PeekKind() != ']' && decoder.PeekKind() != '}'; {
		if dst, err = appendNextKey(dst, decoder); err == nil && kind == '{' {
			dst, err = appendNextKey(dst, decoder)
			memberEnds = append(memberEnds, len(dst))
		}
	}
	if err == nil {
		sortMemberKeys(dst, start, memberEnds)
		_, err = decoder.ReadToken()
	}
	return append(dst, keyTerminator), err
}

// sortMemberKeys sorts in place the parts of key that begin at start and end at each of ends.
func sortMemberKeys(key []byte, start int, ends []int) {
	members, offset := make([][]byte, len(ends)), start
	for index, end := range ends {
		members[index], offset = key[offset:end], end
	}
	if !slices.IsSortedFunc(members, bytes.Compare) {
		slices.SortFunc(members, bytes.Compare)
		copy(key[start:], slices.Concat(members...))
	}
}

// IDPath is the path of a document's id.
var IDPath = Path{"_id"}

// A Collation is AppendSortKey, or a function with the same properties for another order.
type Collation func(dst, v []byte) []byte

// GetCollation returns the order of the field at p. As in CouchDB, ids compare bytewise, and follow
// every other type, also in an array's element.
func (p Path) GetCollation() Collation {
	if slices.Equal(p, IDPath) {
		return appendIDKey
	}
	return AppendSortKey
}

func appendIDKey(dst, v []byte) []byte {
	if getKind(v) != kindString {
		// CouchDB has Erlang's order here: numbers, false, null, true, objects, arrays.
		return AppendSortKey(append(dst, byte(kindNull), byte(1+bytes.IndexAny([]byte("fnt{["), string(v[:min(len(v), 1)])))), v)
	}
	escaped := bytes.ReplaceAll(document.DecodeString(v), []byte{0}, []byte{0, 1})
	return append(append(append(dst, byte(kindString)), escaped...), 0, keyTerminator)
}

func appendNumberKey(dst []byte, text value) []byte {
	number, _ := strconv.ParseFloat(string(text), 64) // out of range gives an infinity
	magnitude := math.Abs(number)
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(dst, math.Float64bits(magnitude)|1<<63)
	if magnitude >= minInexactInteger {
		digits := bytes.TrimPrefix(text, []byte("-"))
		if bytes.ContainsAny(digits, ".eE") {
			digits = strconv.AppendFloat(nil, magnitude, 'f', 0, 64)
		}
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(len(digits))), digits...)
	}
	for index := start; number < 0 && index < len(dst); index++ {
		dst[index] = ^dst[index]
	}
	return dst
}

type pooledCollator struct {
	collator *collate.Collator
	buffer   collate.Buffer
}

var collatorPool = sync.Pool{New: func() any { return &pooledCollator{collator: collate.New(language.Und)} }}

// appendStringKey uses the Unicode Collation Algorithm, whose keys end with non-zero weights of one byte.
func appendStringKey(dst, text []byte) []byte {
	pooled := collatorPool.Get().(*pooledCollator)
	defer collatorPool.Put(pooled)
	pooled.buffer.Reset()
	return append(append(dst, pooled.collator.Key(&pooled.buffer, anchorRecentCharacters(text))...), keyTerminator)
}

// sortKeyBufferBytes holds the key of a timestamp.
const sortKeyBufferBytes = 192

// newComparison returns a function that gives the sign of a field minus argument.
func (c Collation) newComparison(argument value) func(field value) int {
	key := c(nil, argument)
	return func(field value) int {
		if bytes.Equal(field, argument) {
			return 0
		}
		return bytes.Compare(c(make([]byte, 0, sortKeyBufferBytes), field), key)
	}
}

// A valueSet holds the sort keys of values.
type valueSet struct {
	collation Collation
	keys      map[string]bool
}

func (c Collation) newValueSet(values []value) valueSet {
	set := valueSet{c, make(map[string]bool, len(values))}
	for _, v := range values {
		set.keys[string(c(nil, v))] = true
	}
	return set
}

func (s valueSet) contains(v value) bool {
	return s.keys[string(s.collation(make([]byte, 0, sortKeyBufferBytes), v))]
}
