package simulation

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/objecttest"
)

// objectClient cuts a crashed process off from the bucket that all hubs share.
type objectClient struct {
	*objecttest.Server
	process *process
}

func (c objectClient) PutObject(ctx context.Context, name string, content *io.SectionReader) error {
	if c.process.isCrashed.Load() {
		return net.ErrClosed
	}
	return c.Server.PutObject(ctx, name, content)
}

func (c objectClient) DeleteObject(ctx context.Context, name string) error {
	if c.process.isCrashed.Load() {
		return net.ErrClosed
	}
	c.process.fleet.countEvent("object deleted")
	return c.Server.DeleteObject(ctx, name)
}

// addObjectStorage deletes objects at once, unless a disk may return to a time before their deletion.
func (r *replica) addObjectStorage(options *store.Options) {
	f := r.fleet
	if !f.configuration.HasObjectStorage || r.role != node.RoleHub {
		return
	}
	options.Objects = &f.objects
	if f.isActionEnabled("take snapshot") || f.isActionEnabled("lose reassignment") && f.configuration.HasReassignmentWorkload || f.isActionEnabled("use cloned disk") {
		options.ObjectRetention = new(config.ObjectStorage).GetRetention()
	}
}

func (f *fleet) failObjectStore(random *rand.Rand) {
	if !f.configuration.HasObjectStorage {
		return
	}
	fault := pickOne(random, objecttest.FaultRefused, objecttest.FaultStalled, objecttest.FaultLostReplies)
	f.logEvent("fleet", "object store has fault %d", fault)
	f.objectFaultCount.Add(1)
	f.objects.SetFault(fault)
	f.tasks.Go(func() {
		f.waitForFaultEnd(random)
		f.objects.SetFault(objecttest.FaultNone)
		// A jump of the clock expires the first timer together with the requests that the fault has left unanswered.
		time.AfterFunc(30*time.Second, func() { time.AfterFunc(30*time.Second, func() { f.objectFaultCount.Add(-1) }) })
	})
}
