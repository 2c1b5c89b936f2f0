package harness

import (
	"context"
	"fmt"
	"sync"

	"github.com/portmere/coppice/test/workload"
)

// Verification selects the replicas that Verify reads and what they must hold.
type Verification struct {
	// HasReturned selects the tablets that have caught up. The servers must hold their edits.
	HasReturned func(tabletIndex int) bool
	// IsChecked selects the tablets to read. Each must hold the server's edits and its own.
	IsChecked func(tabletIndex int) bool
	// IsLocal reads bodies only from this machine's nodes. Remote servers must list the same leaves.
	IsLocal bool
	// SkipsRemoteServers, with IsLocal, does not contact them, for example while one is down.
	SkipsRemoteServers bool
	// IsConverged requires every replica to hold the same revisions as the servers.
	IsConverged bool
	// PartitionEdits says whether WritePartitionEdits has run on every hub.
	PartitionEdits workload.Presence
}

// Verify checks every leaf and body of the selected replicas against the edit graph.
func (d *Deployment) Verify(ctx context.Context, verification Verification) (workload.Findings, error) {
	var total workload.Findings
	var mutex sync.Mutex
	err := d.visitCrews(ctx, func(ctx context.Context, crew *workload.Crew) error {
		findings, err := d.verifyCrew(ctx, crew, verification)
		mutex.Lock()
		defer mutex.Unlock()
		total.Add(findings)
		return err
	})
	return total, err
}

func (d *Deployment) verifyCrew(ctx context.Context, crew *workload.Crew, verification Verification) (findings workload.Findings, err error) {
	const server = -1
	var reference workload.Replica
	compare := func(name string, replica workload.Replica) {
		if reference == nil {
			reference = replica
		} else if id := findDifference(reference, replica); id != "" {
			findings.Record(workload.Diverged, fmt.Sprintf("%s holds %v of %s, expected %v", name, replica[id], id, reference[id]))
		}
	}
	check := func(name string, tabletIndex int, read func(context.Context, int) (workload.Replica, error)) error {
		replica, err := read(ctx, crew.Index)
		if err != nil {
			return err
		}
		isComplete := tabletIndex == server || verification.IsConverged
		findings.Add(crew.Check(name, replica, func(author workload.Author) workload.Presence {
			switch {
			case author.Kind == workload.AuthorServer:
				return workload.Required
			case author.Kind == workload.AuthorTablet && !verification.HasReturned(author.Index):
				return workload.Absent
			case author.Kind == workload.AuthorTablet && (isComplete || author.Index == tabletIndex):
				return workload.Required
			case author.Kind == workload.AuthorPartition && (isComplete || verification.PartitionEdits == workload.Absent):
				return verification.PartitionEdits
			}
			return workload.Optional
		}))
		if isComplete {
			compare(name, replica)
		}
		return nil
	}
	for _, node := range d.ListReplicas(crew.Index) {
		if !verification.IsLocal || node.ProcessID != 0 {
			if err := check(node.Name, server, node.ReadReplica); err != nil {
				return findings, err
			}
		} else if !verification.SkipsRemoteServers {
			replica, err := node.ListRevisions(ctx, crew.Index)
			if err != nil {
				return findings, err
			}
			compare(node.Name, replica)
		}
	}
	for _, tablet := range d.ListTablets(crew.Index) {
		if verification.IsChecked(tablet.Index) {
			if err := check(FormatTabletName(tablet.Index), tablet.Index, d.Tablets[tablet.Index].ReadReplica); err != nil {
				return findings, err
			}
		}
	}
	return findings, nil
}
