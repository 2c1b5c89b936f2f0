package server

import (
	"crypto/tls"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/remote"
)

// The TLS handshake and the upgrade of a sync session precede the sync scheduler, so they take
// turns in a few set-up slots. Each holds one from when its input has arrived until it writes, and
// so never while it waits for the network. Other connections take none. See journal/connection-burst.md.
const (
	processorsPerSetUpSlot = 4
	// After maxSetUpWait a connection proceeds without a slot, because its client dials again after 2 s.
	maxSetUpWait = 1500 * time.Millisecond
	// maxSetUpDuration keeps a slow holder, such as a password hash, from stalling a queue.
	maxSetUpDuration = 20 * time.Millisecond
)

func newSetUpSlots() chan struct{} {
	return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/processorsPerSetUpSlot))
}

// limitSyncHandshakes returns a copy of config for the connections of a limitedListener.
func limitSyncHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, remote.SyncProtocolID) {
			hello.Conn.(*connection).acquireSetUpSlot()
		}
		return config, nil
	}
	return config
}

// isSyncUpgrade excludes a request with a body, for which net/http would wait before it responds.
func isSyncUpgrade(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/_sync") && r.Method == http.MethodGet && r.ContentLength == 0
}

func (c *connection) acquireSetUpSlot() {
	select {
	case c.limits.setUpSlots <- struct{}{}:
		// Without a queue there is no timer, which would wake another thread.
		c.holdsSetUpSlot.Store(true)
		return
	default:
	}
	c.limits.waitingCount.Add(1)
	defer c.limits.waitingCount.Add(-1)
	select {
	case c.limits.setUpSlots <- struct{}{}:
		c.holdsSetUpSlot.Store(true)
		time.AfterFunc(maxSetUpDuration, c.releaseSetUpSlot)
	case <-time.After(maxSetUpWait):
	}
}

func (c *connection) releaseSetUpSlot() {
	if c.holdsSetUpSlot.Swap(false) {
		<-c.limits.setUpSlots
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.releaseSetUpSlot()
	return c.Conn.Write(data)
}
