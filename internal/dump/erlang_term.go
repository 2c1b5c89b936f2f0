package dump

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/document"
)

// The functions in this file return the bytes of Erlang's term_to_binary with minor_version 1, which CouchDB hashes.

// The tags of the external term format.
const (
	erlangVersion      = 131
	erlangFloat        = 70
	erlangSmallInteger = 97
	erlangInteger      = 98
	erlangAtom         = 100
	erlangSmallTuple   = 104
	erlangNil          = 106
	erlangString       = 107
	erlangList         = 108
	erlangBinary       = 109
	erlangSmallBig     = 110
)

// maxHashedDepth bounds the time of a recursion that scans and copies each level of a value.
const maxHashedDepth = 32

func encodeErlangAtom(name string) []byte {
	return append([]byte{erlangAtom, 0, byte(len(name))}, name...)
}

func encodeErlangBoolean(value bool) []byte { return encodeErlangAtom(strconv.FormatBool(value)) }

func encodeErlangBinary[Text string | []byte](text Text) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{erlangBinary}, uint32(len(text))), text...)
}

func encodeErlangInteger(value int64) []byte {
	switch value {
	case int64(uint8(value)):
		return []byte{erlangSmallInteger, byte(value)}
	case int64(int32(value)):
		return binary.BigEndian.AppendUint32([]byte{erlangInteger}, uint32(value))
	}
	magnitude := big.NewInt(value).Bytes()
	slices.Reverse(magnitude)
	return append([]byte{erlangSmallBig, byte(len(magnitude)), byte(uint64(value) >> 63)}, magnitude...)
}

func encodeErlangTuple(terms ...[]byte) []byte {
	return append([]byte{erlangSmallTuple, byte(len(terms))}, slices.Concat(terms...)...)
}

func encodeErlangList(terms ...[]byte) []byte {
	if len(terms) == 0 {
		return []byte{erlangNil}
	}
	if len(terms) > math.MaxUint16 || slices.ContainsFunc(terms, func(term []byte) bool { return term[0] != erlangSmallInteger }) {
		return slices.Concat(binary.BigEndian.AppendUint32([]byte{erlangList}, uint32(len(terms))), slices.Concat(terms...), []byte{erlangNil})
	}
	encoded := binary.BigEndian.AppendUint16([]byte{erlangString}, uint16(len(terms)))
	for _, term := range terms {
		encoded = append(encoded, term[1])
	}
	return encoded
}

// encodeErlangJSON encodes a validated value as CouchDB's parser represents it. An integer
// of over 64 bits, or a value below maxHashedDepth, yields another term, and so another hash.
func encodeErlangJSON(value []byte, depth int) []byte {
	if depth > maxHashedDepth {
		return encodeErlangAtom("too_deep")
	}
	var terms [][]byte
	switch value[0] {
	case '{':
		for name, member := range document.IterateMembers(value) {
			terms = append(terms, encodeErlangTuple(encodeErlangBinary(name), encodeErlangJSON(member, depth+1)))
		}
		return encodeErlangTuple(encodeErlangList(terms...))
	case '[':
		for element := range document.IterateElements(value) {
			terms = append(terms, encodeErlangJSON(element, depth+1))
		}
		return encodeErlangList(terms...)
	case '"':
		return encodeErlangBinary(document.DecodeString(value))
	case 't', 'f', 'n':
		return encodeErlangAtom(string(value))
	}
	if integer, err := strconv.ParseInt(string(value), 10, 64); err == nil {
		return encodeErlangInteger(integer)
	}
	number, _ := strconv.ParseFloat(string(value), 64) // an overflow yields an infinity, which CouchDB never hashes
	return binary.BigEndian.AppendUint64([]byte{erlangFloat}, math.Float64bits(number))
}
