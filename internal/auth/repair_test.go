package auth

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// zeroTables destroys every table of the store in the directory "data".
func zeroTables(t *testing.T, fs vfs.FS) {
	t.Helper()
	names, err := fs.List("data/documents")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := fs.OpenReadWrite("data/documents/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, info.Size()), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

func TestRunningHubKeepsAndAppliesRevocationsAfterARepair(t *testing.T) {
	fs := vfs.NewMem()
	storage, err := store.Open(store.Options{Directory: "data", FS: fs, Profile: store.ProfileTablet, CacheBytes: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	hub := openAuthenticator(t, Options{Store: storage})
	revokedBefore, revokedAfter, valid := issueToken(t, hub, "before"), issueToken(t, hub, "after"), issueToken(t, hub, "valid")
	require.NoError(t, hub.Revoke("before", false))
	for index := range 20 {
		issueToken(t, hub, fmt.Sprint("tablet-", index))
	}
	require.NoError(t, hub.replica.handle.Load().Database().Compact(t.Context()))
	zeroTables(t, fs)
	require.WaitUntil(t, "the hub has rewritten its revocation", func() bool {
		_, _ = hub.ListCredentials() // The read finds the damage.
		enrolled, err := readEnrolment(hub.replica.handle.Load(), "before")
		return err == nil && !enrolled.credential.exists() && enrolled.revocation.exists()
	})

	require.NoError(t, hub.Revoke("after", true))
	for _, a := range []*Authenticator{hub, openAuthenticator(t, Options{Store: storage})} {
		requireInvalidToken(t, a, revokedBefore)
		requireInvalidToken(t, a, revokedAfter)
		requireValidToken(t, a, valid)
	}
}
