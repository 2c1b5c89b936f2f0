package history

import (
	"fmt"
	"slices"
)

// HubState is a document as the first hub shows it.
type HubState struct {
	Leaves   []Leaf
	Channels []string // the current channels
}

// DescribeDivergence returns nil if a node that subscribes to channels has converged on hub. Where
// its servers may route the document differently, it may hold or lack it.
func (r *Record) DescribeDivergence(hub HubState, leaves []Leaf, channels []string) error {
	isHeld := len(channels) == 0 || intersects(hub.Channels, channels)
	var expected []Leaf
	if isHeld {
		expected = hub.Leaves
	}
	actualIDs, expectedIDs := listRevisions(leaves), listRevisions(expected)
	if slices.Equal(actualIDs, expectedIDs) {
		return nil
	}
	return fmt.Errorf("%d leaves, expected %d of the hub's %d; extra %.10s, missing %.10s",
		len(leaves), len(expected), len(hub.Leaves), subtract(actualIDs, expectedIDs), subtract(expectedIDs, actualIDs))
}

func subtract(first, second []string) []string {
	return slices.DeleteFunc(slices.Clone(first), func(element string) bool { return slices.Contains(second, element) })
}

func listRevisions(leaves []Leaf) (ids []string) {
	for _, leaf := range leaves {
		ids = append(ids, leaf.Revision)
	}
	slices.Sort(ids)
	return ids
}

// ListLeaves returns the leaves in operation's reply.
func (r *Record) ListLeaves(operation *Operation) (leaves []Leaf) {
	for _, index := range operation.Leaves {
		leaves = append(leaves, r.Leaves[index])
	}
	return leaves
}

// findLast returns the administrator's last operation of a kind on a node, or nil.
func (d *documentChecker) findLast(kind Kind, nodeName string) *Operation {
	for _, operation := range slices.Backward(d.operations) {
		if operation.Kind == kind && operation.Node == nodeName && operation.Credential == "" {
			return operation
		}
	}
	return nil
}

// checkFinalState compares every node with the first, which is a hub.
func (d *documentChecker) checkFinalState() {
	var hub HubState
	for index, node := range d.record.Nodes {
		read := d.findLast(KindRead, node.Name)
		if read == nil || read.Start < d.record.FinalReadsStart || !isObservation(read) {
			d.reportViolation("no convergence", &Operation{Kind: KindRead, Node: node.Name, Document: d.id}, "the node answered no final read")
			return
		}
		if index == 0 {
			hub = d.checkHubState(read)
		}
		leaves := d.record.ListLeaves(read)
		if err := d.record.DescribeDivergence(hub, leaves, node.Channels); err != nil {
			d.reportViolation("no convergence", read, "%v", err)
		}
		d.checkFinalListings(read, leaves)
	}
}

// checkHubState checks the final read of the first hub against the edit graph.
func (d *documentChecker) checkHubState(read *Operation) HubState {
	d.checkSurvival(read)
	hub := HubState{Leaves: d.record.ListLeaves(read)}
	if channelsRead := d.findLast(KindReadChannels, read.Node); channelsRead != nil && len(hub.Leaves) > 0 {
		hub.Channels = channelsRead.Channels
		d.checkCurrentChannels(channelsRead, d.shown[read])
	}
	return hub
}

func (d *documentChecker) hasHadChannel(leaves frontier, channels []string) bool {
	return slices.ContainsFunc(d.graph.preorder, func(r *revision) bool { return intersects(r.channels, channels) && leaves.Covers(r) })
}

// checkFinalListings requires that the conflict list and the last row of the feed agree with the final read.
func (d *documentChecker) checkFinalListings(read *Operation, leaves []Leaf) {
	if countLive(d.shown[read]) > 0 {
		winnerRead := d.findLast(KindReadWinner, read.Node)
		if winnerRead == nil || !slices.Equal(listRevisions(d.record.ListLeaves(winnerRead)), listRevisions(leaves)) {
			d.reportViolation("wrong conflict list", read, "the winner and its conflicts differ from the leaves %v", d.shown[read])
		}
	}
	var rowLeaves []Leaf
	row := d.findLast(KindFeedRow, read.Node)
	if row != nil {
		rowLeaves = d.record.ListLeaves(row)
	}
	// A disk that lost the document has nothing to report.
	isRowLost := len(leaves) == 0 && row != nil &&
		slices.ContainsFunc(d.record.DiskLosses, func(loss DiskLoss) bool { return loss.Node == read.Node && row.Start < loss.End })
	if !isRowLost && !slices.Equal(listRevisions(rowLeaves), listRevisions(leaves)) {
		d.reportViolation("feed missed a change", read, "the last row has %v, expected %v", d.shown[row], d.shown[read])
	}
}

// checkSurvival requires the final state to cover every revision that any node has ever shown, including
// those that it then dropped, unless the revision may have existed on a lost disk alone.
func (d *documentChecker) checkSurvival(hubRead *Operation) {
	isCounted := map[*revision]bool{}
	for _, operation := range d.operations {
		for _, r := range d.shown[hubRead].ListUncovered(d.shown[operation]) {
			if !d.mayHaveLostOnlyCopy(operation) {
				d.reportViolation("lost edit", operation, "showed %s, which the final state %v lacks", describeWrite(r), d.shown[hubRead])
				return
			}
			if !isCounted[r] {
				isCounted[r] = true
				d.report.Counts["edits lost with the only disk that showed them"]++
			}
		}
	}
}

// mayHaveLostOnlyCopy reports whether the node's disk was lost before a backup or a sync copied what operation showed.
// It relies on the fleet syncing between two disk losses.
func (d *documentChecker) mayHaveLostOnlyCopy(operation *Operation) bool {
	return len(operation.ConfirmedHubs) == 0 && slices.ContainsFunc(d.record.DiskLosses, func(loss DiskLoss) bool {
		return loss.Node == operation.Node && loss.ImageTime < operation.End && operation.Start < loss.End &&
			!slices.ContainsFunc(d.syncs, func(sync *Operation) bool {
				return sync.Node == loss.Node && operation.End < sync.Start && sync.End < loss.Start
			})
	})
}
