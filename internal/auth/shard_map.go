package auth

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// shardMapID is the record that holds the shard.Map of a sharded fleet.
const shardMapID = "shards:map"

const maxShardMapAttempts = 10

type shardMapRecord struct{ shard.Map }

func (r shardMapRecord) mergeConflict(other shardMapRecord) shardMapRecord {
	if r.Validate() != nil {
		return other
	} else if other.Validate() != nil {
		return r
	}
	return shardMapRecord{*r.Merge(&other.Map)}
}

func readShardMap(handle *store.Handle) (stored versioned[shardMapRecord], shardMap *shard.Map, err error) {
	if stored, err = readRecord[shardMapRecord](handle, shardMapID); err != nil || !stored.exists() {
		return stored, nil, err
	} else if err := stored.value.Validate(); err != nil {
		return stored, nil, fmt.Errorf("read %s/%s: %w", DatabaseName, shardMapID, err)
	}
	return stored, &stored.value.Map, nil
}

// ReadShardMap returns the map in records, the database DatabaseName, or nil if no hub has published one.
func ReadShardMap(records *store.Database) (*shard.Map, error) {
	_, shardMap, err := readShardMap(records.WithAccess(store.FullAccess))
	return shardMap, err
}

// UpdateShardMap durably publishes the result of change, which receives that of ReadShardMap. It may call change again,
// and writes nothing for an equal map.
func (a *Authenticator) UpdateShardMap(change func(*shard.Map) (*shard.Map, error)) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	// A sync may merge another hub's change between the read and the write.
	for range maxShardMapAttempts {
		if err = a.writeShardMap(change); !errors.Is(err, store.ErrConflict) {
			break
		}
	}
	return err
}

// writeShardMap requires writeMutex.
func (a *Authenticator) writeShardMap(change func(*shard.Map) (*shard.Map, error)) error {
	stored, current, err := readShardMap(a.replica.handle.Load())
	if err != nil {
		return err
	}
	changed, err := change(current)
	if err != nil || reflect.DeepEqual(changed, current) {
		return err
	}
	var batch recordBatch
	addUpdate(&batch, stored, shardMapRecord{*changed})
	return a.replica.commit(&batch)
}
