package node

import (
	"errors"
	"fmt"
	"time"
)

// reportedSlowDuration is how long a hub is slow before a health check fails. Its sync clients leave sooner.
const reportedSlowDuration = 5 * time.Second

var errNoStandby = errors.New("only a hub with peers and spare connections keeps standby connections")

// checkStandby returns an error unless this node is a hub with peers that would serve a session.
func (n *Node) checkStandby(name string) error {
	if !n.offersStandby(n.getLink(name)) || n.options.HasFewFreeConnections != nil && n.options.HasFewFreeConnections() {
		return errNoStandby
	}
	return n.CheckReady(name)
}

func (n *Node) offersStandby(l *link) bool {
	return n.options.Role == RoleHub && l != nil && len(l.settings.Peers) > 0 && !l.isManual()
}

// DescribeSlowness returns why clients should prefer this hub's peers, or "". A node without peers is never called slow.
func (n *Node) DescribeSlowness() string {
	for _, l := range n.listLinks() {
		if !n.offersStandby(l) {
			continue
		}
		if duration := l.database.MeasureSlowDisk(); duration >= reportedSlowDuration {
			return fmt.Sprintf("The disk has been slow for %v.", duration.Round(time.Second))
		}
		if duration := n.engine.MeasureStarvation(); duration >= reportedSlowDuration {
			return fmt.Sprintf("The process has lacked processor time for %v.", duration.Round(time.Second))
		}
	}
	return ""
}
