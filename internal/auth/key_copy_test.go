package auth

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestRebuiltHubKeepsRetiredAndRevokedKeys(t *testing.T) {
	fs := vfs.NewMem()
	storage, err := store.Open(store.Options{Directory: "data", FS: fs, Profile: store.ProfileTablet, CacheBytes: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	hub := openAuthenticator(t, Options{Store: storage})
	retiredToken := issueToken(t, hub, "retired")
	keyID, err := hub.RotateKey()
	require.NoError(t, err)
	revokedToken := issueToken(t, hub, "revoked")
	require.NoError(t, hub.RevokeKey(keyID))
	database := hub.replica.handle.Load().Database()
	hub.Close()
	require.NoError(t, database.Compact(t.Context()))
	zeroTables(t, fs)
	require.WaitUntil(t, "the store is rebuilt", func() bool {
		_, _ = hub.ListCredentials() // The read finds the damage.
		rebuilt, err := storage.Database(DatabaseName)
		return err == nil && rebuilt.NeedsRecovery()
	})
	hub = openAuthenticator(t, Options{Store: storage})
	requireValidToken(t, hub, retiredToken)
	requireInvalidToken(t, hub, revokedToken)
}
