package auth

import (
	"bytes"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store"
)

// A hub may have no peer or depot that could return its keys, so it keeps the records of the keys at
// store.PublicKeysKey too, which outlasts a rebuild.

// reconcileKeyCopy publishes the keys, retirements and revocations that only the copy has, and then
// adds the published keys to the copy. It requires writeMutex.
func (a *Authenticator) reconcileKeyCopy() error {
	handle, copied := a.replica.handle.Load(), map[string]keyRecord{}
	stored, err := handle.Database().GetMetadata(store.PublicKeysKey)
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, &copied)
	}
	if err != nil {
		return err
	}
	var batch recordBatch
	for _, id := range slices.Sorted(maps.Keys(copied)) {
		key, err := readRecord[keyRecord](handle, keyPrefix+id)
		if err != nil {
			continue // The replica reports the record, and refuses its tokens.
		}
		if merged := key.value.mergeConflict(copied[id]); !key.exists() {
			addUpdate(&batch, key, copied[id])
		} else if merged.Revoked != key.value.Revoked || !merged.RetiredAt.Equal(key.value.RetiredAt) {
			addUpdate(&batch, key, merged)
		}
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	for _, id := range a.replica.listKeyIDs() {
		if key, isKnown := a.replica.getKey(id); isKnown || key.Revoked {
			copied[id] = key.mergeConflict(copied[id])
		}
	}
	encoded, err := json.Marshal(copied, json.Deterministic(true))
	if err != nil || len(copied) == 0 || bytes.Equal(encoded, stored) {
		return err
	}
	return handle.Database().PutMetadata(store.MetadataEntry{Key: store.PublicKeysKey, Value: encoded})
}
