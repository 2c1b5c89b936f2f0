package node

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
)

// authSourceKey, in authDatabase, names the database whose link supplies its servers and credential.
const authSourceKey = "link/source"

// AuthStatus tells how current a server's revocations are.
type AuthStatus struct {
	// Source is the database whose link supplies them, and Server the server that last answered.
	Source string `json:"source"`
	Server string `json:"server"`
	// LagSeconds is 0 while a session that has delivered every revocation is open. Otherwise it is the
	// time since that was last so or, if it never was, since the link started.
	LagSeconds float64 `json:"lag_seconds"`
	// Refusal is the reason why credentials are refused, if they are.
	Refusal string `json:"refusal,omitempty"`
}

// AuthStatus returns nil on a node that has no source of revocations.
func (n *Node) AuthStatus() *AuthStatus {
	l := n.getLink(authDatabase)
	if l == nil {
		return nil
	}
	status, verdict := &AuthStatus{Source: l.getTokenDatabase()}, n.GetVerdict(authDatabase)
	l.mutex.Lock()
	currentAt := cmp.Or(l.gate.followedUntil.Load(), new(cmp.Or(l.stored.LastComplete.UTC(), l.startTime)))
	for _, group := range l.groups {
		if group.connected || status.Server == "" {
			status.Server = group.server
		}
	}
	l.mutex.Unlock()
	if !verdict.Credentials.AdmitsClients() || verdict.LacksCredentialRecords {
		status.Refusal = newNotReadyError(authDatabase, verdict).Error()
	}
	if !verdict.IsFollowing {
		status.LagSeconds = max(0, time.Since(*currentAt).Seconds())
	}
	return status
}

// GetOwnToken returns the OwnToken of auth.Options.
func (n *Node) GetOwnToken() string {
	if l := n.getLink(authDatabase); l != nil {
		return l.settings.Token
	}
	return ""
}

// SetAuthenticator lets the node exchange revocations, and end the
// sessions of credentials that it can no longer judge.
func (n *Node) SetAuthenticator(authenticator *auth.Authenticator) {
	authenticator.ObservePasswordChanges(n.requestPasswordExchanges)
	if n.authenticator.Swap(authenticator) == nil && n.options.Role != RoleTablet {
		n.supervisor.Go(n.runDeviceReports)
		if n.keepsFleetRecord() {
			n.supervisor.Go(n.runFleetRecordUpdates)
		}
	}
	n.store.SetPendingAuthority(pendingAuthority{authenticator, n})
	// The authenticator may have created authDatabase.
	if err := n.refreshAuthLink(); err != nil {
		n.logger.Error("cannot follow the system database", "database", authDatabase, "error", err)
	}
	n.CheckDepotReports()
	n.gates.announceChange() // A shardFollower may have a change to publish.
	n.requestPeerTokenRenewals()
}

// chooseAuthSource returns the link marked AuthSource. Without one, it prefers a link that is
// continuous, then one whose token may read authDatabase, then the previous source, and then the
// first configured one. So a further link never replaces a source that works.
func (n *Node) chooseAuthSource(links []Link, previous string) Link {
	for _, isPreferred := range []func(Link) bool{
		func(l Link) bool { return l.AuthSource },
		func(l Link) bool { return !l.Manual },
		func(l Link) bool { return auth.GetRole(l.Token) != auth.RoleTablet },
		func(l Link) bool { return l.Database == previous },
		func(l Link) bool { return len(n.options.Links) > 0 && l.Database == n.options.Links[0].Database },
	} {
		if slices.ContainsFunc(links, isPreferred) {
			links = slices.DeleteFunc(links, func(l Link) bool { return !isPreferred(l) })
		}
	}
	return links[0]
}

// updateAuthLink makes a hub or depot sync authDatabase with the servers of one of its links. It
// requires configurationMutex.
func (n *Node) updateAuthLink() error {
	if n.options.Role == RoleTablet {
		return nil
	}
	if n.shards != nil && n.shards.link.Database != "" {
		return n.startAuthLink(n.shards.buildAuthLink(), n.replaceServers)
	}
	links := n.Links()
	if len(links) == 0 {
		if l := n.getLink(authDatabase); l != nil {
			n.deleteLink(authDatabase)
			// If this fails, a later link refuses credentials until its first delivery.
			_ = n.storeBlockReason(l.database, "")
		}
		return n.startUnlinkedGate(authDatabase)
	}
	database, err := n.store.OpenOrCreateDatabase(authDatabase)
	if err != nil {
		return err
	}
	// The link must start even if the store fails, so the stored name is only a preference.
	previous, _ := database.GetMetadata(authSourceKey)
	settings := n.chooseAuthSource(links, string(previous))
	if settings.Database != string(previous) {
		n.logger.Info("revocations come from the servers of this database's link", "database", settings.Database)
		_ = database.PutMetadataLazily(store.MetadataEntry{Key: authSourceKey, Value: []byte(settings.Database)})
	}
	start := n.startLink
	if settings.FollowGroups {
		settings.Upstreams = n.getLink(settings.Database).settings.Upstreams
		if current := n.getLink(authDatabase); current != nil && current.settings.Token == settings.Token {
			start = n.replaceServers
		}
	}
	settings.tokenOwner, settings.Database, settings.Channels, settings.FollowGroups = settings.Database, authDatabase, nil, false
	return n.startAuthLink(settings, start)
}

// startAuthLink calls start unless the link of authDatabase has settings already.
func (n *Node) startAuthLink(settings Link, start func(*store.Database, Link) error) error {
	database, err := n.store.OpenOrCreateDatabase(authDatabase)
	if err != nil {
		return err
	}
	if authenticator := n.authenticator.Load(); authenticator != nil {
		authenticator.SetOwnToken(settings.Token)
	}
	if current := n.getLink(authDatabase); current != nil && reflect.DeepEqual(current.settings, settings) {
		return nil
	}
	return start(database, settings)
}

func (n *Node) refreshAuthLink() error {
	defer n.lockConfiguration()()
	return n.updateAuthLink()
}
