package coppice_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/require"
)

func TestDownloadAfterGoingOfflineUsesNewConnection(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	author := openLinkedDB(t, serverURL)
	for _, id := range []string{"before", "after"} {
		must(author.PutAttachment(id, "", "photo", "image/jpeg", strings.NewReader(id)))
	}
	must(author.Sync(t.Context(), nil))
	address := must(url.Parse(serverURL))
	gateway := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(must(url.Parse(serverURL))))
	var connectionCount atomic.Int64
	gateway.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	gateway.Start()
	defer gateway.Close()
	address.Host = gateway.Listener.Addr().String()
	db := openDB(t)
	require.NoError(t, db.SetLink(coppice.Link{Upstreams: []string{address.String()}, Manual: true, OnDemand: true}))
	must(db.Sync(t.Context(), nil))
	readAttachments(db, "before")

	db.SetOnline(false)
	previousCount := connectionCount.Load()
	db.SetOnline(true)
	readAttachments(db, "after")
	if connectionCount.Load() == previousCount {
		t.Error("the download reused a connection from before SetOnline(false)")
	}
}
