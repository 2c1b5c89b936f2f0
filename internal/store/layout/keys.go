// Package layout defines the keys and values of a data directory. It performs no I/O.
// docs/storage.md describes the format.
package layout

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/portmere/coppice/internal/store/kv"
)

// A Keyspace is the number of a database, and the first four bytes of each of its keys.
// Numbers are never reused.
type Keyspace uint32

// Catalog holds the keys that belong to no database.
const Catalog Keyspace = 0

// KeyPrefixLength covers the keyspace and the kind.
const KeyPrefixLength = 5

// AppendPrefix appends what all keys of kind start with.
func (k Keyspace) AppendPrefix(dst []byte, kind byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(k)), kind)
}

// AppendKey appends the key that consists of kind and suffix.
func (k Keyspace) AppendKey(dst []byte, kind byte, suffix string) []byte {
	return append(k.AppendPrefix(dst, kind), suffix...)
}

// AppendScopedKey appends the key that consists of kind, a length-prefixed scope and suffix.
func (k Keyspace) AppendScopedKey(dst []byte, kind byte, scope, suffix string) []byte {
	return append(AppendField(k.AppendPrefix(dst, kind), scope), suffix...)
}

// AppendChannelKey appends the key of a feed entry. The empty channel is the whole feed.
func (k Keyspace) AppendChannelKey(dst, channel []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendField(k.AppendPrefix(dst, KindChannel), channel), sequence)
}

// AppendRecordKey appends the key of a record.
func (k Keyspace) AppendRecordKey(dst []byte, localityKey uint32, sequence uint64) []byte {
	dst = binary.BigEndian.AppendUint32(k.AppendPrefix(dst, KindRecord), localityKey)
	return binary.BigEndian.AppendUint64(dst, sequence)
}

// GetBounds returns the half-open range of all keys in k.
func (k Keyspace) GetBounds() (lower, upper []byte) {
	return k.AppendPrefix(nil, 0), k.AppendPrefix(nil, 0xff)
}

// DecodeKeyspace returns the keyspace of key.
func DecodeKeyspace(key []byte) Keyspace { return Keyspace(binary.BigEndian.Uint32(key)) }

// DecodeKeySequence returns the sequence that ends a channel key or a record key.
func DecodeKeySequence(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

func (k Keyspace) String() string { return strconv.FormatUint(uint64(k), 10) }

// ParseKeyspace is the inverse of Keyspace.String.
func ParseKeyspace(value []byte) (Keyspace, error) {
	number, err := strconv.ParseUint(string(value), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%w: database number: %w", kv.ErrCorruption, err)
	}
	return Keyspace(number), nil
}

// AppendBlobKey appends the key of section that ends with suffix.
func (k Keyspace) AppendBlobKey(dst []byte, section byte, suffix []byte) []byte {
	return append(append(k.AppendPrefix(dst, KindBlob), section), suffix...)
}

// AppendFingerprintKey appends the key of the root page of a block of fingerprints.
func (k Keyspace) AppendFingerprintKey(dst []byte, id string, block uint64) []byte {
	return binary.AppendUvarint(k.AppendScopedKey(dst, KindFingerprints, id, ""), block)
}

// AppendWidePrefix appends what the keys of all parts of a wide document start with.
func (k Keyspace) AppendWidePrefix(dst []byte, id string) []byte {
	return k.AppendScopedKey(dst, KindWide, id, "")
}

// AppendIndexPrefix appends the state key of a query index, or what the keys of its entries start with.
func (k Keyspace) AppendIndexPrefix(dst []byte, kind byte, indexID uint64) []byte {
	return binary.BigEndian.AppendUint64(k.AppendPrefix(dst, kind), indexID)
}
