package store

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// EncodeMetadata returns an entry that holds value as JSON. value must have a type that JSON can represent.
func EncodeMetadata(key string, value any) MetadataEntry {
	encoded, _ := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	return MetadataEntry{Key: key, Value: encoded}
}

// DecodeMetadata reads the JSON under key into value. It leaves value unchanged if key is absent.
func (m *metadataStore) DecodeMetadata(key string, value any) (found bool, err error) {
	data, err := m.GetMetadata(key)
	if err != nil || data == nil {
		return false, err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return false, fmt.Errorf("read %s of database %q: %w: %w", key, m.Name(), ErrCorruption, err)
	}
	return true, nil
}
