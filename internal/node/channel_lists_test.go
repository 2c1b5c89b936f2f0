package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func (f *resumeFixture) generateChannels(count int) []string {
	channels := slices.Clone(crewChannels)
	for range count {
		channels = append(channels, fmt.Sprintf("c-%x", f.generateBytes(8)))
	}
	return channels
}

func buildWideLink(subscription []string) node.Link {
	return node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: subscription, Token: "wide", Manual: true}
}

// The names of 5,000 channels compress to more than 40 KB.
func TestChannelListLargerThanAConnection(t *testing.T) {
	for name, addClient := range map[string]func(f *resumeFixture, granted []string) *member{
		"the client's list": func(f *resumeFixture, granted []string) *member {
			return f.add("wide", node.RoleTablet, buildWideLink(granted))
		},
		"the server's list": func(f *resumeFixture, _ []string) *member {
			return f.add("wide", node.RoleTablet, buildWideLink(nil))
		},
		"positions that differ": func(f *resumeFixture, granted []string) *member {
			client := f.add("wide", node.RoleTablet, buildWideLink(granted[:len(granted)-100]))
			client.sync()
			require.NoError(f.t, client.SetLink(buildWideLink(granted)))
			return client
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runResumeTest(t, func(f *resumeFixture) {
				granted := f.generateChannels(5000)
				f.grants["wide"] = store.Access{Name: "wide", Read: granted, Write: granted}
				f.hub.edit("backfilled", granted[len(granted)-1])
				f.tablet = addClient(f, granted)
				f.writeDocuments(f.hub, 100, 800, 0)
				f.writeDocuments(f.tablet, 100, 800, 0)
				f.useSlowLink(connectionBudgetBytes)
				f.tablet.sync()
				f.requireConverged()
				f.tablet.requireGenerations("backfilled", 1)
			})
		})
	}
}
