package node

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// A server names the upstreams of its client's groups in the response to each upgrade. A link with FollowGroups stores them, and restarts.

// assignedUpstreamsKey holds an assignedUpstreams.
const assignedUpstreamsKey = "link/assigned"

type assignedUpstreams struct {
	// Configured is the Link.Upstreams under which the assignment arrived. Others void it.
	Configured []string `json:"configured"`
	// Version orders the assignments of Credential, so that a server which lacks the latest one cannot undo it.
	Credential string   `json:"credential"`
	Version    string   `json:"version"`
	URLs       []string `json:"urls"`
	// Source is the server that named URLs. It remains a last resort, from which the link can learn a correction.
	Source string `json:"source"`
}

// readAssignedUpstreams treats an unreadable value as absent, because the next session supplies it again.
func readAssignedUpstreams(database *store.Database, configured Link) (assigned assignedUpstreams) {
	if !configured.FollowGroups {
		return assigned
	}
	if _, err := database.DecodeMetadata(assignedUpstreamsKey, &assigned); err != nil || !slices.Equal(assigned.Configured, configured.Upstreams) {
		return assignedUpstreams{}
	}
	if assigned.Credential != auth.IdentifyCredential(configured.Token) {
		assigned.Version = ""
	}
	return assigned
}

// listUpstreams returns the servers of a link in failover order.
func (a assignedUpstreams) listUpstreams(configured []string) []string {
	if len(a.URLs) == 0 {
		return configured
	}
	upstreams := slices.Clone(a.URLs)
	for _, serverURL := range append([]string{a.Source}, configured...) {
		if !slices.Contains(upstreams, serverURL) {
			upstreams = append(upstreams, serverURL)
		}
	}
	return upstreams
}

// followAssignedUpstreams examines the upgrade that returned conn. If it changes the link's upstreams, it returns once the link has stopped.
func (l *link) followAssignedUpstreams(serverURL string, conn net.Conn) error {
	version, urls := transport.GetAssignedUpstreams(conn)
	if !l.settings.FollowGroups || version == "" || l.isShardLink() || l.settings.Database == authDatabase {
		return nil
	}
	if !l.storeAssignedUpstreams(assignedUpstreams{Configured: l.configured.Upstreams, Version: version, URLs: urls, Source: serverURL}) {
		return nil
	}
	_ = conn.Close() // The successor opens its own sessions.
	n := l.node
	if err := n.supervisor.BeginTask(); err != nil {
		return err
	}
	go func() {
		defer n.supervisor.EndTask()
		defer n.lockConfiguration()()
		if n.getLink(l.settings.Database) != l || l.lifetime.Err() != nil {
			return
		}
		n.logger.Info("the credential's groups assign other upstreams", "database", l.settings.Database, "upstreams", urls)
		if err := errors.Join(n.replaceServers(l.database, l.configured), n.updateAuthLink()); err != nil {
			n.logger.Error("cannot restart the link with its assigned upstreams", "database", l.settings.Database, "error", err)
		}
	}()
	<-l.lifetime.Done()
	return context.Cause(l.lifetime)
}

// storeAssignedUpstreams reports whether the link must restart. After a failure the link keeps its servers, and the next session tries again.
func (l *link) storeAssignedUpstreams(next assignedUpstreams) (needsRestart bool) {
	l.assignmentMutex <- struct{}{}
	defer func() { <-l.assignmentMutex }()
	isInvalid := func(serverURL string) bool { return auth.ValidateAssignedUpstream(serverURL) != nil }
	if next.Version > l.assigned.Version && len(next.URLs) <= auth.MaxAssignedUpstreams && !slices.ContainsFunc(next.URLs, isInvalid) {
		next.Credential = auth.IdentifyCredential(l.settings.Token)
		putMetadata := l.database.PutMetadata
		// The same URLs may follow a change and its reversal. Any group's change raises the version, so it must not cost each device an fsync.
		if slices.Equal(next.URLs, l.assigned.URLs) {
			next.Source, putMetadata = l.assigned.Source, l.database.PutMetadataLazily
		}
		if err := putMetadata(store.EncodeMetadata(assignedUpstreamsKey, next)); err != nil {
			l.node.logger.Warn("cannot store the assigned upstreams", "database", l.settings.Database, "error", err)
		} else {
			l.assigned = next
		}
	}
	return !slices.Equal(l.assigned.listUpstreams(l.configured.Upstreams), l.settings.Upstreams)
}
