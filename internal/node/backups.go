package node

import (
	"time"
)

// getPeerCoverageTime returns the time before which another hub has received every change of a database, or zero.
func (n *Node) getPeerCoverageTime(name string) time.Time {
	l := n.getLink(name)
	if l == nil {
		return time.Time{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.advanceCompletionLocked(); l.stored.LastComplete.After(time.Now()) { // The clock was set back.
		return time.Time{}
	}
	return l.stored.LastComplete
}
