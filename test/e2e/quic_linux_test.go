package e2e

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/require"
)

// distantFleet is a hub with TLS and a tablet, on hosts with a long round trip between them.
type distantFleet struct {
	*cluster.Cluster
	hub, tablet         *cluster.Node
	hubHost, tabletHost *packetnet.Host
}

func addDistantFleet(t *testing.T) *distantFleet {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	t.Parallel()
	network, err := packetnet.New(packetnet.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	c, fleet := addFleet(t, 1, 0, 1)
	f := &distantFleet{Cluster: c, hub: fleet.Hubs[0], tablet: fleet.Tablets[0]}
	assignHost := func(index int, n *cluster.Node) *packetnet.Host {
		host, err := network.AddHost(index, "cubic")
		require.NoError(t, err)
		n.CommandPrefix, n.DialContext, n.Environment = host.BuildCommandPrefix(), host.DialContext, []string{"NO_PROXY=*"}
		return host
	}
	f.hubHost, f.tabletHost = assignHost(0, f.hub), assignHost(1, f.tablet)
	f.tabletHost.SetProfile(packetnet.Profile{RoundTrip: 300 * time.Millisecond})
	f.hub.Config.Listen, f.hub.Config.TLS = netip.AddrPortFrom(f.hubHost.Address, 5984).String(), nameCertificateFiles(t)
	writeCertificates(t, f.hub.Config.TLS, f.hubHost.Address.String())
	f.tablet.Config.TLS.CAFile = f.hub.Config.TLS.CAFile
	f.tablet.Config.Links = []config.Link{{Database: database, Upstreams: []string{f.hub.AdminURL()}, Manual: true}}
	return f
}

// exchangeEdits syncs one new document in each direction, and returns the UDP bytes that the hub sent.
func (f *distantFleet) exchangeEdits(t *testing.T) int64 {
	t.Helper()
	documents := []*cluster.TrackedDocument{newDocument(rand.Text()), newDocument(rand.Text())}
	extendDocument(t, documents[0], f.hub, "", 1)
	extendDocument(t, documents[1], f.tablet, "", 1)
	f.tabletHost.TakeCounters()
	require.NoError(t, f.tablet.Client().Sync(t.Context(), database))
	for _, document := range documents {
		require.NoError(t, document.Verify(t.Context(), f.hub))
		require.NoError(t, document.Verify(t.Context(), f.tablet))
	}
	return f.tabletHost.TakeCounters().Down.UDPBytes
}

func TestDistantSyncStartsOnQUICAndMovesBulkToTCP(t *testing.T) {
	f := addDistantFleet(t)
	require.NoError(t, f.Start(t.Context()))
	photo := make([]byte, 2<<20)
	rand.Read(photo)
	response, err := f.hub.Client().Do(t.Context(), http.MethodPut, "/orders/order/photo", "image/jpeg", bytes.NewReader(photo))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NoError(t, f.tablet.Client().Sync(t.Context(), database))
	if down := f.tabletHost.TakeCounters().Down; down.UDPBytes == 0 || down.TCPBytes < int64(len(photo))/2 {
		t.Errorf("the hub sent %+v, expected some bytes on UDP and most on TCP", down)
	}
	response, err = f.tablet.Client().Do(t.Context(), http.MethodGet, "/orders/order/photo", "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if received, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(received, photo) {
		t.Errorf("the tablet has %d bytes with error %v, expected the photo", len(received), err)
	}

	writeCertificates(t, f.hub.Config.TLS, f.hubHost.Address.String())
	require.NoError(t, syscall.Kill(f.hub.PID(), syscall.SIGHUP))
	clustertest.WaitUntil(t, func() error { return checkLog(f.hub, "reloaded the certificates") })
	if err := f.tablet.Client().Sync(t.Context(), database); err == nil || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("sync error = %v, expected the tablet to refuse the new authority", err)
	}
	require.NoError(t, f.hub.Stop(t.Context()))
}

func TestDistantSyncNeedsCredentials(t *testing.T) {
	f := addDistantFleet(t)
	f.tablet.Config.Links[0].Upstreams = []string{strings.Replace(f.hub.AdminURL(), "@", "wrong@", 1)}
	require.NoError(t, f.Start(t.Context()))
	err := f.tablet.Client().Sync(t.Context(), database)
	if udpBytes := f.tabletHost.TakeCounters().Down.UDPBytes; err == nil || !strings.Contains(err.Error(), "HTTP 401") || udpBytes == 0 {
		t.Errorf("sync error = %v after %d bytes of UDP, expected HTTP 401 over QUIC", err, udpBytes)
	}
}

func TestDistantSyncWorksWithoutQUIC(t *testing.T) {
	t.Run("the UDP port is taken and silent", func(t *testing.T) {
		f := addDistantFleet(t)
		require.NoError(t, f.hubHost.Run(func() error {
			socket, err := net.ListenPacket("udp", f.hub.Config.Listen)
			if err == nil {
				t.Cleanup(func() { _ = socket.Close() })
			}
			return err
		}))
		require.NoError(t, f.Start(t.Context()))
		require.NoError(t, checkLog(f.hub, "cannot serve QUIC"))
		f.exchangeEdits(t)
	})
	t.Run("a hub behind a proxy has no UDP port, like an older one", func(t *testing.T) {
		f := addDistantFleet(t)
		f.hub.Config.TLS.ProxyTerminated = true
		require.NoError(t, f.Start(t.Context()))
		if udpBytes := f.exchangeEdits(t); udpBytes > 0 {
			t.Errorf("the hub sent %d bytes of UDP, expected none", udpBytes)
		}
	})
	t.Run("the hub is near its connection limit", func(t *testing.T) {
		f := addDistantFleet(t)
		f.hub.Config.HTTP.MaxConnections = 2
		require.NoError(t, f.Start(t.Context()))
		if udpBytes := f.exchangeEdits(t); udpBytes > 1000 {
			t.Errorf("the hub sent %d bytes of UDP, expected only a refusal", udpBytes)
		}
	})
}
