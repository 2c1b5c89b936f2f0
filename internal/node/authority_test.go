package node_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestEachLinkVerifiesItsServerWithItsOwnAuthority(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	foreign, err := certificate.NewAuthority("other fleet")
	require.NoError(t, err)
	tablet, err := node.Open(node.Options{Role: node.RoleTablet, ManualOnly: true, Store: store.Options{Directory: t.TempDir(), Profile: store.ProfileTablet}})
	require.NoError(t, err)
	defer func() { require.NoError(t, tablet.Close()) }()
	authorities := map[string][]byte{
		"own": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), "foreign": foreign.CertificatePEM, "none": nil,
	}
	for database, authority := range authorities {
		require.NoError(t, tablet.SetLink(node.Link{Database: database, Upstreams: []string{server.URL}, Authority: string(authority)}))
	}
	var syncs sync.WaitGroup
	for database := range authorities {
		syncs.Go(func() {
			_, err := tablet.Sync(t.Context(), database, nil)
			isVerified, isRefused := remote.GetStatusCode(err) == http.StatusForbidden, errors.As(err, new(x509.UnknownAuthorityError))
			if isVerified != (database == "own") || isVerified == isRefused {
				t.Errorf("sync of %q: %v", database, err)
			}
		})
	}
	syncs.Wait()
}
