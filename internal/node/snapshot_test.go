package node_test

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func (m *member) measureRetainedBytes(id string) (byteCount int) {
	handle := m.getDatabase().WithAccess(store.Access{Name: "retained snapshots"})
	keys, err := handle.Staging().ListDocument(id)
	require.NoError(m.fleet.t, err)
	for _, key := range keys {
		_, length, err := handle.Staging().ReadItem(key, 0)
		require.NoError(m.fleet.t, err)
		byteCount += length
	}
	return byteCount
}

func TestInterruptedTabletsShareOneRetainedSnapshot(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const bodyBytes = 400_000
		f.writeDocument(f.hub, "plan", bodyBytes, 0)
		f.useSlowLink(0)
		var tablets []*member
		for index := range 5 {
			name := fmt.Sprint("tablet-", index)
			f.grants[name] = store.Access{Name: name, Read: crewChannels}
			f.tablet = f.add(name, node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: name, Manual: true})
			_, _ = f.syncFor(10*time.Second, nil)
			tablets = append(tablets, f.tablet)
		}
		time.Sleep(time.Minute)
		f.link.Store(nil)
		f.writeDocument(f.hub, "plan", 100, 0)
		for _, tablet := range tablets {
			if byteCount := f.hub.measureRetainedBytes("plan"); byteCount < bodyBytes || byteCount > 1.5*bodyBytes {
				f.t.Errorf("the hub retains %d bytes before %s resumes, expected one copy of %d", byteCount, tablet.name, bodyBytes)
			}
			tablet.sync()
			time.Sleep(time.Second)
			tablet.requireGenerations("plan", 2)
		}
		if byteCount := f.hub.measureRetainedBytes("plan"); byteCount != 0 {
			f.t.Errorf("the hub retains %d bytes after every download has finished, expected 0", byteCount)
		}
	})
}

func (f *resumeFixture) addSecondHub() *member {
	require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
	second := f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
	waitUntilQuiescent()
	return second
}

func TestDownloadContinuesWithAnotherHub(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const bodyBytes = 400_000
		f.addSecondHub()
		f.writeDocument(f.hub, "plan", bodyBytes, 0)
		time.Sleep(time.Minute)
		link := f.useSlowLink(0)
		_, _ = f.syncFor(40*time.Second, nil)
		f.unreachable = "hub"
		f.tablet.sync()
		f.requireConverged()
		if byteCount := link.deliveredBytes.Load(); byteCount > 1.6*bodyBytes {
			f.t.Errorf("%d bytes were delivered for a body with %d random bytes", byteCount, bodyBytes)
		}
	})
}

// Both hubs begin to send the same snapshot, and then each replaces it with another.
func TestConcurrentDownloadsFromTwoHubsBothFinish(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const bodyBytes = 400_000
		second := f.addSecondHub()
		f.writeDocument(f.hub, "plan", bodyBytes, 0)
		time.Sleep(time.Minute)
		require.NoError(f.t, errors.Join(second.RemoveLink(databaseName), f.hub.RemoveLink(databaseName)))
		link := f.useSlowLink(connectionBudgetBytes * 3)
		third := f.add("third", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		defer third.stop()
		time.Sleep(20 * time.Second)
		require.NoError(f.t, third.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub", "second")}))
		time.Sleep(10 * time.Second)
		f.writeDocument(f.hub, "plan", bodyBytes, 0)
		f.writeDocument(second, "plan", bodyBytes, 0)
		for deadline := time.Now().Add(10 * time.Minute); len(third.listLeaves("plan")) < 2 && time.Now().Before(deadline); {
			time.Sleep(time.Second)
		}
		// Each hub sends at most two snapshots, whose base64 takes 4/3 of bodyBytes.
		if byteCount := link.deliveredBytes.Load(); byteCount > 6*bodyBytes {
			f.t.Errorf("%d bytes were delivered for four snapshots with %d random bytes each", byteCount, bodyBytes)
		}
		third.requireGenerations("plan", 2, 2)
	})
}

// slowWriteConn returns from Write long after it has delivered the bytes.
type slowWriteConn struct{ net.Conn }

func (c slowWriteConn) Write(b []byte) (int, error) {
	defer time.Sleep(10 * time.Millisecond)
	return c.Conn.Write(b)
}

// The tablet's last acknowledgement and its Close both arrive while the hub's sender is in a Write.
func TestAcknowledgementBeforeACloseReleasesTheRetainedSnapshot(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeDocument(f.hub, "plan", 400_000, 0)
		f.useSlowLink(0)
		_, _ = f.syncFor(10*time.Second, nil)
		time.Sleep(time.Minute)
		f.link.Store(nil)
		f.hasSlowServerWrites.Store(true)
		f.tablet.sync()
		time.Sleep(time.Second)
		if byteCount := f.hub.measureRetainedBytes("plan"); byteCount != 0 {
			f.t.Errorf("the hub retains %d bytes after the download, expected 0", byteCount)
		}
	})
}
