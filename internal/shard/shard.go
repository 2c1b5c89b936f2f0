// Package shard owns the topology of a sharded fleet: which shard holds a document id, and which hubs hold a shard.
// It performs no I/O.
package shard

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
)

// hashSeed makes the partition independent of the hashes by which sync sessions bucket ids. Stored data depends on it.
const hashSeed = 0x636f7070696365

// A Shard selects the ids for which ComputeIndex with Count returns Index. The zero value selects every id.
type Shard struct{ Index, Count int }

// ComputeIndex returns the index of the shard that holds id, among shardCount shards. It returns 0 if shardCount is 0.
// Design documents and local documents are in shard 0.
func ComputeIndex(id string, shardCount int) int {
	if shardCount <= 1 || strings.HasPrefix(id, "_design/") || strings.HasPrefix(id, "_local/") {
		return 0
	}
	return int(xxh3.HashStringSeed(id, hashSeed) % uint64(shardCount))
}

// Find returns the shard that holds id, among shardCount shards.
func Find(id string, shardCount int) Shard { return Shard{ComputeIndex(id, shardCount), shardCount} }

// IsWhole reports whether s is the zero value, which stands for an unsharded database.
func (s Shard) IsWhole() bool { return s.Count == 0 }

// Contains reports whether id belongs to s.
func (s Shard) Contains(id string) bool { return ComputeIndex(id, s.Count) == s.Index }

// QualifyName returns the name that a database or a metadata key has for s, such as "orders$7".
func (s Shard) QualifyName(name string) string {
	if s.IsWhole() {
		return name
	}
	return fmt.Sprintf("%s$%d", name, s.Index)
}

func (s Shard) String() string { return fmt.Sprintf("shard %d of %d", s.Index, s.Count) }
