package revtree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

const binaryHashLength = 16

// emptyHashText stands for the empty hash of an id such as "1-", which CouchDB
// accepts. It is not UTF-8, so no other hash equals it.
const emptyHashText = "\xff"

// RevisionID is a generation and a hash. It is comparable, and its zero value
// means no revision.
type RevisionID struct {
	generation uint64
	hash       [binaryHashLength]byte // a hash of 32 lowercase hexadecimal digits
	text       string                 // any other hash
}

// ParseRevisionID parses "generation-hash".
func ParseRevisionID(text string) (RevisionID, error) {
	digits, hash, hasSeparator := strings.Cut(text, "-")
	generation, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !hasSeparator {
		return RevisionID{}, fmt.Errorf("%w: %.64q is not of the form generation-hash", ErrInvalidRevision, text)
	}
	return NewRevisionID(generation, hash)
}

// NewRevisionID validates generation and hash, which is opaque UTF-8 text.
func NewRevisionID(generation uint64, hash string) (RevisionID, error) {
	if generation == 0 || generation > MaxGeneration {
		return RevisionID{}, fmt.Errorf("%w: generation %d is outside 1..%d", ErrInvalidRevision, generation, uint64(MaxGeneration))
	}
	if binaryHash, ok := parseBinaryHash(hash); ok {
		return NewHashedRevisionID(generation, binaryHash), nil
	}
	if hash == "" {
		return RevisionID{generation: generation, text: emptyHashText}, nil
	}
	if len(hash) > MaxHashLength || !utf8.ValidString(hash) {
		return RevisionID{}, fmt.Errorf("%w: hash %.64q is not UTF-8 of at most %d bytes", ErrInvalidRevision, hash, MaxHashLength)
	}
	return RevisionID{generation: generation, text: strings.Clone(hash)}, nil
}

// NewHashedRevisionID returns the id whose hash is the hexadecimal form of hash.
func NewHashedRevisionID(generation uint64, hash [binaryHashLength]byte) RevisionID {
	return RevisionID{generation: generation, hash: hash}
}

// hexDigitValues maps a lowercase hexadecimal digit to its value, and any other byte to 0xff.
var hexDigitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = byte(strings.IndexByte("0123456789abcdef", byte(character)))
	}
	return values
}()

func parseBinaryHash[Text string | []byte](text Text) (hash [binaryHashLength]byte, ok bool) {
	if len(text) != 2*binaryHashLength {
		return hash, false
	}
	var allBits byte
	for index := range hash {
		high, low := hexDigitValues[text[2*index]], hexDigitValues[text[2*index+1]]
		hash[index] = high<<4 | low
		allBits |= high | low
	}
	return hash, allBits < 16
}

// Generation returns the number of revisions from the root to id, inclusive.
func (id RevisionID) Generation() uint64 { return id.generation }

// IsZero reports whether id means no revision.
func (id RevisionID) IsZero() bool { return id.generation == 0 }

// IsOpaque reports whether the hash is arbitrary text, which may need escaping.
func (id RevisionID) IsOpaque() bool { return id.text != "" }

// Hash returns the text after the generation.
func (id RevisionID) Hash() string {
	var buffer [2 * binaryHashLength]byte
	return string(id.AppendHash(buffer[:0]))
}

// AppendHash appends the text after the generation, without escaping it.
func (id RevisionID) AppendHash(dst []byte) []byte {
	switch {
	case id.IsZero() || id.text == emptyHashText:
		return dst
	case id.IsOpaque():
		return append(dst, id.text...)
	default:
		return hex.AppendEncode(dst, id.hash[:])
	}
}

// AppendString appends "generation-hash" without escaping it, or nothing for the zero id.
func (id RevisionID) AppendString(dst []byte) []byte {
	if id.IsZero() {
		return dst
	}
	return id.AppendHash(append(strconv.AppendUint(dst, id.generation, 10), '-'))
}

func (id RevisionID) String() string {
	var buffer [64]byte
	return string(id.AppendString(buffer[:0]))
}

// AppendText implements encoding.TextAppender. It never fails.
func (id RevisionID) AppendText(dst []byte) ([]byte, error) { return id.AppendString(dst), nil }

// MarshalText implements encoding.TextMarshaler.
func (id RevisionID) MarshalText() ([]byte, error) { return id.AppendString(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text is the zero id.
func (id *RevisionID) UnmarshalText(text []byte) (err error) {
	*id = RevisionID{}
	if len(text) > 0 {
		*id, err = ParseRevisionID(string(text))
	}
	return err
}

// Compare orders ids by generation, then by the text of the hash.
func (id RevisionID) Compare(other RevisionID) int {
	if id.generation != other.generation {
		return cmp.Compare(id.generation, other.generation)
	}
	if !id.IsOpaque() && !other.IsOpaque() {
		return bytes.Compare(id.hash[:], other.hash[:])
	}
	var left, right [MaxHashLength]byte
	return bytes.Compare(id.AppendHash(left[:0]), other.AppendHash(right[:0]))
}

// Fingerprint returns a 64-bit hash of id that is stable across processes.
func (id RevisionID) Fingerprint() uint64 {
	var buffer [1 + MaxHashLength]byte
	return computeFingerprint(id.generation, id.appendEncodedHash(buffer[:0]))
}

func computeFingerprint(generation uint64, encodedHash []byte) uint64 {
	if isAbbreviation(encodedHash) && len(encodedHash) == len(abbreviationPrefix)+AbbreviationBytes {
		return binary.LittleEndian.Uint64(encodedHash[len(abbreviationPrefix):])
	}
	return xxh3.HashSeed(encodedHash, generation)
}

// appendEncodedHash appends a length byte and the text, or a zero byte and the binary hash.
func (id RevisionID) appendEncodedHash(dst []byte) []byte {
	if id.IsOpaque() {
		return append(append(dst, byte(len(id.text))), id.text...)
	}
	return append(append(dst, 0), id.hash[:]...)
}

// getEncodedHashLength returns the length of the encoded hash that starts with firstByte.
func getEncodedHashLength(firstByte byte) int {
	if firstByte == 0 {
		return 1 + binaryHashLength
	}
	return 1 + int(firstByte)
}

// newDecodedRevisionID builds an id from an encoded hash that was already validated.
func newDecodedRevisionID(generation uint64, encodedHash []byte) RevisionID {
	if encodedHash[0] == 0 {
		return RevisionID{generation: generation, hash: [binaryHashLength]byte(encodedHash[1:])}
	}
	return RevisionID{generation: generation, text: string(encodedHash[1:])}
}

// AppendRevisionID appends the binary encoding of id, which may be zero.
func AppendRevisionID(dst []byte, id RevisionID) []byte {
	dst = binary.AppendUvarint(dst, id.generation)
	if id.IsZero() {
		return dst
	}
	return id.appendEncodedHash(dst)
}

// DecodeRevisionID decodes the output of AppendRevisionID from the start of data.
func DecodeRevisionID(data []byte) (id RevisionID, rest []byte, err error) {
	if len(data) > 0 && data[0] == 0 {
		return RevisionID{}, data[1:], nil
	}
	d := newDecoder(data)
	id = d.readRevisionID()
	return id, d.Data, d.getError()
}
