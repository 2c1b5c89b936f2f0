package node_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// A failingConn fails each read that ends once mustFail is true.
type failingConn struct {
	net.Conn
	mustFail func() bool
}

func (c failingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.mustFail() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return n, err
}

// uploadWithoutAcknowledgement resets the connections of tablet once hub has its edit of "order".
func uploadWithoutAcknowledgement(t *testing.T, tablet, hub *member) {
	t.Helper()
	f, leaf := tablet.fleet, tablet.listLeaves("order")[0]
	setWrapper := func(wrap func(net.Conn) net.Conn) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.wrapConnection = wrap
	}
	setWrapper(func(conn net.Conn) net.Conn {
		return failingConn{conn, func() bool { return hub.listLeaves("order")[0] == leaf }}
	})
	_, _ = tablet.Sync(t.Context(), databaseName, nil) // The reset fails it.
	setWrapper(nil)
	if status := tablet.getStatus(); status.PendingEdits != 1 {
		t.Fatalf("status = %+v, expected the edit to be pending", status)
	}
}

func TestMissedAcknowledgementCausesNoConflict(t *testing.T) {
	for _, upstream := range []string{"hub-1", "hub-2", "depot", "foreign"} {
		for _, channel := range []string{"crew", "archive"} {
			t.Run(upstream+" "+channel, func(t *testing.T) {
				runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
					f.addCrewGrants()
					f.addForeignDepot()
					hub1.edit("order", "crew")
					tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, Token: "tablet", Manual: true})
					tablet.sync()
					hub2.stop()
					tablet.editRepeatedly("order", "crew", 30)
					uploadWithoutAcknowledgement(t, tablet, hub1)
					hub1.editRepeatedly("order", "crew", 30)
					hub1.edit("order", channel)
					hub2.start()
					time.Sleep(time.Minute)
					hub1.replaceDisk()
					f.addOnDemandDepot(false, "depot")
					time.Sleep(time.Minute)

					tablet.restartFrom(tablet.disk)
					for _, name := range []string{upstream, upstream, "hub-1"} {
						tablet.setUpstream(name)
						_, err := tablet.Sync(t.Context(), databaseName, nil)
						if name != "foreign" { // That depot lacks the tablet's channel.
							require.NoError(t, err)
						}
						time.Sleep(time.Minute)
					}
					for _, hub := range []*member{hub1, hub2} {
						hub.requireGenerations("order", 62)
						if alarmCount := hub.Store().Statistics().AlarmCount; alarmCount != 0 {
							t.Errorf("%s has raised %d alarms, expected 0", hub.name, alarmCount)
						}
					}
					if tablet.requireBacklog(0, 0); channel == "crew" {
						tablet.requireGenerations("order", 62)
					} else {
						tablet.requireHidden("order", false)
					}
				})
			})
		}
	}
}

func TestForwardedEditsSupersedeTheirPrunedAncestorOnEveryHub(t *testing.T) {
	runWithTwoHubs(t, func(_ *testing.T, f *fleet, hub1, hub2 *member) {
		foreign := f.addForeignDepot()
		hub1.edit("order", "crew")
		tablet := f.addContinuousTablet("tablet", false, "hub-1")
		tablet.SetOnline(false)
		hub1.edit("order", "crew")
		foreign.SetOnline(false)
		tablet.setUpstream("foreign")
		for range 2 {
			tablet.SetOnline(false)
			tablet.editRepeatedly("order", "crew", 30)
			tablet.SetOnline(true)
			time.Sleep(time.Minute)
		}
		tablet.stop()
		hub1.stop()
		foreign.setUpstream("hub-2")
		foreign.SetOnline(true)
		time.Sleep(time.Minute)
		hub1.start()
		time.Sleep(time.Minute)
		for _, hub := range []*member{hub1, hub2} {
			hub.requireGenerations("order", 61, 2)
		}
	})
}
