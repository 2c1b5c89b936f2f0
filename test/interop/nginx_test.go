package interop

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
)

const nginxConfiguration = `
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path body;
	proxy_temp_path proxy;
	fastcgi_temp_path fastcgi;
	uwsgi_temp_path uwsgi;
	scgi_temp_path scgi;
	server {
		listen %s ssl;
		ssl_certificate server.pem;
		ssl_certificate_key server.key;
		large_client_header_buffers 4 32k;
		location / {
			proxy_pass %s;
			%s
		}
	}
}
`

// startNginx terminates TLS in front of the shared Coppice, with directives in its location.
// It returns that Coppice as seen through nginx, and the settings that trust it.
func startNginx(t *testing.T, directives string) (*server, config.TLS) {
	t.Helper()
	address, _, err := cluster.ReserveAddress()
	require.NoError(t, err)
	authority, err := certificate.NewAuthority("nginx test")
	require.NoError(t, err)
	pair, err := authority.Issue([]string{"127.0.0.1"})
	require.NoError(t, err)
	directory := t.TempDir()
	for name, content := range map[string][]byte{
		"nginx.conf": fmt.Appendf(nil, nginxConfiguration, address, coppice.client.URL(), directives),
		"ca.pem":     authority.CertificatePEM, "server.pem": pair.CertificatePEM, "server.key": pair.KeyPEM,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	waitUntil(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	settings, url := config.TLS{CAFile: filepath.Join(directory, "ca.pem")}, "https://admin:"+adminPassword+"@"+address
	tlsConfig, err := settings.LoadClientConfig()
	require.NoError(t, err)
	proxyClient, err := client.New(client.Options{URL: url, TLS: tlsConfig})
	require.NoError(t, err)
	return &server{name: "nginx", url: url, client: proxyClient}, settings
}

// startTablet returns the database of a new tablet, with a manual link to upstream.
func startTablet(t *testing.T, upstream database, settings config.TLS) database {
	t.Helper()
	node := startNode(t, "tablet-"+upstream.name, "tablet", func(n *cluster.Node) {
		n.Config.TLS, n.Config.Links = settings, []config.Link{{Database: upstream.name, Upstreams: []string{upstream.url}, Manual: true}}
	})
	return database{newCoppiceServer(node), upstream.name}
}

func TestDefaultNginxIsNamedInTheError(t *testing.T) {
	t.Parallel()
	proxy, settings := startNginx(t, "")
	tablet := startTablet(t, proxy.createDatabase(t), settings)
	err := tablet.client.DoJSON(t.Context(), http.MethodPost, "/"+tablet.name+"/_sync", object{}, nil)
	if err == nil || !strings.Contains(err.Error(), `the proxy "nginx`) || !strings.Contains(err.Error(), "Upgrade and Connection headers") {
		t.Errorf("error = %v, expected one that names nginx and the missing headers", err)
	}
}

func TestDocumentedNginxSettingsCarrySyncAndHTTP(t *testing.T) {
	t.Parallel()
	path, err := filepath.Abs("../../packaging/nginx.conf")
	require.NoError(t, err)
	proxy, settings := startNginx(t, fmt.Sprintf("include %q;", path))
	hub := proxy.createDatabase(t)
	documentCount := populateDatabase(t, hub)
	tablet := startTablet(t, hub, settings)
	tablet.putDocument(t, "offline", object{"_attachments": object{"photo.jpg": newAttachment("image/jpeg", generateBytes(7, 3<<20))}})
	tablet.call(t, http.MethodPost, "/_sync", object{}, nil)
	require.NoError(t, compareDatabases(t.Context(), hub, tablet, documentCount+1))
}
