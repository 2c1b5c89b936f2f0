package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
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
	for _, l := range n.listLinks() {
		for _, group := range l.groups {
			notify.Send(group.wakeups.Checks)
		}
	}
}

// listLinks includes every member of a gateway.
func (n *Node) listLinks() (links []*link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, l := range n.links {
		links = append(links, l.members...)
	}
	return links
}

// wakeLinksToHub follows the first answer of a depot's upstream since that has started. It may await this depot as its witness.
func (n *Node) wakeLinksToHub(hubURL string) {
	for _, l := range n.listLinks() {
		if l.settings.Database == authDatabase || !slices.Contains(l.settings.Upstreams, hubURL) {
			continue
		}
		notify.Send(l.groups[0].hubRestarts[slices.Index(l.settings.Upstreams, hubURL)])
		l.mutex.Lock()
		switch group := l.groups[0]; {
		case !group.connected && group.lastError != nil && len(group.urls) > 1 && group.interrupt != nil:
			// The round may have passed hubURL, and be waiting for the handshake of a silent server.
			group.interrupt(errReconnect)
		case group.connected && group.server != remote.RedactURL(hubURL):
			notify.Send(group.wakeups.Checks)
		case !group.connected:
			notify.Send(group.wakeups.Edits)
		}
		l.mutex.Unlock()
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

// runWitnessUploads syncs once with the upstream at index after each of its starts and each lost session with it, unless the
// continuous session is with a hub. That client may settle on another depot, or wait for a silent server, while the hub awaits this depot.
func (l *link) runWitnessUploads(group *serverGroup, index int) {
	for {
		select {
		case <-group.hubRestarts[index]:
		case <-l.lifetime.Done():
			return
		}
		delays := backoff.Backoff{Min: time.Second, Max: maxServerBackoff}
		for delay := delays.Min; notify.Sleep(l.lifetime, delay) && !l.isConnectedToHub(group); delay = delays.Double(delay) {
			if len(group.urls) == 1 { // The continuous client retries as often.
				break
			}
			additional := &serverGroup{urls: group.urls[index : index+1], continuous: group}
			err := l.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error {
				_, err := l.newClient(additional, false, nil).RunOnce(ctx)
				return err
			})
			if err == nil || errors.Is(err, replicate.ErrIncomplete) || replicate.IsRefusal(err) && !replicate.IsNotReady(err) {
				break
			}
		}
	}
}

func (l *link) isConnectedToHub(group *serverGroup) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return group.connected && group.recorder.peer.Role == string(RoleHub)
}
