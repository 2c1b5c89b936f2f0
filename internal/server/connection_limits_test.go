package server

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// openUntilRefused returns the connections that limits admits for principal.
func openUntilRefused(limits *connectionLimits, principal *auth.Principal) (admitted []*connection) {
	for {
		c := &connection{limits: limits}
		limits.addConnection(c)
		if limits.assignConnection(c, principal) != nil {
			limits.removeConnection(c)
			return admitted
		}
		admitted = append(admitted, c)
	}
}

func expectCount(t *testing.T, description string, count, expected int) {
	t.Helper()
	if count != expected {
		t.Errorf("%s = %d, expected %d", description, count, expected)
	}
}

func TestCredentialGetsShareOfConnections(t *testing.T) {
	limits, tablet := newConnectionLimits(1000), &auth.Principal{Name: "tablet-1", Role: auth.RoleTablet}
	connections := openUntilRefused(limits, tablet)
	expectCount(t, "connections of one tablet", len(connections), 101)
	require.NoError(t, limits.assignConnection(connections[0], tablet)) // a further request

	require.NoError(t, limits.assignConnection(connections[0], &auth.Principal{Name: "tablet-1"})) // a user with the same name
	expectCount(t, "connections after a change of owner", int(limits.ownerCounts[connectionOwner{auth.RoleTablet, "tablet-1"}]), 100)
	for _, c := range connections {
		limits.removeConnection(c)
		limits.removeConnection(c)
	}
	require.NoError(t, limits.assignConnection(connections[0], tablet)) // a closed connection
	expectCount(t, "open connections", int(limits.openCount.Load()), 0)
	expectCount(t, "owners", len(limits.ownerCounts), 0)
}

func TestDevicesLeaveConnectionsForServersAndAdministrators(t *testing.T) {
	limits := newConnectionLimits(1000)
	for index := range 1000 {
		openUntilRefused(limits, &auth.Principal{Name: fmt.Sprint("tablet-", index), Role: auth.RoleTablet})
	}
	expectCount(t, "connections of all tablets", int(limits.openCount.Load()), 900)
	expectCount(t, "connections of a depot", len(openUntilRefused(limits, &auth.Principal{Name: "depot-1", Role: auth.RoleDepot})), 12)
	expectCount(t, "connections of an administrator", len(openUntilRefused(limits, &auth.Principal{Name: "admin", Admin: true})), 88)
}

func TestFullServerClosesOldestAnonymousConnection(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		send, _ := startServer(t, 2, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, "error: ", admitConnection(r, &auth.Principal{Name: "admin", Admin: true}))
		})
		const keepAliveRequest = "GET / HTTP/1.1\r\nHost: test\r\n\r\n"
		authenticated := send(keepAliveRequest)
		_, err := authenticated.Read(make([]byte, 1024))
		require.NoError(t, err)
		var silent []net.Conn
		for range 1 + spareConnections {
			silent = append(silent, send("GET"))
		}

		expectResponse(t, send(getRequest), "error: <nil>")
		synctest.Wait()
		_, err = silent[0].Write([]byte(" "))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		fmt.Fprint(authenticated, getRequest)
		expectResponse(t, authenticated, "error: <nil>")
	})
}
