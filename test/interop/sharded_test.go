package interop

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// shardedProxy is a load balancer. A fleet has one sharded database, so the first request for a database starts four hubs for it.
type shardedProxy struct {
	t *testing.T
	// fleets maps the name of a database to a function that returns its hubs.
	fleets       sync.Map
	requestCount atomic.Int64
	// regionIndex selects the region whose two hubs take the requests in turn.
	regionIndex atomic.Int64
	// serverURL answers the paths that name no database.
	serverURL atomic.Pointer[string]
}

func (p *shardedProxy) startHubs(name string) ([]*cluster.Node, error) {
	c, err := cluster.New(cluster.Options{Binary: coppiceBinary, Directory: p.t.TempDir(), AdminPassword: adminPassword})
	if err != nil {
		return nil, err
	}
	p.t.Cleanup(func() { require.NoError(p.t, c.Close()) })
	f, err := c.AddFleet(cluster.Topology{Database: name, HubCount: 4, GatewayCount: 2, ShardCount: 4, RevsLimit: 1000})
	if err != nil {
		return nil, err
	}
	ctx := p.t.Context()
	if err := cluster.ForEach(ctx, f.Hubs, func(ctx context.Context, hub *cluster.Node) error { return hub.Start(ctx) }); err != nil {
		return nil, err
	}
	return f.Hubs, cluster.ForEach(ctx, f.Hubs, func(ctx context.Context, hub *cluster.Node) error {
		return cluster.WaitUntil(ctx, func() error { return hub.Client().DoJSON(ctx, http.MethodGet, "/"+name, nil, nil) })
	})
}

func (p *shardedProxy) getHubs(name string) ([]*cluster.Node, error) {
	start, _ := p.fleets.LoadOrStore(name, sync.OnceValues(func() ([]*cluster.Node, error) { return p.startHubs(name) }))
	return start.(func() ([]*cluster.Node, error))()
}

func (p *shardedProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	name, rest, _ := strings.Cut(request.URL.Path[1:], "/")
	targetURL := *p.serverURL.Load()
	if name != "" && name[0] != '_' {
		hubs, err := p.getHubs(name)
		if err != nil {
			p.t.Errorf("start the hubs of %s: %v", name, err)
			return
		}
		if request.Method == http.MethodPut && rest == "" {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusCreated)
			_, _ = writer.Write([]byte(`{"ok":true}`))
			return
		}
		// The cookie is that of the server which answers /_session.
		if targetURL = hubs[p.regionIndex.Load()+p.requestCount.Add(1)%2*2].URL(); request.Header.Get("Cookie") != "" {
			request.SetBasicAuth("admin", adminPassword)
		}
	}
	target, _ := url.Parse(targetURL)
	proxy := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, ErrorLog: log.New(io.Discard, "", 0)}
	proxy.ServeHTTP(writer, request)
}

func startShardedServer(t *testing.T) (*server, *shardedProxy) {
	t.Helper()
	proxy := &shardedProxy{t: t}
	proxy.serverURL.Store(&coppice.url)
	listener := httptest.NewServer(proxy)
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	c, err := client.New(client.Options{URL: listener.URL, User: "admin", Password: adminPassword})
	require.NoError(t, err)
	return &server{name: "sharded", url: strings.Replace(listener.URL, "://", "://admin:"+adminPassword+"@", 1), client: c}, proxy
}

func TestJavaScriptClientsOnShardedHubs(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"pouchdb.test.js", "nano.test.js", "rxdb.test.js"} {
		t.Run(file, func(t *testing.T) {
			s, _ := startShardedServer(t)
			runJavaScriptTests(t, s, file)
		})
	}
}

func TestConsoleResolutionOnShardedHubs(t *testing.T) {
	t.Parallel()
	s, proxy := startShardedServer(t)
	hubs, err := proxy.getHubs("orders")
	require.NoError(t, err)
	proxy.serverURL.Store(new(hubs[0].URL()))
	runJavaScriptTests(t, s, "console_resolution.test.js")
}

func TestCouchDBPullResumesInTheOtherRegion(t *testing.T) {
	t.Parallel()
	s, proxy := startShardedServer(t)
	source, target := s.createDatabase(t), couchDB.createDatabase(t)
	const documentCount = 200
	source.writeDocuments(t, true, generateWorkOrders(t, 0, documentCount)...)
	// Each attempt writes a checkpoint in the first region, and tries it in the second.
	attemptCount := 0
	waitUntil(t, func() error {
		attemptCount++
		proxy.regionIndex.Store(0)
		source.putDocument(t, fmt.Sprint("attempt-", attemptCount), object{})
		first := couchDB.replicate(t, source, target, nil)
		proxy.regionIndex.Store(1)
		source.putDocument(t, fmt.Sprint("failover-", attemptCount), object{})
		second := couchDB.replicate(t, source, target, nil)
		if checkedCount := second.History[0].CheckedCount - first.History[0].CheckedCount; len(second.History) <= len(first.History) || checkedCount > documentCount/10 {
			return fmt.Errorf("the replication after the failover is %+v, expected it to continue %+v", second, first)
		}
		return nil
	})
	waitUntil(t, func() error { return compareDatabases(t.Context(), source, target, documentCount+2*attemptCount) })
}
