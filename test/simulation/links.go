package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/simulation/model"
)

const syncTimeout = 5 * time.Minute

// updateLink applies change to the replica's link, which also configures its later processes.
func (p *process) updateLink(change func()) {
	p.linkMutex <- struct{}{}
	defer func() { <-p.linkMutex }()
	var previous, link node.Link
	if p.role == node.RoleHub || !p.withLiveLock(func() {
		previous = p.link
		change()
		link = p.link
	}) {
		return
	}
	p.logEvent("set link: upstreams %v channels %v", link.Upstreams, link.Channels)
	p.fleet.announceGrants()
	// An operator repeats a refused change.
	for !p.checkError("SetLink", p.node.SetLink(link)) && !isClosed(p.stopping) && !p.fleet.hasFailed() {
		if p.isRestricted && p.losesGrants && previous.Channels != nil {
			granted := slices.DeleteFunc(slices.Clone(previous.Channels), func(channel string) bool { return !slices.Contains(link.Channels, channel) })
			p.fleet.withLock(func() { p.interimSubscriptions = append(p.interimSubscriptions, granted) })
		}
		time.Sleep(5 * time.Second)
	}
}

func (p *process) changeUpstreams(random *rand.Rand) {
	p.updateLink(func() { p.generateUpstreams(random) })
}

func (p *process) changeSubscription(random *rand.Rand) {
	if p.fleet.configuration.HasSubscriptions {
		p.updateLink(func() {
			if len(p.subscriptions) == 0 {
				p.subscriptions = [][]string{nil}
			}
			p.generateSubscription(random)
		})
	}
}

func (p *process) goOffline(random *rand.Rand) {
	p.logEvent("offline")
	p.node.SetOnline(false)
	p.sleep(generateDuration(random, p.fleet.configuration.MeanFaultDuration))
	p.logEvent("online")
	p.node.SetOnline(true)
}

// syncOnce checks the promise of Node.Sync: on success, both directions are durable. Whatever either side had
// shown before becomes an obligation of the other side's disk, which later reads verify.
func (p *process) syncOnce(*rand.Rand) {
	f := p.fleet
	histories, shown := map[*replica]*diskHistory{}, map[*replica][]model.Frontier{}
	f.withLock(func() {
		for _, r := range f.replicas {
			histories[r], shown[r] = r.history, slices.Clone(r.history.shown)
		}
	})
	ctx, cancel := context.WithTimeout(p.lifetime, syncTimeout)
	defer cancel()
	p.logEvent("sync begins")
	result, err := p.node.Sync(ctx, databaseName, nil)
	if err != nil {
		p.withLiveLock(func() { p.logEvent("sync: %q", err) })
		return
	}
	server := f.findReplica(result.Peer)
	p.withLiveLock(func() {
		p.logEvent("sync with %s complete", server.name)
		f.counters["complete sync"]++
		if server.history != histories[server] {
			return
		}
		for _, d := range f.documents {
			switch {
			case p.mayHaveDropped(d) || server.mayHaveDropped(d):
			case p.role == node.RoleDepot && server.role == node.RoleDepot: // The server may have pushed it earlier, into a record.
				p.history.forwarded[d] = p.history.forwarded[d].Union(shown[server][d.index])
			default:
				p.history.shown[d.index] = p.history.shown[d.index].Union(shown[server][d.index])
			}
			// What the client dropped meanwhile is on two other nodes, but perhaps not on this server.
			pushed := slices.DeleteFunc(slices.Clone(shown[p.replica][d.index]), func(revision *model.Revision) bool { return p.canDrop(d, revision) })
			if server.role == node.RoleDepot {
				server.history.forwarded[d] = server.history.forwarded[d].Union(pushed)
			} else {
				server.history.shown[d.index] = server.history.shown[d.index].Union(pushed)
			}
		}
	})
}

// syncAdHoc runs the session of POST /_replicate between any two nodes, which adds arbitrary cycles.
func (p *process) syncAdHoc(random *rand.Rand) {
	server := pickOne(random, p.fleet.replicas...)
	handle := p.getReadyHandle()
	if server == p.replica || handle == nil || p.fleet.configuration.HasRestrictedAccess {
		return
	}
	options := replicate.ClientOptions{Options: replicate.Options{Handle: handle, Name: p.name, Role: string(p.role)}}
	options.Push = generatePercent(random, 50)
	options.Pull = !options.Push
	if generatePercent(random, 40) {
		channels := generateChannels(random, allChannels)
		options.PushChannels, options.PullChannels = channels, channels
	}
	sender, receiver := server, p.replica
	if options.Push {
		sender, receiver = receiver, sender
	}
	p.fleet.withLock(func() {
		p.fleet.hasAdHocSessions = true
		receiver.hasAdHocTabletSender = receiver.hasAdHocTabletSender || sender.role == node.RoleTablet
	})
	ctx, cancel := context.WithTimeout(p.lifetime, syncTimeout)
	defer cancel()
	conn, err := p.dialServer(ctx, server.name, databaseName)
	if err == nil {
		_, err = replicate.NewEngine(p.fleet.configuration.Tuning).RunClient(ctx, conn, options)
	}
	p.logEvent("ad hoc session with %s, push %v, channels %v: %v", server.name, options.Push, options.PushChannels, err)
}

func (p *process) compactDatabase(*rand.Rand) {
	if handle := p.getReadyHandle(); handle != nil {
		p.logEvent("compact")
		p.checkError("Compact", handle.Database().Compact(p.lifetime))
	}
}
