package selector

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"github.com/portmere/coppice/internal/document"
)

// CollationVersion changes whenever AppendSortKey may give another result.
const CollationVersion = "1/" + collate.UnicodeVersion + "/" + collate.CLDRVersion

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
	decoder := jsontext.NewDecoder(bytes.NewBuffer(v), jsontext.AllowDuplicateNames(true))
	for {
		var err error
		switch kind := decoder.PeekKind(); kind {
		case '[', '{':
			dst = append(dst, byte(getKind(value{byte(kind)})))
			_, err = decoder.ReadToken()
		case ']', '}':
			dst = append(dst, keyTerminator)
			_, err = decoder.ReadToken()
		default:
			var scalar jsontext.Value
			if scalar, err = decoder.ReadValue(); err == nil {
				dst = AppendSortKey(dst, scalar)
			}
		}
		if err != nil { // the end of v
			return dst
		}
	}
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
	return append(append(dst, pooled.collator.Key(&pooled.buffer, text)...), keyTerminator)
}

// sortKeyBufferBytes holds the key of a timestamp.
const sortKeyBufferBytes = 192

// An operand is the argument of a comparison.
type operand struct {
	text    value
	sortKey []byte
}

func newOperand(text value) operand { return operand{text, AppendSortKey(nil, text)} }

// compareField returns the sign of field minus o.
func (o operand) compareField(field value) int {
	if order := cmp.Compare(getKind(field), getKind(o.text)); order != 0 || bytes.Equal(field, o.text) {
		return order
	}
	return bytes.Compare(AppendSortKey(make([]byte, 0, sortKeyBufferBytes), field), o.sortKey)
}

// A valueSet holds the sort keys of values.
type valueSet map[string]struct{}

func newValueSet(values []value) valueSet {
	set := make(valueSet, len(values))
	for _, v := range values {
		set[string(AppendSortKey(nil, v))] = struct{}{}
	}
	return set
}

func (s valueSet) contains(v value) bool {
	_, isFound := s[string(AppendSortKey(make([]byte, 0, sortKeyBufferBytes), v))]
	return isFound
}
