package shard

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// MaxCount bounds the number of shards, and with it the sessions of a gateway.
const MaxCount = 256

// A Layout is the permanent part of a sharded fleet's topology. The zero value describes an unsharded fleet.
type Layout struct {
	// Database is the logical name of the sharded database, which clients and grants use.
	Database string `json:"database"`
	Count    int    `json:"count"`
}

// Validate refuses the zero value.
func (l Layout) Validate() error {
	if l.Database == "" {
		return errors.New("the name of the sharded database is empty")
	} else if l.Count < 1 || l.Count > MaxCount {
		return fmt.Errorf("the shard count is %d, expected between 1 and %d", l.Count, MaxCount)
	}
	return nil
}

// IsSharded reports whether database is the logical name of the sharded database.
func (l Layout) IsSharded(database string) bool { return l.Count > 0 && database == l.Database }

// CountShards returns the number of shards of the database with a logical name, or 0 if it is not sharded.
func (l Layout) CountShards(database string) int {
	if !l.IsSharded(database) {
		return 0
	}
	return l.Count
}

// ParseDatabaseName inverts Shard.QualifyName. Any name that is not a shard's is returned unchanged, with the zero Shard.
func (l Layout) ParseDatabaseName(name string) (logicalName string, _ Shard) {
	if l.Count == 0 {
		return name, Shard{}
	}
	index, err := strconv.Atoi(strings.TrimPrefix(name, l.Database+"$"))
	if s := (Shard{index, l.Count}); err == nil && index >= 0 && index < s.Count && s.QualifyName(l.Database) == name {
		return l.Database, s
	}
	return name, Shard{}
}

// FindShard returns the shard that holds id.
func (l Layout) FindShard(id string) Shard { return Find(id, l.Count) }

// ListShards returns all shards in order.
func (l Layout) ListShards() (shards []Shard) {
	for index := range l.Count {
		shards = append(shards, Shard{index, l.Count})
	}
	return shards
}
