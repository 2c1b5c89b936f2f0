package node

import (
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
)

// flushDelay batches the writes of status and device records. Losing them only repeats work.
const flushDelay = time.Second

func (n *Node) requestFlush() { notify.Send(n.flush) }

func (n *Node) runFlushes() {
	for {
		select {
		case <-n.flush:
		case <-n.devices.StartHeartbeatTimer():
		case <-n.supervisor.Lifetime().Done():
			return
		}
		select {
		case <-time.After(flushDelay):
			n.flushStatus()
			n.refreshCopyMarker()
		case <-n.supervisor.Lifetime().Done():
			return
		}
	}
}

func (n *Node) flushStatus() {
	n.mutex.Lock()
	links := slices.Collect(maps.Values(n.links))
	n.mutex.Unlock()
	for _, l := range links {
		l.flushStatus()
	}
	n.devices.Flush()
}
