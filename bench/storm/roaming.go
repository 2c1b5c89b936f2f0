//go:build linux

package storm

import (
	"context"
	"os"
	"slices"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

// A hubOutage keeps the first hub down until the storm, so that every tablet of its region returns to it without a usable position.
type hubOutage int

const (
	// laggingHub is down from before the load, so the tablets have their first sync with the second hub.
	laggingHub hubOutage = iota + 1
	// replacedHub gets an empty disk after the edits.
	replacedHub
)

// useHubOutage makes the roaming class the first hub's region, and leaves the other region as the control.
func (s *settings) useHubOutage(outage hubOutage) {
	s.hubOutage, s.fleet.RoamingFraction = outage, 0
	fleet := s.fleet
	s.storm.IsRoaming = func(tablet workload.Tablet) bool { return fleet.GetCrewHub(tablet.Crew) == 0 }
}

// startHubLag lets the second hub take the place of the first in the set-up.
func (r *run) startHubLag(ctx context.Context) error {
	if r.hubOutage != laggingHub {
		return nil
	}
	reduced := *r.deployment
	reduced.Hubs = slices.Concat([]*harness.Node{reduced.Hubs[1]}, reduced.Hubs[1:])
	r.wholeDeployment, r.deployment = r.deployment, &reduced
	return r.system.(*coppiceSystem).hubs[0].Stop(ctx)
}

// endHubOutage returns when the first hub has caught up with the second.
func (r *run) endHubOutage(ctx context.Context) error {
	if r.hubOutage == 0 {
		return nil
	}
	hub := r.system.(*coppiceSystem).hubs[0]
	if r.hubOutage == laggingHub {
		r.deployment = r.wholeDeployment
	} else if err := hub.Stop(ctx); err != nil {
		return err
	} else if err := os.RemoveAll(hub.Config.Data); err != nil {
		return err
	}
	if err := hub.Start(ctx); err != nil {
		return err
	}
	r.deployment.Hubs[0].ProcessID = hub.PID()
	return r.waitUntilConverged(ctx)
}
