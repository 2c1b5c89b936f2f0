package simulation

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
)

// expectedStatus is what the model derives for one node of a converged fleet.
type expectedStatus struct {
	link node.Link
	// refused lists the documents of which the node has a revision that the first hub lacks.
	refused      []string
	unsubscribed []string
	// mayHaveNewGrant tells that the node used its current subscription before, perhaps with fewer grants.
	mayHaveNewGrant bool
	// hasForbiddenPush tells that grants hold back a document somewhere in the fleet.
	hasForbiddenPush bool
}

// checkStatuses compares what each node of a converged fleet reports with the model, in both directions.
func (f *fleet) checkStatuses(state fleetState) error {
	for _, p := range f.listProcesses() {
		var expected expectedStatus
		f.withLock(func() { expected = p.deriveStatus(state) })
		if len(expected.link.Upstreams)+len(expected.link.Peers) == 0 {
			continue
		}
		status, err := p.node.SyncStatus(databaseName)
		if err == nil {
			err = checkReportedProblems(status, expected)
		}
		if err == nil && !expected.hasForbiddenPush {
			err = p.checkReportedCompletion(status, expected)
		}
		if err != nil {
			return fmt.Errorf("%s: wrong status: %w", p.name, err)
		}
	}
	return nil
}

func (p *process) deriveStatus(state fleetState) expectedStatus {
	f, expected := p.fleet, expectedStatus{link: p.link}
	for _, d := range f.documents {
		hub := state[f.replicas[0]][d.index]
		if p.role != node.RoleHub && len(hub.leaves.ListUncovered(state[p.replica][d.index].listStoredLeaves())) > 0 {
			expected.refused = append(expected.refused, d.ID)
			f.counters["status with a refusal"]++
		}
		for _, r := range f.replicas {
			expected.hasForbiddenPush = expected.hasForbiddenPush || r.isRefused(d, state) || r.role != node.RoleHub && len(state[r][d.index].listOpenRecords()) > 0
		}
	}
	if access := p.getAccess(); !access.ReadAll && p.link.Channels != nil {
		expected.unsubscribed = slices.DeleteFunc(slices.Sorted(slices.Values(access.Read)), func(channel string) bool { return slices.Contains(p.link.Channels, channel) })
		firstIndex := slices.IndexFunc(p.subscriptions, func(channels []string) bool { return slices.Equal(channels, p.link.Channels) })
		expected.mayHaveNewGrant = len(expected.unsubscribed) > 0 && firstIndex < len(p.subscriptions)-1
	}
	return expected
}

func checkReportedProblems(status node.SyncStatus, expected expectedStatus) error {
	for _, id := range expected.refused {
		isListed := slices.ContainsFunc(status.Refused, func(entry replicate.Deferral) bool { return entry.ID == id })
		if !isListed || status.CaughtUp || status.PendingEdits < len(expected.refused) {
			return fmt.Errorf("the hubs lack %v, but %d edits are pending and the refusals are %v", expected.refused, status.PendingEdits, status.Refused)
		}
	}
	if !slices.Equal(status.UnsubscribedChannels, expected.unsubscribed) {
		return fmt.Errorf("the unsubscribed channels are %v, expected %v", status.UnsubscribedChannels, expected.unsubscribed)
	}
	return nil
}

func (p *process) checkReportedCompletion(status node.SyncStatus, expected expectedStatus) error {
	if status.PendingEdits+status.RefusedCount+status.DeferredCount > 0 || status.LastComplete.IsZero() {
		return fmt.Errorf("%d pending, %d refused, %d deferred, last complete at %v", status.PendingEdits, status.RefusedCount, status.DeferredCount, status.LastComplete)
	}
	if expected.link.Manual {
		return nil
	}
	// An unsubscribed channel that was granted after the subscription was set clears CaughtUp.
	isCaughtUp := status.CaughtUp || expected.mayHaveNewGrant && status.Progress.CaughtUp
	if !isCaughtUp || !status.Connected || status.CaughtUp != (status.Percent == 100) || status.Lag != 0 || status.LastError != "" {
		return fmt.Errorf("not caught up: %d%%, lag %v, error %q", status.Percent, status.Lag, status.LastError)
	}
	for _, task := range p.node.Tasks() {
		if task.ChangesPending == nil || *task.ChangesPending+task.WriteFailures != 0 {
			return fmt.Errorf("the task of %s has pending changes or failures", task.Source)
		}
		if server := p.fleet.findReplica(task.Source).getProcess(); server != nil {
			if device := server.findDevice(p.name); !device.Connected || device.LagSeconds+int64(device.DeferredCount) != 0 {
				return fmt.Errorf("%s lists the device as %+v", server.name, device)
			}
		}
	}
	return nil
}
