package node

import (
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// minEditWakeInterval bounds the dials that a stream of edits makes toward a failing server.
const minEditWakeInterval = time.Second

func newServerGroup(urls []string, isPeer bool) *serverGroup {
	return &serverGroup{urls: urls, isPeer: isPeer, wakeups: replicate.Wakeups{Edits: make(chan struct{}, 1), Checks: make(chan struct{}, 1)}}
}

// SetOnline(false) returns once all outgoing sessions have ended, and prevents new ones. SetOnline(true)
// allows them again. On a node that is online, it ends every backoff and replaces connections that no longer work.
func (n *Node) SetOnline(online bool) {
	wasOnline := n.supervisor.IsOnline()
	n.supervisor.SetOnline(online)
	n.httpClient.CloseIdleConnections()
	if !online || !wasOnline {
		return
	}
	n.mutex.Lock()
	links := slices.Collect(maps.Values(n.links))
	n.mutex.Unlock()
	for _, l := range links {
		for _, group := range l.groups {
			notify.Send(group.wakeups.Checks)
		}
	}
}

// runEditWakeups ends the backoff of group after each local edit that it has not uploaded. While
// the group is connected, its session sends the edits, and nothing is scanned.
func (l *link) runEditWakeups(group *serverGroup) {
	watcher := l.database.Watch(nil)
	defer watcher.Close()
	for scannedSequence := l.database.DurableSequence(); ; {
		select {
		case <-watcher.C:
		case <-l.disconnections:
		case <-l.lifetime.Done():
			return
		}
		l.mutex.Lock()
		isConnected := group.connected
		scannedSequence = max(scannedSequence, l.stored.UploadedSequence)
		l.mutex.Unlock()
		if isConnected || !l.node.IsOnline() {
			continue
		}
		latestSequence := l.database.DurableSequence()
		hasEdit := l.hasLocalEdit(scannedSequence)
		scannedSequence = latestSequence
		if hasEdit {
			notify.Send(group.wakeups.Edits)
			notify.Sleep(l.lifetime, minEditWakeInterval)
		}
	}
}

// hasLocalEdit searches the feed after sequence. A failure, which the next session reports, counts as none.
func (l *link) hasLocalEdit(sequence uint64) bool {
	const pageLength = 256
	for {
		page, err := l.database.WithAccess(store.FullAccess).Scan(store.ScanOptions{Cursors: []store.Cursor{{After: sequence}}, Limit: pageLength, SyncOnly: true})
		hasEdit := slices.ContainsFunc(page.Entries, func(entry store.Entry) bool { return replicate.IsLocalEdit(&entry) })
		if hasEdit || page.Complete || err != nil {
			return hasEdit
		}
		sequence = page.Through
	}
}
