package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/proxy"
)

const (
	// offlineDuration lets more than 32 documents of each crew change, from which a page omits paths and ids.
	offlineDuration = 2500 * time.Millisecond
	catchUpTimeout  = 1500 * time.Millisecond
)

// runCatchUpRound takes every tablet offline, and returns each to any one of its upstreams. One
// fault then interrupts the catch-ups. The fleet is repaired before and afterwards.
func (f *injector) runCatchUpRound(ctx context.Context) error {
	random, tablets := f.catchUpRandom, f.load.admins[f.serverCount:]
	f.recordFault("the tablets go offline")
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool { return f.findIndex(p.ClientName) >= f.serverCount })
	sleep(ctx, offlineDuration)
	syncContext, cancelSyncs := context.WithTimeout(ctx, catchUpTimeout)
	defer cancelSyncs()
	var syncs sync.WaitGroup
	var restored []*proxy.Proxy
	for _, tablet := range tablets {
		links := slices.DeleteFunc(slices.Clone(f.proxies), func(p *proxy.Proxy) bool { return p.ClientName != tablet.node.Name })
		link, state := links[random.IntN(len(links))], []proxy.State{proxy.Healthy, proxy.Slow}[random.IntN(2)]
		f.recordFault("%s returns to %s on a %v link", link.ClientName, link.ServerName, state)
		link.SetState(state)
		restored = append(restored, link)
		syncs.Go(func() { _ = tablet.runSync(syncContext) }) // The record holds the result.
	}
	sleep(ctx, time.Duration(random.IntN(400))*time.Millisecond)
	err := f.interruptCatchUp(restored[random.IntN(len(restored))])
	syncs.Wait()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return errors.Join(err, f.repairFleet(ctx, nil))
}

// interruptCatchUp resets link, or kills one of its ends.
func (f *injector) interruptCatchUp(link *proxy.Proxy) error {
	var n *cluster.Node
	switch f.catchUpRandom.IntN(3) {
	case 0:
		f.recordFault("the link from %s to %s is reset", link.ClientName, link.ServerName)
		link.SetState(proxy.Reset)
		return nil
	case 1:
		n = f.nodes[f.findIndex(link.ClientName)]
	default:
		n = f.nodes[f.findIndex(link.ServerName)]
	}
	f.recordFault("kill -9 and start %s", n.Name)
	return errors.Join(n.Kill(), n.Launch())
}
