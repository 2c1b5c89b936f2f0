package store

import (
	"testing"

	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/test/require"
)

func TestMaintenanceDeletesAttestationsAndTheirKey(t *testing.T) {
	f := newFixture(t)
	expectedByKey := map[string]string{backup.AttestationKeyKey: "", legacyAttestationPrefix + "order": "", LinkSettingsKey: "value"}
	for key := range expectedByKey {
		require.NoError(t, f.db.PutMetadata(MetadataEntry{key, []byte("value")}))
	}
	f.db.maintainOlderFormats()
	for key, expected := range expectedByKey {
		value, err := f.db.GetMetadata(key)
		require.NoError(t, err)
		requireEqual(t, key, string(value), expected)
	}
}
