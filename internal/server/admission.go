package server

import (
	"crypto/tls"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

func env(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var handshakeSlots, upgradeSlots = make(chan struct{}, env("XH")), make(chan struct{}, env("XU"))
var pace = env("XP")

func init() {
	if env("XS") > 0 {
		upgradeSlots = handshakeSlots
	}
}

func limitSyncHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, remote.SyncProtocolID) {
			hello.Conn.(*connection).acquireSlot(handshakeSlots)
		}
		return nil, nil
	}
	return config
}

func (c *connection) acquireSlot(slots chan struct{}) {
	if cap(slots) == 0 {
		return
	}
	start := time.Now()
	select {
	case slots <- struct{}{}:
		for pace > 0 && slots == upgradeSlots && time.Since(start) < 1500*time.Millisecond && replicate.CountIdleProcessors() < pace {
			time.Sleep(500 * time.Microsecond)
		}
		c.slots.Store(&slots)
	case <-time.After(2 * time.Second):
	}
}

func (c *connection) releaseSlot() {
	if slots := c.slots.Swap(nil); slots != nil {
		<-*slots
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}

type connectionKey struct{}
