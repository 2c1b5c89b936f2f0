package node_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestSubscriptionChangeEndsOnlyTheAffectedSessions(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		var dialCount atomic.Int64
		f.replacedConnect = func(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
			if token == "kept" {
				dialCount.Add(1)
			}
			conn, err := f.dial(ctx, serverURL, database, token)
			if err != nil {
				return transport.Connection{}, err
			}
			return transport.WrapStream(conn), nil
		}
		hub, _ := f.addHubPair()
		link, tablets := node.Link{Database: databaseName, Upstreams: buildURLs("hub-a"), Channels: []string{"kept"}}, map[string]*member{}
		for _, channel := range []string{"kept", "added"} {
			hub.editMany(channel, 3)
			f.grants[channel] = store.Access{Name: channel, Read: []string{channel}, Write: []string{channel}}
		}
		depot := f.add("depot", node.RoleDepot, link)
		waitUntilQuiescent()
		for _, channel := range []string{"kept", "added"} {
			tablets[channel] = f.add(channel, node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{channel}, Token: channel})
		}
		waitUntilQuiescent()
		dialCount.Store(0)

		for index, channels := range [][]string{{"added", "kept"}, {"kept"}} {
			link.Channels = channels
			require.NoError(t, depot.SetLink(link))
			hub.edit("later-"+channels[0], "kept")
			waitUntilQuiescent()
			tablets["kept"].requireDocumentCount(uint64(4 + index))
			tablets["added"].requireDocumentCount(3)
			if isCaughtUp := tablets["added"].getStatus().CaughtUp; isCaughtUp != (index == 0) {
				t.Errorf("with the depot's channels %q, the tablet of the channel added has CaughtUp = %t", channels, isCaughtUp)
			}
		}
		if dialCount.Load() != 0 {
			t.Errorf("the tablet of the unchanged channel dialed %d times, expected it to keep its session", dialCount.Load())
		}
	})
}
