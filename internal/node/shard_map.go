package node

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
)

const (
	// minShardMapInterval bounds the cost of following a busy authDatabase.
	minShardMapInterval = 20 * time.Millisecond
	shardMapRetryDelay  = time.Second
)

// ErrNotSharded reports a request that only a hub of a sharded fleet answers.
var ErrNotSharded = errors.New("the node is not a hub of a sharded fleet")

// ShardOptions describes a hub or gateway of a sharded fleet, whose Options.Links has one for the logical database.
type ShardOptions struct {
	// Seeds are the hubs from which the node first gets the map. Their URLs replace those of the map. In a new fleet they become the map.
	Seeds []shard.Hub
	// FormerHubs is that of a new fleet's map.
	FormerHubs []string
	// RevsLimit is that of a hub's replicas, unless it is zero.
	RevsLimit int
}

// A shardFollower makes the links and replicas of a node follow the map in authDatabase.
type shardFollower struct {
	node *Node
	// link is the configured link of the logical database. A hub derives its links from it.
	link    Link
	seedMap *shard.Map
	// published is nil until authDatabase holds a map.
	published       atomic.Pointer[shard.Map]
	conversionStart sync.Once

	// mutex guards transfers, which holds the running transfer of a shard by its index.
	mutex     sync.Mutex
	transfers map[int]*shardTransfer
}

// newShardFollower returns nil in an unsharded fleet.
func (n *Node) newShardFollower() (*shardFollower, error) {
	layout := n.store.ShardLayout()
	if layout.Count == 0 {
		return nil, nil
	}
	f := &shardFollower{node: n, transfers: map[int]*shardTransfer{}}
	if index := slices.IndexFunc(n.options.Links, func(l Link) bool { return layout.IsSharded(l.Database) }); index >= 0 {
		f.link = n.options.Links[index]
	}
	var err error
	if f.seedMap, err = shard.NewMap(layout, n.options.Shards.Seeds); err != nil {
		return nil, err
	}
	f.seedMap.FormerHubs = n.options.Shards.FormerHubs
	if err = f.loadMap(); errors.Is(err, ErrInvalidRequest) {
		return nil, err
	}
	return f, nil // runShardFollower repeats a failed read.
}

// GetShardMap returns the current map, or nil in an unsharded fleet. Until the node has the fleet's map, it is that of its seeds.
func (n *Node) GetShardMap() *shard.Map {
	if n.shards == nil {
		return nil
	}
	return cmp.Or(n.shards.published.Load(), n.shards.seedMap)
}

func (n *Node) isShardedHub() bool { return n.shards != nil && n.options.Role == RoleHub }

// findOwnShard reports whether the database called name is a hub's replica of a shard.
func (n *Node) findOwnShard(name string) (_ shard.Shard, isReplica bool) {
	_, s := n.store.ShardLayout().ParseDatabaseName(name)
	return s, !s.IsWhole() && n.options.Role == RoleHub
}

func (f *shardFollower) loadMap() error {
	records, err := f.node.store.OpenOrCreateDatabase(authDatabase)
	if err != nil {
		return err
	}
	stored, err := auth.ReadShardMap(records)
	if err != nil || stored == nil {
		return err
	}
	if stored.Layout != f.seedMap.Layout {
		return fmt.Errorf("%w: the configuration has %d shards of %q, but the fleet was filled with %d shards of %q",
			ErrInvalidRequest, f.seedMap.Count, f.seedMap.Database, stored.Count, stored.Database)
	}
	if stored = stored.ReplaceURLs(f.seedMap.Hubs); !reflect.DeepEqual(stored, f.published.Load()) {
		f.published.Store(stored)
		f.node.gates.announceChange()
	}
	return nil
}

// publishSeeds gives a new fleet its map. A hub that has caught up on authDatabase would hold any earlier one.
func (f *shardFollower) publishSeeds() error {
	n := f.node
	authenticator, verdict := n.authenticator.Load(), n.GetVerdict(authDatabase)
	if f.published.Load() != nil || !n.isShardedHub() || authenticator == nil || verdict.Credentials != readiness.AdmitAll || verdict.Coverage != nil {
		return nil
	}
	redacted := slices.Clone(f.seedMap.Hubs)
	for index := range redacted {
		redacted[index].URL = remote.RedactURL(redacted[index].URL)
	}
	return authenticator.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) {
		return cmp.Or(current, f.seedMap.ReplaceURLs(redacted)), nil
	})
}

// UpdateShardMap publishes the result of change, on a hub.
func (n *Node) UpdateShardMap(change func(*shard.Map) (*shard.Map, error)) error {
	authenticator := n.authenticator.Load()
	if !n.isShardedHub() || authenticator == nil {
		return ErrNotSharded
	} else if err := n.CheckReady(authDatabase); err != nil {
		return err
	}
	return authenticator.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) {
		if current == nil {
			return nil, errNoShardMap
		}
		return change(current)
	})
}

var errNoShardMap = fmt.Errorf("%w: it has no shard map yet, and awaits another hub", ErrNotReady)

func (f *shardFollower) run() {
	if f.node.isShardedHub() {
		f.node.supervisor.Go(f.node.followPeerIncarnations)
	}
	lifetime, lastFailure := f.node.supervisor.Lifetime(), ""
	for notify.Sleep(lifetime, minShardMapInterval) {
		records, err := f.node.store.Database(authDatabase)
		if err != nil {
			continue // The store is reopening.
		}
		watcher, readinessChange := records.Watch(nil), f.node.gates.watchChange()
		var retry <-chan time.Time
		if err := errors.Join(f.publishSeeds(), f.loadMap(), f.applyMap()); err != nil {
			if retry = time.After(shardMapRetryDelay); err.Error() != lastFailure && lifetime.Err() == nil {
				f.node.logger.Error("cannot follow the shard map; retrying", "error", err)
			}
			lastFailure = err.Error()
		}
		select {
		case <-watcher.C:
		case <-readinessChange:
		case <-retry:
		case <-records.Closed():
		case <-lifetime.Done():
		}
		watcher.Close()
	}
}

func (f *shardFollower) applyMap() error {
	n := f.node
	if n.options.Role == RoleHub {
		return errors.Join(f.updateReplicas(), n.refreshAuthLink())
	}
	if shardMap := f.published.Load(); shardMap != nil && shardMap.AwaitsFormerHub(n.options.Name) {
		f.conversionStart.Do(func() { n.supervisor.Go(f.runConversion) })
	}
	defer n.lockConfiguration()()
	var err error
	if l := n.getLink(f.link.Database); l != nil && l.lifetime.Err() == nil && slices.ContainsFunc(l.members, func(member *link) bool {
		return !slices.Equal(member.settings.Upstreams, n.listShardUpstreams(member.shard))
	}) {
		err = n.replaceServers(l.database, l.configured)
	}
	return errors.Join(err, n.updateAuthLink())
}

func (n *Node) listShardUpstreams(s shard.Shard) []string {
	return shard.ListURLs(n.GetShardMap().ListReplicas(s, n.options.Region), "")
}

// buildAuthLink returns the link of authDatabase. Every hub authenticates every client, whichever shards it holds.
// On a hub that link renews the token, because it may hold no shard.
func (f *shardFollower) buildAuthLink() Link {
	n, settings := f.node, f.link
	if l := n.getLink(settings.Database); l != nil {
		settings = l.configured
	}
	urls := shard.ListURLs(n.GetShardMap().ListHubs(n.options.Region), n.options.Name)
	switch {
	case n.options.Role != RoleHub:
		settings.tokenOwner, settings.Upstreams = settings.Database, urls
	case f.published.Load() != nil: // Until then the peers are the seeds, and the hubs of a fleet that is being converted.
		settings.Peers = urls
	}
	settings.Database, settings.Channels, settings.OnDemand, settings.AttachmentBudgetBytes = authDatabase, nil, false, 0
	return settings
}
