package history

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
)

// replica is what the replies so far prove about one node's disk.
type replica struct {
	held frontier
	// extensions has the acknowledged write of each parent, and rejections each write that got 409
	// although its parent was held.
	extensions, rejections map[*revision]*Operation
}

func newReplica(held frontier) *replica {
	return &replica{held: held, extensions: map[*revision]*Operation{}, rejections: map[*revision]*Operation{}}
}

// checkOrder replays the starts and ends of operations in real-time order. A reply must reflect all
// that its node was known to hold when the request started.
func (d *documentChecker) checkOrder() {
	type event struct {
		time  Time
		apply func()
	}
	var events []event
	replicas := map[string]*replica{}
	for name := range d.nodes {
		replicas[name] = newReplica(nil)
	}
	// A node catches up from any one of its servers, so it is promised what all of them hold.
	intersectServers := func(name string) (common frontier) {
		for index, server := range d.nodes[name].Servers {
			if index == 0 {
				common = replicas[server].held
			}
			common = common.Intersect(replicas[server].held)
		}
		return common
	}
	for _, operation := range d.operations {
		if len(operation.ConfirmedHubs) > 0 {
			d.report.Counts[CountReplicatedWrites]++
		}
		for _, hub := range operation.ConfirmedHubs {
			if !d.overlapsDiskLoss(operation, hub) {
				events = append(events, event{operation.End, func() { replicas[hub].held = replicas[hub].held.Union(d.shown[operation]) }})
			}
		}
		if d.overlapsDiskLoss(operation, operation.Node) {
			continue
		}
		var required frontier
		events = append(events,
			event{operation.Start, func() { required = replicas[operation.Node].held }},
			event{operation.End, func() { d.applyReply(replicas[operation.Node], operation, required) }})
	}
	for _, operation := range d.syncs {
		var pulled frontier
		events = append(events,
			event{operation.Start, func() { pulled = intersectServers(operation.Node) }},
			event{operation.End, func() { replicas[operation.Node].held = replicas[operation.Node].held.Union(pulled) }})
	}
	for _, loss := range d.record.DiskLosses {
		var image frontier
		events = append(events,
			event{loss.ImageTime, func() { image = replicas[loss.Node].held }},
			event{loss.Start, func() {
				if loss.MustCatchUp {
					image = image.Union(intersectServers(loss.Node))
				}
				replicas[loss.Node] = newReplica(image)
			}})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	for _, e := range events {
		e.apply()
	}
}

func (d *documentChecker) applyReply(state *replica, operation *Operation, required frontier) {
	switch {
	case isObservation(operation):
		d.checkCoverage(state, operation, required)
		d.checkRejections(state, operation)
	case operation.Edits != nil && operation.IsSuccessful():
		d.checkParents(state, operation, required)
	case operation.Kind == KindWrite && operation.Status == http.StatusConflict && operation.Credential == "":
		if parent := d.graph.byID[operation.Edits[0].Parent]; parent != nil && slices.Contains(required, parent) {
			state.rejections[parent] = operation
		}
	}
	state.held = state.held.Union(d.shown[operation])
}

func (d *documentChecker) checkCoverage(state *replica, operation *Operation, required frontier) {
	missing := d.shown[operation].ListUncovered(required)
	channels := d.nodes[operation.Node].Channels
	if operation.Credential != "" && operation.Status == http.StatusNotFound {
		channels = d.credentials[operation.Credential].Read
	}
	for _, r := range missing {
		if !d.mayDrop(r, channels, operation.End) {
			d.reportViolation("lost edit", operation, "the node held %s, but shows %v", describeWrite(r), d.shown[operation])
			break
		}
	}
	if len(missing) > 0 && operation.Credential == "" {
		if operation.Status == http.StatusNotFound {
			d.report.Counts[CountDrops]++
		}
		state.held = slices.DeleteFunc(slices.Clone(state.held), func(r *revision) bool { return slices.Contains(missing, r) })
	}
}

// checkParents requires that each parent of an acknowledged write can have been a leaf.
func (d *documentChecker) checkParents(state *replica, operation *Operation, required frontier) {
	channels := d.nodes[operation.Node].Channels
	if operation.Edits[0].Parent == "" {
		// A creation needs a missing or deleted document, so each live revision needs a possible successor.
		for _, r := range required {
			isDeletion := func(s *revision) bool { return s.Deleted && s.attempts[0].Start < operation.End }
			if !slices.ContainsFunc(d.graph.preorder[r.index:r.subtreeEnd], isDeletion) && !d.mayDrop(r, channels, operation.End) {
				d.reportViolation("stale write accepted", operation, "created the document although the node held %s", describeWrite(r))
				return
			}
		}
		return
	}
	for _, edit := range operation.Edits {
		parent := d.graph.byID[edit.Parent]
		if parent == nil || len(parent.attempts) > 1 {
			continue
		}
		if successor := required.FindCovering(parent); successor != nil && successor != parent && !d.mayDrop(successor, channels, operation.End) {
			d.reportViolation("stale write accepted", operation, "parent %v was superseded by %s", parent, describeWrite(successor))
		} else if earlier := state.extensions[parent]; earlier != nil && !d.mayDrop(parent, channels, operation.End) {
			d.reportViolation("stale write accepted", operation, "parent %v was also extended by the write at %v", parent, earlier.Start)
		}
		state.extensions[parent] = operation
	}
}

// checkRejections finds a 409 for a parent that was a leaf both before and after the write.
func (d *documentChecker) checkRejections(state *replica, operation *Operation) {
	maps.DeleteFunc(state.rejections, func(parent *revision, write *Operation) bool {
		if write.End >= operation.Start {
			return false
		}
		if slices.Contains(d.shown[operation], parent) && len(parent.attempts) == 1 && !d.mayDrop(parent, d.nodes[operation.Node].Channels, write.End) {
			d.reportViolation("spurious conflict", write, "parent %v is still a leaf at %v", parent, operation.Start)
		}
		return true
	})
}
