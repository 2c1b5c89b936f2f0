package simulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
)

// shardFleet is a run of VariantShards: clients use every node through the HTTP API, while shards move, regions are partitioned,
// nodes lose power, and one server loses its disk. Servers with an even index are in the first region.
type shardFleet struct {
	*authFleet
	*shardClient
	gateways    []*authServer
	hasLostDisk bool
	// snapshots has a volume snapshot of each server, which precedes every move.
	snapshots map[*authServer]*vfs.MemFS
}

var shardRegions = [2]string{"east", "west"}

func (s *authServer) getRegion() string {
	return shardRegions[slices.Index(s.fleet.servers, s)%len(shardRegions)]
}

func (s *authServer) addShardOptions(options *node.Options) {
	options.Region, options.Store.ShardLayout = s.getRegion(), shard.Layout{Database: databaseName, Count: s.fleet.configuration.ShardCount}
	for _, hub := range s.fleet.hubs {
		options.Shards.Seeds = append(options.Shards.Seeds, shard.Hub{Name: hub.name, URL: urlPrefix + hub.name, Region: hub.getRegion()})
	}
}

func runShards(base *fleet, random *rand.Rand) time.Duration {
	f, c := newShardFleet(base, random), &base.configuration
	defer f.stopServers()
	steps := []func(*authServer){
		f.moveShard, f.moveShard, f.moveShard, f.moveShard, f.partitionRegions, f.isolateServer, (*authServer).losePower, f.backUpServer, f.loseServerDisk, f.readFeed,
	}
	for range min(c.StepCount, 40) {
		for _, s := range f.servers {
			if s.process == nil && generatePercent(random, 60) {
				s.startProcess()
			}
		}
		if s := pickOne(random, f.servers...); s.process != nil && !f.hasFailed() {
			pickOne(random, steps...)(s)
		}
		for range 6 {
			if s := pickOne(random, f.servers...); s.process != nil && !f.hasFailed() {
				f.editDocument(s)
			}
			time.Sleep(generateDuration(random, c.MeanStepInterval/3))
		}
	}
	f.removeFaults()
	f.startServers()
	return f.waitUntilSettled()
}

// newShardFleet returns a converged fleet.
func newShardFleet(base *fleet, random *rand.Rand) *shardFleet {
	f := &shardFleet{authFleet: newAuthFleet(base, random), snapshots: map[*authServer]*vfs.MemFS{}}
	f.gateways, f.shardClient = slices.Clone(f.servers[len(f.hubs):]), newShardClient(f.authFleet)
	channels := []string{formatCrew(0)}
	for _, gateway := range f.gateways {
		gateway.link.Channels = channels
	}
	for _, s := range f.hubs {
		s.startProcess()
	}
	f.waitUntilSettled()
	for index, r := range f.replicas[len(f.servers):] {
		credential := auth.Credential{Name: r.name, Grants: auth.Grants{databaseName: {Read: channels, Write: channels}}}
		issued, err := f.hubs[0].process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}})
		f.requireNoError(err)
		upstreams := []string{urlPrefix + f.gateways[index%2].name, urlPrefix + f.gateways[1-index%2].name}
		tablet := &authServer{fleet: f.authFleet, name: r.name, role: r.role, link: node.Link{Database: databaseName, Upstreams: upstreams, Channels: channels, Token: issued[0].Token}}
		tablet.replaceDisk(nil)
		f.servers = append(f.servers, tablet)
	}
	f.startServers()
	f.waitUntilSettled()
	for _, s := range slices.Concat(f.hubs, f.gateways) {
		s.takeBackup() // It precedes every move.
		f.snapshots[s] = s.process.disk.CaptureAfterPowerLoss(0)
	}
	return f
}

// moveShard uses any hub, so that moves on separated hubs are concurrent.
func (f *shardFleet) moveShard(*authServer) {
	hub, targetIndex := pickOne(f.random, f.hubs...), f.random.IntN(len(f.hubs))
	request := fmt.Sprintf(`{"database":%q,"shard":%d,"from":%q,"to":%q}`,
		databaseName, f.random.IntN(f.configuration.ShardCount), f.hubs[(targetIndex+2)%len(f.hubs)].name, f.hubs[targetIndex].name)
	if hub.process != nil {
		if status, _ := hub.sendRequest("", http.MethodPost, "/_shards/move", request); status == http.StatusOK {
			f.recordStep(hub, "requested move", request)
		}
	}
}

// blockRegions separates the hubs and gateways of one region from those of the other. Tablets reach both.
func (f *shardFleet) blockRegions(isOneWay bool) (unblock func()) {
	var sides [2][]*replica
	for index, s := range slices.Concat(f.hubs, f.gateways) {
		sides[index%2] = append(sides[index%2], f.findReplica(s.name))
	}
	first := f.random.IntN(2)
	return f.blockRoutes(sides[first], sides[1-first], isOneWay)
}

func (f *shardFleet) partitionRegions(s *authServer) {
	f.recordStep(s, "partition regions", "")
	unblock, random := f.blockRegions(generatePercent(f.random, 30)), forkRandom(f.random)
	f.tasks.Go(func() {
		f.waitForFaultEnd(random)
		f.logEvent("network", "end partition of regions")
		unblock()
	})
}

// loseServerDisk replaces at most one disk in a run, because w=2 tolerates no more.
func (f *shardFleet) loseServerDisk(s *authServer) {
	if s.role != node.RoleTablet && !f.hasLostDisk {
		f.hasLostDisk = true
		s.replaceDisk(pickOne(f.random, nil, s.backup))
		f.forgetUnconfirmed(s)
		f.countEvent("lost disk")
		if generatePercent(f.random, 40) {
			s.image = f.snapshots[s]
			clear(f.getShown(s)) // An unmarked copy may serve while it is stale.
			f.recordStep(s, "rolled back disk", "")
		}
	}
}

func (f *shardFleet) waitUntilSettled() time.Duration {
	for startTime := time.Now(); !f.hasFailed(); time.Sleep(2 * time.Second) {
		if err := f.checkSettled(); err == nil {
			f.checkFinalState()
			return time.Since(startTime)
		} else if elapsed := time.Since(startTime); elapsed > convergenceTimeout {
			f.reportFailure("fleet", "no convergence after %v: %v", elapsed, err)
		}
	}
	return 0
}

// checkSettled requires that every move has ended, and that every running node has caught up and shows the same leaves.
func (f *shardFleet) checkSettled() error {
	running := slices.DeleteFunc(slices.Clone(f.servers), func(s *authServer) bool { return s.process == nil })
	for _, s := range running {
		if s.role == node.RoleHub {
			var status node.ShardStatus
			_, reply := s.sendRequest("", http.MethodGet, "/_shards", "")
			if f.requireNoError(json.Unmarshal([]byte(reply), &status)); !status.IsSettled {
				return fmt.Errorf("%s reports the shards %s", s.name, reply)
			}
		} else if status, err := s.process.node.SyncStatus(databaseName); err != nil {
			return err
		} else if !status.CaughtUp {
			return fmt.Errorf("%s has the status %+v", s.name, status)
		}
	}
	return f.compareLeaves(running)
}
