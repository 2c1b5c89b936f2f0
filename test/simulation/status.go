package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// readSyncStatus checks the answer to "is my work uploaded?": every document with a revision that no
// server holds is pending.
func (p *process) readSyncStatus(*rand.Rand) {
	p.checkPendingEdits(func(d *document, revision *model.Revision) bool {
		// One call per revision, because different servers may hold different branches.
		return len(p.listFullReplicas(d, model.Frontier{revision})) == 0
	})
}

func (p *process) checkPendingEdits(isUnsent func(*document, *model.Revision) bool) {
	shown := p.getShown()
	status, err := p.node.SyncStatus(databaseName)
	if err != nil || p.isCrashed.Load() {
		return
	}
	var unsent []string
	for _, d := range p.fleet.documents {
		sample := slices.Clone(shown[d.index][:min(3, len(shown[d.index]))])
		p.fleet.withLock(func() {
			sample = slices.DeleteFunc(sample, func(r *model.Revision) bool { return p.mayHaveDiscarded(d, r) })
		})
		if slices.ContainsFunc(sample, func(r *model.Revision) bool { return isUnsent(d, r) }) {
			unsent = append(unsent, d.ID)
		}
	}
	if status.PendingEdits < len(unsent) || len(unsent) > 0 && (status.CaughtUp || status.Percent == 100) {
		p.fleet.reportFailure(p.name, "wrong status: no server holds revisions of %v, but the status is %+v", unsent, status)
	}
}

// watchUploadToEmptyHub empties the only server's disk. Once the new disk has subscribed,
// the acknowledgements of the old one must no longer count.
func (p *process) watchUploadToEmptyHub(random *rand.Rand) {
	f := p.fleet
	previous := f.replicas[0].getProcess()
	if f.configuration.HubCount+f.configuration.DepotCount > 1 || previous == nil || p.role != node.RoleTablet {
		return
	}
	p.syncOnce(random)
	previous.useEmptyDisk(random)
	hub := f.replicas[0].getProcess()
	for attempt := 0; hub == nil || hub == previous; attempt++ {
		if attempt == 600 || !p.sleep(50*time.Millisecond) {
			return
		}
		hub = f.replicas[0].getProcess()
	}
	isUnsent := func(d *document, revision *model.Revision) (isUnsent bool) {
		if hub.beginTask() {
			defer hub.tasks.Done()
			o := hub.observeDocument(d)
			f.withLock(func() { isUnsent = o != nil && !o.leaves.Covers(revision) && !p.mayHaveDropped(d) })
		}
		return isUnsent
	}
	// The check has its own goroutine, because it may wait for the disk and the callback must not block.
	var checks sync.WaitGroup
	defer checks.Wait()
	startCheck := sync.OnceFunc(func() {
		checks.Go(func() {
			f.countEvent("status after a lost disk")
			p.checkPendingEdits(isUnsent)
		})
	})
	ctx, cancel := context.WithTimeout(p.lifetime, 30*time.Second)
	defer cancel()
	_, _ = p.node.Sync(ctx, databaseName, func(progress replicate.Progress) { // Any fault may fail the sync.
		// Both follow the server's Subscribe.
		if progress.Pull.Settled || progress.Push.Total > 0 {
			startCheck()
		}
	})
}

// findDevice returns the process's record of a client, or the zero Device.
func (p *process) findDevice(name string) devices.Device {
	known, _ := p.node.Devices(databaseName)
	if index := slices.IndexFunc(known, func(device devices.Device) bool { return device.Name == name }); index >= 0 {
		return known[index]
	}
	return devices.Device{}
}

// diffRevision is _revs_diff. A stock peer never sends a revision that is not reported missing, so the
// node must cover it from then on.
func (p *process) diffRevision(random *rand.Rand) {
	d := p.fleet.pickDocument(random)
	revision, handle := p.fleet.pickShownRevision(d, random), p.getReadyHandle()
	if revision == nil || handle == nil {
		return
	}
	diffs, err := handle.DiffRevisions([]store.RevisionsRequest{{ID: d.ID, Revisions: []revtree.RevisionID{parseRevisionID(revision)}}})
	if p.checkError("DiffRevisions", err) && len(diffs[0].Missing) == 0 {
		p.withLiveLock(func() {
			p.logEvent("%s: reports that it has %v", d.ID, revision)
			p.history.shown[d.index] = p.history.shown[d.index].Union(model.Frontier{revision})
		})
	}
}
