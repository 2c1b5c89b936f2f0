package simulation

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/simulation/model"
)

// urlPrefix makes a replica's name a server URL. Only the simulated network ever resolves it.
const urlPrefix = "https://"

// restartDelay keeps a node that cannot start from stopping the simulated clock.
const restartDelay = 5 * time.Second

// replica is one machine. It outlives its processes and its disks.
type replica struct {
	// coldEditCount counts the running calls of editAgedDocument.
	coldEditCount atomic.Int32

	fleet *fleet
	name  string
	role  node.Role
	// isRestricted tells that the replica's credential has channel grants, for writes too if isWriteRestricted.
	isRestricted, isWriteRestricted bool
	// losesGrants tells that a channel's grant ends with the subscription to it. With
	// hasFormerGrants, it still admits pushes.
	losesGrants, hasFormerGrants bool

	link node.Link
	// subscriptions holds every subscription that the replica, or the source of a cloned disk, has had.
	subscriptions [][]string
	// interimSubscriptions are the channels of a link that the new grants include, while its change has failed.
	interimSubscriptions [][]string
	process              *process // nil while the replica is down or starting
	// latestProcess is also set while that process shuts down, which a stalled disk delays.
	latestProcess atomic.Pointer[process]
	// image is the disk from which the next process starts.
	image   *vfs.MemFS
	history *diskHistory
	// everHeld holds, per document, what any of the replica's disks has shown.
	everHeld    []model.Frontier
	hasLostDisk bool
	// lostRevisions holds, per document, the leaves that a replaced disk had shown and that its replacement lacked.
	lostRevisions map[*document]model.Frontier
	// hasAdHocTabletSender is set once a tablet, which lacks the ids that it has skipped, may have sent it states.
	hasAdHocTabletSender bool
	snapshots            []snapshot
	// isDamaged is set once a bit of the disk has been flipped. It excuses errors, never wrong answers.
	isDamaged atomic.Bool
	// wasOnDemand is set once the disk may have had an on-demand link.
	wasOnDemand atomic.Bool
	// hasCorrectableDamage is set if the current disk may have a lossless alarm.
	hasCorrectableDamage atomic.Bool
	// lacksLatestBackup is set once the only hub has returned to a state from before a confirmed backup, which may raise an alarm.
	lacksLatestBackup    atomic.Bool
	confirmedBackupCount atomic.Int64
	// smallDisk is the file system of the latest process with HasSmallDisks. isDiskFilled excuses errors of new processes.
	smallDisk    atomic.Pointer[disktest.FS]
	isDiskFilled atomic.Bool
}

// diskHistory is what one disk has shown to clients, and so must keep. Replacing the disk replaces it.
type diskHistory struct {
	// shown holds one frontier per document.
	shown []model.Frontier
	// forwarded holds the revisions that the disk may keep in a pending record instead, until the hubs have them.
	forwarded map[*document]model.Frontier
	// extended holds the parents of acknowledged local edits.
	extended map[*model.Revision]bool
	// hasLocalChild holds the parents of all attempted local edits and imports.
	hasLocalChild map[*model.Revision]bool
	// refused holds former leaves whose edit was refused as a conflict. Its slices only grow.
	refused map[*document][]*model.Revision
	// latest holds the newest observation of each document, and superseded the leaves of earlier ones.
	superseded map[*model.Revision]bool
	latest     map[*document]*observation
	// shownAncestors are the revisions that the disk has shown on the path of a leaf.
	shownAncestors map[*model.Revision]bool
	feed           feedConsumer
}

// replaceHistory follows the loss of data, after which the disk has only shown. The caller holds the fleet's lock.
func (r *replica) replaceHistory(shown []model.Frontier) {
	if r.lostRevisions == nil {
		r.lostRevisions = map[*document]model.Frontier{}
	}
	for _, d := range r.fleet.documents {
		r.lostRevisions[d] = r.lostRevisions[d].Union(shown[d.index].ListUncovered(r.history.shown[d.index]))
	}
	r.history, r.hasLostDisk = newDiskHistory(shown), true
	if r.role != node.RoleTablet {
		r.fleet.lostServerDiskCount++
	}
}

func newDiskHistory(shown []model.Frontier) *diskHistory {
	return &diskHistory{
		shown:          slices.Clone(shown),
		forwarded:      map[*document]model.Frontier{},
		extended:       map[*model.Revision]bool{},
		hasLocalChild:  map[*model.Revision]bool{},
		refused:        map[*document][]*model.Revision{},
		superseded:     map[*model.Revision]bool{},
		shownAncestors: map[*model.Revision]bool{},
		latest:         map[*document]*observation{},
		feed:           feedConsumer{entries: map[string]store.Entry{}},
	}
}

func newReplica(f *fleet, role node.Role, name string, random *rand.Rand) *replica {
	empty := make([]model.Frontier, len(f.documents))
	return &replica{
		fleet: f, name: name, role: role, image: vfs.NewCrashableMem(),
		history: newDiskHistory(empty), everHeld: empty,
		isWriteRestricted: generatePercent(random, 60), losesGrants: generatePercent(random, 30), hasFormerGrants: generatePercent(random, 50),
	}
}

func listURLs(replicas []*replica) []string {
	var urls []string
	for _, r := range replicas {
		urls = append(urls, urlPrefix+r.name)
	}
	return urls
}

func (r *replica) generateInitialLink(random *rand.Rand) {
	c := &r.fleet.configuration
	r.link = node.Link{Database: databaseName}
	if r.role != node.RoleHub {
		r.generateUpstreams(random)
		r.generateAttachmentMode(random)
		r.link.Manual = r.role == node.RoleTablet && generatePercent(random, 35)
		if c.HasSubscriptions && generatePercent(random, 85) {
			r.isRestricted = c.HasRestrictedAccess && generatePercent(random, 70)
			r.generateSubscription(random)
		}
		return
	}
	hubs := r.fleet.listReplicas(node.RoleHub)
	index := slices.Index(hubs, r)
	otherHubs := listURLs(slices.Concat(hubs[index+1:], hubs[:index]))
	nextHub := otherHubs[:min(1, len(otherHubs))]
	switch c.HubTopology {
	case peerMesh:
		r.link.Peers = otherHubs
	case peerRing:
		r.link.Peers = nextHub
	case upstreamRing:
		r.link.Upstreams = nextHub
	}
}

// generateUpstreams always includes a hub, because a depot may lack the replica's channels.
func (r *replica) generateUpstreams(random *rand.Rand) {
	hubs := shuffle(random, r.fleet.listReplicas(node.RoleHub))
	upstreams := hubs[:1+random.IntN(len(hubs))]
	if depots := shuffle(random, r.fleet.listReplicas(node.RoleDepot)); r.role == node.RoleTablet && len(depots) > 0 && generatePercent(random, 75) {
		upstreams = slices.Concat(depots[:1+random.IntN(len(depots))], upstreams)
	}
	if r.role == node.RoleDepot {
		upstreams = r.addDepotUpstream(upstreams, random)
	}
	r.link.Upstreams = listURLs(upstreams)
}

func (r *replica) generateSubscription(random *rand.Rand) {
	r.link.Channels = generateChannels(random, allChannels)
	if r.role == node.RoleDepot {
		r.link.Channels = unionChannels(r.link.Channels, generateChannels(random, allChannels))
	}
	if !r.isRestricted && generatePercent(random, 10) {
		r.link.Channels = nil
	}
	r.subscriptions = append(r.subscriptions, r.link.Channels)
}

// listSubscribedChannels returns every channel that the replica has subscribed to, or nil for all.
func (r *replica) listSubscribedChannels() []string {
	if slices.ContainsFunc(r.subscriptions, func(channels []string) bool { return channels == nil }) {
		return nil
	}
	return unionChannels(slices.Concat(r.subscriptions...), nil)
}

// getAccess returns what the replica's credential grants on a server.
func (r *replica) getAccess() store.Access {
	if !r.isRestricted {
		return store.Access{Name: r.name, ReadAll: true, WriteAll: true, Tier: tiersByRole[r.role]}
	}
	channels := r.listSubscribedChannels()
	if r.losesGrants || channels == nil {
		channels = r.link.Channels
	}
	return r.buildAccess(channels)
}

var tiersByRole = map[node.Role]store.Tier{node.RoleHub: store.TierHub, node.RoleDepot: store.TierDepot, node.RoleTablet: store.TierDevice}

// buildAccess returns the grants of the restricted replica for channels.
func (r *replica) buildAccess(channels []string) store.Access {
	return store.Access{Name: r.name, Read: channels, Write: channels, WriteAll: !r.isWriteRestricted, Tier: tiersByRole[r.role]}
}

// mayHaveDropped reports whether any of the replica's subscriptions has excluded a revision of d, or another creation may have displaced one.
func (r *replica) mayHaveDropped(d *document) bool {
	return slices.ContainsFunc(r.subscriptions, d.CanLeave) || r.mayHaveExported(d) || r.fleet.mayHaveDistinctCreations(d)
}

// getProcess returns nil while the replica is down.
func (r *replica) getProcess() *process {
	r.fleet.mutex.Lock()
	defer r.fleet.mutex.Unlock()
	return r.process
}

// runProcesses restarts the replica whenever it stops, until the run ends.
func (r *replica) runProcesses(random *rand.Rand) {
	for {
		p := startProcess(r, forkRandom(random))
		r.latestProcess.Store(p)
		select {
		case <-p.stopping:
		case <-r.fleet.finished:
			p.stop(stopCleanly, "end of run")
		}
		p.shutDown()
		if !isClosed(r.fleet.finished) && (p.isStartFailed || generatePercent(random, 70)) {
			r.fleet.waitForFaultEnd(random)
		}
		if p.isStartFailed {
			time.Sleep(restartDelay)
		}
		if isClosed(r.fleet.finished) || r.fleet.hasFailed() {
			return
		}
		if p.beforeRestart != nil {
			p.beforeRestart()
		}
	}
}
