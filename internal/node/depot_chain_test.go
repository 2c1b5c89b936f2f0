package node_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
)

// A jitterConn delays each read by a random time below maxDelay.
type jitterConn struct {
	net.Conn
	random   *rand.Rand
	maxDelay time.Duration
}

func (c jitterConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(time.Duration(c.random.Int64N(int64(c.maxDelay))))
	return n, err
}

// The delays make the edit arrive before the depots have hidden the order, between their drops, and after both.
func TestTabletBehindTwoDepotsDropsAnOrderAtAnyTimeOfItsEdit(t *testing.T) {
	for seed := range uint64(14) {
		delay := time.Millisecond << seed
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				var connectionCount atomic.Uint64
				f.wrapConnection = func(conn net.Conn) net.Conn {
					random := rand.New(rand.NewPCG(seed, connectionCount.Add(1)))
					return jitterConn{conn, random, time.Millisecond << random.IntN(7)}
				}
				for _, name := range []string{"upper", "lower"} {
					f.grants[name] = store.Access{Name: name, Read: crewChannels, WriteAll: true, Tier: store.TierDepot}
				}
				hub, _ := f.addHubPair()
				upper := f.add("upper", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-a"), Channels: crewChannels, Token: "upper"})
				lower := f.add("lower", node.RoleDepot, node.Link{Upstreams: buildURLs("upper"), Channels: crewChannels, Token: "lower"})
				tablet := f.addSubscriber("tablet", node.RoleTablet, "lower", crewChannels, crewChannels)
				hub.edit("order", "crew")
				waitUntilQuiescent()

				tablet.SetOnline(false)
				tablet.edit("order", "crew")
				hub.edit("order", "other")
				time.Sleep(delay)
				tablet.SetOnline(true)
				waitUntilQuiescent()

				hub.requireGenerations("order", 2, 2)
				for _, m := range []*member{upper, lower, tablet} {
					m.requireHidden("order", false)
				}
			})
		})
	}
}
