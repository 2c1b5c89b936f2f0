package node

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	linkKey = store.LinkSettingsKey
	// authDatabase holds signing keys, revocations and users. Hubs exchange it and depots pull it.
	authDatabase = auth.DatabaseName
)

// Link tells a database whom to sync with. It is stored in the database.
type Link struct {
	Database string `json:"database"`
	// Upstreams are server URLs, of which the first that works is used.
	Upstreams []string `json:"upstreams"`
	// FollowGroups puts the upstreams of the credential's groups before Upstreams, once a server has named them.
	FollowGroups bool `json:"follow_groups,omitzero"`
	// Peers are the URLs of other hubs, all of which are used.
	Peers []string `json:"peers"`
	// Channels is the subscription. Empty means everything.
	Channels []string `json:"channels"`
	// Token is the credential. Without one, each URL carries its own.
	Token string `json:"token,omitempty"`
	// Authority holds the PEM certificates that the link's servers must chain to, in place of those of Options.TLS.
	Authority string `json:"authority,omitempty"`
	// Manual restricts syncing to calls of Node.Sync.
	Manual bool `json:"manual"`
	// AuthSource makes a hub or depot get keys, users and revocations from this link's servers.
	AuthSource bool `json:"auth_source,omitzero"`

	// OnDemand makes a tablet or depot download an attachment only when it is opened or pinned.
	OnDemand bool `json:"on_demand,omitzero"`
	// AttachmentBudgetBytes is the size beyond which OnDemand evicts files. Zero selects the role's default.
	AttachmentBudgetBytes int64 `json:"attachment_budget_bytes,omitzero"`

	// tokenOwner names the database whose link renews Token, if that is another. In the link of authDatabase, it is the link that it copies.
	tokenOwner string
}

// Redact returns the link without its credentials.
func (l Link) Redact() Link {
	l.Token = ""
	l.Upstreams, l.Peers = slices.Clone(l.Upstreams), slices.Clone(l.Peers)
	for _, urls := range [][]string{l.Upstreams, l.Peers} {
		for i, serverURL := range urls {
			urls[i] = remote.RedactURL(serverURL)
		}
	}
	return l
}

// normalize validates the link and returns a copy in which empty lists are nil.
func (l Link) normalize() (Link, error) {
	l.Upstreams, l.Peers = append([]string(nil), l.Upstreams...), append([]string(nil), l.Peers...)
	var problem error
	l.Channels, problem = auth.NormalizeChannels(l.Channels)
	problem = cmp.Or(problem, protocol.CheckChannelCount(l.Channels))
	for _, serverURL := range slices.Concat(l.Upstreams, l.Peers) {
		if address, err := remote.ParseURL(serverURL); err != nil {
			problem = err
		} else if address.Scheme == "http" && !remote.IsLoopbackHost(address.Hostname()) {
			problem = fmt.Errorf("http://%s would receive the credential unencrypted; use https://, or a tunnel on loopback", address.Host)
		}
	}
	switch {
	case store.IsSystemDatabase(l.Database):
		problem = errors.New("system databases are linked automatically")
	case l.Authority != "" && l.parseAuthority() == nil:
		problem = errors.New("its authority holds no PEM certificate")
	case len(l.Upstreams)+len(l.Peers) == 0:
		problem = errors.New("it needs an upstream or a peer")
	case l.FollowGroups && (l.Token == "" || len(l.Peers) > 0):
		problem = errors.New("only a link with a token and without peers can follow groups")
	case l.AttachmentBudgetBytes < 0 || l.AttachmentBudgetBytes > math.MaxInt64/4:
		problem = fmt.Errorf("the attachment budget of %d bytes is negative or too large", l.AttachmentBudgetBytes)
	case l.AttachmentBudgetBytes > 0 && !l.OnDemand:
		problem = errors.New("an attachment budget needs the on-demand mode")
	case l.OnDemand && len(l.Peers) > 0:
		problem = errors.New("a link with peers holds every attachment and cannot be on demand")
	case len(l.Peers) > 0 && l.Channels != nil:
		problem = errors.New("a hub with peers holds everything and cannot have channels")
	}
	if problem != nil {
		return l, fmt.Errorf("%w: link of database %q: %w", ErrInvalidRequest, l.Database, problem)
	}
	return l, nil
}

// parseAuthority returns nil if Authority holds no certificate.
func (l Link) parseAuthority() *x509.CertPool {
	if pool := x509.NewCertPool(); pool.AppendCertsFromPEM([]byte(l.Authority)) {
		return pool
	}
	return nil
}

func (n *Node) lockConfiguration() (unlock func()) {
	n.configurationMutex <- struct{}{}
	return func() { <-n.configurationMutex }
}

func (n *Node) startLinks() error {
	defer n.lockConfiguration()()
	for _, settings := range n.options.Links {
		var err error
		if n.isShardedHub() && n.store.ShardLayout().IsSharded(settings.Database) {
			err = n.shards.startReplicaLinks()
		} else {
			err = n.replaceLink(settings, n.storeConfiguredLink)
		}
		if err != nil {
			return err
		}
	}
	// Only the shard map gives a replica its link.
	names := slices.DeleteFunc(n.store.DatabaseNames(), func(name string) bool {
		_, isReplica := n.findOwnShard(name)
		return isReplica
	})
	for _, name := range names {
		database, err := n.store.Database(name)
		if err != nil {
			return err
		}
		if err := n.checkUnshardedDatabase(database); err != nil {
			return err
		}
		var settings Link
		found, err := database.DecodeMetadata(linkKey, &settings)
		// A repair may have renamed the database, whose link then belongs to its successor.
		if err == nil && found && settings.Database == name && n.getLink(name) == nil && !n.store.IsDetached() {
			if valid, invalidError := settings.normalize(); invalidError != nil {
				// Only a running node can be given another link.
				n.logger.Error("the stored link is invalid and was not started", "database", name, "error", invalidError)
			} else {
				err = n.startLink(database, valid)
			}
		}
		if err != nil {
			return err
		}
	}
	if err := n.updateAuthLink(); err != nil {
		return err
	}
	for _, name := range names {
		// A tablet does not use authDatabase, and must not vouch for it in a directory that becomes a server again.
		if n.gates.getGates()[name] == nil && (name != authDatabase || n.options.Role != RoleTablet) {
			if err := n.resumeUnlinkedDatabase(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// SetLink creates the database if necessary, stores the link and starts it. Documents outside
// a narrowed subscription are dropped once upstreams confirm that they keep them.
func (n *Node) SetLink(settings Link) error {
	if err := n.checkUnmappedLink(settings.Database); err != nil {
		return err
	}
	defer n.lockConfiguration()()
	err := n.replaceLink(settings, storeLink)
	return cmp.Or(err, n.updateAuthLink())
}

// replaceLink requires configurationMutex.
func (n *Node) replaceLink(settings Link, persist func(*store.Database, Link) error) error {
	settings, err := settings.normalize()
	if err != nil {
		return err
	}
	if n.store.IsDetached() {
		return fmt.Errorf("%w: database %q can have no link, because the data directory was restored with --detach", ErrInvalidRequest, settings.Database)
	}
	if settings.OnDemand && n.options.Role == RoleHub {
		return fmt.Errorf("%w: link of database %q: a hub holds every attachment; on demand needs the role depot or tablet", ErrInvalidRequest, settings.Database)
	}
	for _, other := range n.Links() {
		if settings.AuthSource && other.AuthSource && other.Database != settings.Database {
			return fmt.Errorf("%w: the links of databases %q and %q both set auth_source", ErrInvalidRequest, other.Database, settings.Database)
		}
	}
	database, err := n.store.OpenOrCreateDatabase(settings.Database)
	if err != nil {
		return err
	}
	start := n.startLink
	if current := n.getLink(settings.Database); current != nil && current.database == database {
		previous := current.configured
		if reflect.DeepEqual(previous, settings) {
			return nil
		} else if previous.Channels = settings.Channels; reflect.DeepEqual(previous, settings) {
			start = n.replaceServers
		}
	}
	if err := n.checkShardedLink(database, settings); err != nil {
		return err
	}
	if err := persist(database, settings); err != nil {
		return err
	}
	return start(database, settings)
}

// storeLink writes nothing if the settings are unchanged.
func storeLink(database *store.Database, settings Link) error {
	encoded, err := json.Marshal(settings)
	if err != nil {
		return fmt.Errorf("%w: link of database %q is not valid UTF-8", ErrInvalidRequest, settings.Database)
	}
	if stored, err := database.GetMetadata(linkKey); err != nil || bytes.Equal(stored, encoded) {
		return err
	}
	return database.PutMetadata(store.MetadataEntry{Key: linkKey, Value: encoded})
}

// storeConfiguredLink is storeLink for Options.Links, which the next start supplies again. On a full
// disk it keeps an earlier link, whose token may have been renewed since.
func (n *Node) storeConfiguredLink(database *store.Database, settings Link) error {
	err := storeLink(database, settings)
	if stored, _ := database.GetMetadata(linkKey); stored == nil || !errors.Is(err, store.ErrDiskFull) {
		return err
	}
	n.logger.Warn("the configured link runs, but is not stored", "database", settings.Database, "error", err)
	return nil
}

// isSingleHub tells whether the database holds everything and has no upstream or peer.
func (n *Node) isSingleHub(database *store.Database) bool {
	stored, err := database.GetMetadata(linkKey)
	_, isReplica := n.findOwnShard(database.Name())
	return err == nil && stored == nil && !isReplica && n.options.Role == RoleHub && database.Subscription() == nil
}

// RemoveLink stops and forgets the link of a database. The documents and the subscription stay,
// because the database still holds only those channels.
func (n *Node) RemoveLink(name string) error {
	if err := n.checkUnmappedLink(name); err != nil {
		return err
	}
	defer n.lockConfiguration()()
	database, err := n.store.Database(name)
	if err != nil {
		return err
	}
	if n.getLink(name) == nil || name == authDatabase {
		return fmt.Errorf("%w: %q", ErrNoLink, name)
	}
	if err := database.PutMetadata(store.MetadataEntry{Key: linkKey}); err != nil {
		return err
	}
	n.deleteLink(name)
	n.httpClient.SetAuthority(name, nil, nil)
	isHub := func(_ string, record witnessRecord) bool { return record.IsHub }
	return errors.Join(forgetWitnesses(database, isHub), n.clearRecovery(name), n.updateAuthLink())
}

// Links returns the links, with their credentials, in order of database name.
func (n *Node) Links() []Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var links []Link
	for _, name := range slices.Sorted(maps.Keys(n.links)) {
		if name != authDatabase {
			links = append(links, n.links[name].configured)
		}
	}
	return links
}
