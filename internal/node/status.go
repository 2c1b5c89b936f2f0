package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/replicate"
)

// SyncStatus answers "is my work uploaded?" for one database.
type SyncStatus struct {
	Database  string `json:"database"`
	Online    bool   `json:"online"`
	Connected bool   `json:"connected"`
	Server    string `json:"server"`
	// PendingEdits counts the documents with changes that no upstream or peer has acknowledged.
	PendingEdits int `json:"pending_edits"`
	// LastComplete is when the database was last caught up in both directions.
	LastComplete time.Time `json:"last_complete,omitzero"`
	// CaughtUp tells that the latest session caught up and that no edit is pending.
	CaughtUp bool               `json:"caught_up"`
	Percent  int                `json:"percent"`
	Progress replicate.Progress `json:"progress"`
	// Refused lists documents that the upstream has set aside, and SetAside those that this node has.
	Refused   []replicate.SetAside `json:"refused"`
	SetAside  []replicate.SetAside `json:"set_aside"`
	LastError string               `json:"last_error,omitempty"`
	// NotReady is the reason why clients are refused, if they are.
	NotReady string `json:"not_ready,omitempty"`
}

// SyncStatus describes the link of a database. Its cost grows with the changes since the last upload.
func (n *Node) SyncStatus(name string) (SyncStatus, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return SyncStatus{}, err
	}
	l := n.getLink(name)
	if l == nil {
		return SyncStatus{}, fmt.Errorf("%w: %q", ErrNoLink, name)
	}
	status := SyncStatus{Database: name, Online: n.IsOnline(), CaughtUp: true}
	if err := n.CheckReady(name); err != nil {
		status.NotReady = err.Error()
	}
	var failures []string
	l.mutex.Lock()
	stored := l.stored
	for _, group := range slices.Backward(l.groups) {
		status.Connected = status.Connected || group.connected
		status.CaughtUp = status.CaughtUp && group.progress.CaughtUp
		status.Server, status.Progress = group.server, group.progress
		if group.lastError != "" {
			failures = append(failures, group.lastError)
		}
	}
	l.mutex.Unlock()
	status.LastError = strings.Join(failures, "; ")
	status.LastComplete, status.Refused, status.SetAside = stored.LastComplete, stored.Refused, stored.SetAside
	if len(status.Refused) == 0 {
		status.Refused = status.Progress.Push.SetAside
	}
	status.PendingEdits, err = countPendingEdits(database, stored)
	status.CaughtUp = status.CaughtUp && status.PendingEdits == 0
	if status.Percent = status.Progress.Percent(); !status.CaughtUp {
		status.Percent = min(status.Percent, 99)
	}
	return status, err
}
