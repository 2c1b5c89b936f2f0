package node

import (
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
	for _, l := range n.listLinks() {
		l.flushStatus()
	}
	n.devices.Flush()
}
