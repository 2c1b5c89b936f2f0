//go:build unix

package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func nameCertificateFiles(t *testing.T) config.TLS {
	directory := t.TempDir()
	return config.TLS{CAFile: filepath.Join(directory, "ca.pem"), Certificate: filepath.Join(directory, "server.pem"), Key: filepath.Join(directory, "server.key")}
}

// writeCertificates replaces the files with those of a new authority, and returns the server's expiry.
func writeCertificates(t *testing.T, files config.TLS, host string) time.Time {
	t.Helper()
	authority, err := certificate.NewAuthority("fleet")
	require.NoError(t, err)
	pair, err := authority.Issue([]string{host})
	require.NoError(t, err)
	for path, content := range map[string][]byte{files.CAFile: authority.CertificatePEM, files.Certificate: pair.CertificatePEM, files.Key: pair.KeyPEM} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	parsed, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	require.NoError(t, err)
	return parsed.Leaf.NotAfter
}

func checkLog(n *cluster.Node, expected string) error {
	if log := n.ReadLogTail(); !strings.Contains(log, expected) {
		return fmt.Errorf("the log of %s lacks %q:\n%s", n.Name, expected, log)
	}
	return nil
}

func TestSIGHUPReloadsCertificates(t *testing.T) {
	t.Parallel()
	files := nameCertificateFiles(t)
	writeCertificates(t, files, "127.0.0.1")
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	hub.Config.TLS, tablet.Config.TLS.CAFile = files, files.CAFile
	tablet.Config.Links = []config.Link{{Database: database, Upstreams: []string{hub.AdminURL()}, Manual: true}}
	require.NoError(t, c.Start(t.Context()))
	runSync := func() error {
		return tablet.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_sync", struct{}{}, nil)
	}
	reload := func(n *cluster.Node, expectedLog string) {
		require.NoError(t, syscall.Kill(n.PID(), syscall.SIGHUP))
		clustertest.WaitUntil(t, func() error { return checkLog(n, expectedLog) })
	}

	require.NoError(t, os.WriteFile(files.Key, []byte("half written"), 0o600))
	reload(hub, "the previous ones stay in use")
	require.NoError(t, runSync())

	expiry := writeCertificates(t, files, "127.0.0.1")
	reload(hub, "reloaded the certificates")
	if err := runSync(); err == nil || !strings.Contains(err.Error(), "unknown authority") {
		t.Fatalf("sync error = %v, expected the tablet to refuse the new authority", err)
	}
	reload(tablet, "reloaded the certificates")
	require.NoError(t, runSync())
	// The command knows no authority.
	command := clustertest.NewCommand(t, "status", "--data", hub.Config.Data)
	command.Env = append(command.Env, "COPPICE_ADMIN_PASSWORD="+hub.Config.Admin.Password)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("status with only --data: %v\n%s", err, output)
	}

	tlsConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	admin, err := client.New(client.Options{URL: hub.AdminURL(), TLS: tlsConfig})
	require.NoError(t, err)
	response, err := admin.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	const metric = "coppice_certificate_expiry_timestamp_seconds"
	expectText(t, string(metrics), fmt.Sprintf(`%s{certificate="server"} %v`, metric, float64(expiry.Unix())), metric+`{certificate="authority"}`)
}

// The proxy makes the hub's clock appear 70 days ahead of the tablet's.
func TestTabletWithASlowClockRenewsItsToken(t *testing.T) {
	t.Parallel()
	_, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	require.NoError(t, hub.Start(t.Context()))
	tokenPath := filepath.Join(t.TempDir(), "token")
	runCLI(t, 0, "", "credential", "issue", "tablet-1", "--database", database, "--read", "crew-1", "--write", "crew-1", "--output", tokenPath, "--config", hub.ConfigPath())
	hubURL, err := url.Parse(hub.URL())
	require.NoError(t, err)
	handler := httputil.NewSingleHostReverseProxy(hubURL)
	handler.ModifyResponse = func(response *http.Response) error {
		date, err := http.ParseTime(response.Header.Get("Date"))
		response.Header.Set("Date", date.AddDate(0, 0, 70).Format(http.TimeFormat))
		return err
	}
	proxy := httptest.NewServer(handler)
	defer proxy.Close()
	tablet.Config.Links = []config.Link{{Database: database, Upstreams: []string{proxy.URL}, Channels: []string{"crew-1"}, TokenFile: tokenPath, Manual: true}}
	require.NoError(t, tablet.Start(t.Context()))
	// A renewal in the second of issue yields no later token, so the first may fail.
	clustertest.WaitUntil(t, func() error {
		require.NoError(t, tablet.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_sync", struct{}{}, nil))
		return checkLog(tablet, "renewed the token")
	})
}
