package store

import "encoding/binary"

// A keyspace is the number of a database, and the first four bytes of each of its keys.
// Numbers are never reused.
type keyspace uint32

// catalog holds the keys that belong to no database.
const catalog keyspace = 0

// keyPrefixLength covers the keyspace and the kind.
const keyPrefixLength = 5

// Kinds of catalog keys.
const (
	kindDatabaseName    = 'd' // name -> keyspace
	kindMigratedVersion = 'g' // the version whose migration has finished
	kindLastKeyspace    = 'n'
	kindUUID            = 'u'
	kindVersion         = 'v'
)

// Kinds of database keys. Upper-case letters are reserved for wide documents and fingerprints.
const (
	kindAttached        = 'a' // id -> nothing, for each document with flagAttachments
	kindCodebook        = 'b' // codebook.ID -> codebook
	kindChannel         = 'c' // channel, sequence -> entry; the empty channel is the whole feed
	kindPointer         = 'i' // id -> header
	kindSalvagedPointer = 'j' // a pointer of the damaged engine, only during a rebuild
	kindRecheck         = 'k' // id -> summary
	kindLocal           = 'l' // namespace, id -> version, body
	kindMetadata        = 'm' // key -> value
	kindCounters        = 'n'
	kindRecord          = 'r' // partition, sequence -> record
	kindSettings        = 's'
	kindStaged          = 't' // namespace, id, revision -> time, body
	kindAudience        = 'u' // hash of an audience -> codebookChoice
	kindConflict        = 'x' // channel, id -> nothing; the empty channel lists every conflict
)

func (k keyspace) appendPrefix(dst []byte, kind byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(k)), kind)
}

// appendKey appends the key that consists of kind and suffix.
func (k keyspace) appendKey(dst []byte, kind byte, suffix string) []byte {
	return append(k.appendPrefix(dst, kind), suffix...)
}

// appendScopedKey appends the key that consists of kind, a length-prefixed scope and suffix.
func (k keyspace) appendScopedKey(dst []byte, kind byte, scope, suffix string) []byte {
	return append(appendField(k.appendPrefix(dst, kind), scope), suffix...)
}

func (k keyspace) appendChannelKey(dst, channel []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendField(k.appendPrefix(dst, kindChannel), channel), sequence)
}

func (k keyspace) appendRecordKey(dst []byte, partition uint32, sequence uint64) []byte {
	dst = binary.BigEndian.AppendUint32(k.appendPrefix(dst, kindRecord), partition)
	return binary.BigEndian.AppendUint64(dst, sequence)
}

// getBounds returns the half-open range of all keys in k.
func (k keyspace) getBounds() (lower, upper []byte) {
	return k.appendPrefix(nil, 0), k.appendPrefix(nil, 0xff)
}

func decodeKeyspace(key []byte) keyspace { return keyspace(binary.BigEndian.Uint32(key)) }

// decodeKeySequence returns the sequence that ends a channel key or a record key.
func decodeKeySequence(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:])
}

// computePrefixEnd returns the smallest key above every key that starts with prefix.
// prefix must contain a kind, which is never 0xff.
func computePrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// computeSuccessor returns the smallest key above key.
func computeSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}
