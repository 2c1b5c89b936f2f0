package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// checkOrders verifies every live leaf and every row of history that the node shows.
func (p *process) checkOrders(*rand.Rand) {
	handle := p.getReadyHandle()
	for index := 0; handle != nil && index < orderCount; index++ {
		id := formatOrderID(index)
		orders := p.readOrders(handle, id)
		if len(orders) == 0 {
			continue
		}
		rows, _, err := handle.ListHistory(id, revtree.RevisionID{}, 10_000)
		crewRows, _, crewError := handle.Database().WithAccess(store.Access{Read: []string{"b"}}).ListHistory(id, revtree.RevisionID{}, 10_000)
		if p.isRestricted && errors.Is(err, store.ErrNotFound) {
			continue
		} else if !p.checkError("ListHistory", err) || !errors.Is(crewError, store.ErrNotFound) && !p.checkError("ListHistory of a crew", crewError) {
			return
		}
		w := p.fleet.merges
		p.withLiveLock(func() {
			for _, leaf := range orders {
				if err = errors.Join(err, w.checkContent(leaf)); revhistory.GetMergeKind(leaf.revision) == revhistory.AutomaticMerge {
					p.fleet.counters["checked automatic merge"]++
				}
			}
			err = errors.Join(err, w.checkRows(rows, ""), w.checkRows(crewRows, "b"))
			p.fleet.counters["checked history row"] += len(rows)
			p.fleet.counters["checked history row of a crew"] += len(crewRows)
		})
		if err != nil {
			p.reportFailure("%s: %v", id, err)
		}
	}
}

// checkContent requires that leaf has whole causal histories, and in each register the value of its latest writes.
func (w *mergeWorkload) checkContent(leaf order) error {
	writers := map[string][]int{}
	for name := range leaf.registers {
		writers[name] = nil
	}
	for _, number := range leaf.edits {
		edit := w.edits[number]
		if index := slices.IndexFunc(edit.seen, func(seen int) bool { return !slices.Contains(leaf.edits, seen) }); index >= 0 {
			return fmt.Errorf("leaf %v has edit %d without its ancestor %d", leaf.revision, number, edit.seen[index])
		}
		for name := range edit.writes {
			writers[name] = append(slices.DeleteFunc(writers[name], func(earlier int) bool { return slices.Contains(edit.seen, earlier) }), number)
		}
	}
	for name, latest := range writers {
		var values []string
		for _, number := range latest {
			values = append(values, w.edits[number].writes[name])
		}
		actual, present := leaf.registers[name], slices.DeleteFunc(slices.Clone(values), func(value string) bool { return value == "" })
		// A removal, like a photo that was there before, may restore the base, and is then no change.
		switch {
		case !slices.Contains(values, actual):
			return fmt.Errorf("leaf %v has %s %q, expected that of one of the edits %v", leaf.revision, name, actual, latest)
		case name == maxRegister && actual != slices.Max(values):
			return fmt.Errorf("leaf %v has %s %q, expected the greatest of %q", leaf.revision, name, actual, values)
		case name == plainRegister && len(present) > 0 && (len(present) > 1 || actual == ""):
			return fmt.Errorf("leaf %v has merged the conflicting writes of %s by the edits %v", leaf.revision, name, latest)
		}
	}
	return nil
}

// checkRows requires the true author of each row that names one. The rows of a crew must be of its channel.
func (w *mergeWorkload) checkRows(rows []revhistory.Row, crewChannel string) error {
	for _, row := range rows {
		index := slices.IndexFunc(w.edits, func(edit *orderEdit) bool { return edit.revision == row.Revision })
		if index < 0 {
			continue
		}
		edit, marker := w.edits[index], fmt.Sprint("/e", index)
		switch {
		case row.Author != "" && row.Author != edit.author.name:
			return fmt.Errorf("the row of %v has the author %q, expected %q", row.Revision, row.Author, edit.author.name)
		case crewChannel != "" && edit.channel != crewChannel:
			return fmt.Errorf("a reader of %q sees the row of %v, which is in %q", crewChannel, row.Revision, edit.channel)
		case row.HasChanges && !slices.ContainsFunc(row.Changes, func(change fieldmerge.Change) bool { return string(change.Path) == marker && change.Base == nil }):
			return fmt.Errorf("the row of %v lacks the addition of %s", row.Revision, marker)
		}
	}
	return nil
}

// readFleetOrders returns the live leaves of every order. Each node must have the same, except a subscriber of an order that has left.
func (f *fleet) readFleetOrders() (orders [][]order, _ error) {
	hasLeft := make([]bool, orderCount)
	for _, r := range f.replicas {
		p := r.getProcess()
		if p == nil || p.clientCount.Load() > 0 {
			return nil, fmt.Errorf("%s is down or busy", r.name)
		}
		handle := p.getReadyHandle()
		if handle == nil {
			return nil, fmt.Errorf("%s is not ready", r.name)
		}
		for index := range orderCount {
			id := formatOrderID(index)
			leaves := p.readOrders(handle, id)
			if r == f.replicas[0] {
				orders = append(orders, leaves)
				hasLeft[index] = handle.Database().WithAccess(store.Access{Read: []string{"a"}}).View(id, func(*store.Document) error { return nil }) != nil
			}
			expected := orders[index]
			if r.isRestricted && hasLeft[index] {
				expected = nil
			}
			if !reflect.DeepEqual(leaves, expected) {
				return nil, fmt.Errorf("%s has %d live leaves of %s that differ from the %d expected", r.name, len(leaves), id, len(expected))
			}
		}
	}
	return orders, nil
}

// waitUntilMerged requires that revisions stop once the writes have. It returns the simulated time that this took.
func (f *fleet) waitUntilMerged() time.Duration {
	const stableRoundCount, interval = 8, store.MergeDelay
	startTime, previous, stableCount := time.Now(), "", 0
	for !f.hasFailed() {
		for _, p := range f.listProcesses() {
			p.disk.ClearFaults()
			p.startManualSync()
		}
		time.Sleep(interval)
		orders, err := f.readFleetOrders()
		current := fmt.Sprint(orders)
		if stableCount++; err != nil || current != previous {
			previous, stableCount = current, 0
		}
		if stableCount == stableRoundCount {
			f.checkFinalOrders(orders)
			return time.Since(startTime) - stableRoundCount*interval
		} else if time.Since(startTime) > convergenceTimeout {
			f.reportFailure("fleet", "revisions have not stopped after %v: %v", convergenceTimeout, err)
		}
	}
	return 0
}

// checkFinalOrders requires every acknowledged edit whose author has its disk. Disjoint edits must have merged,
// unless a lost or full disk has destroyed records, or a clock has expired them.
func (f *fleet) checkFinalOrders(orders [][]order) {
	for _, p := range f.listProcesses() {
		p.checkOrders(nil)
	}
	w := f.merges
	hasAllRecords := w.isDisjoint && !f.mayLoseDisks() && !slices.ContainsFunc([]string{"fill disk", "jump clock", "set wall clock"}, f.isActionEnabled)
	for index, leaves := range orders {
		id := formatOrderID(index)
		for number, edit := range w.edits {
			isHeld := slices.ContainsFunc(leaves, func(leaf order) bool { return slices.Contains(leaf.edits, number) })
			if edit.id == id && !edit.revision.IsZero() && !edit.author.hasLostDisk && !isHeld && !w.mayBeDeleted(number) {
				f.reportFailure("fleet", "%s: no live leaf has the acknowledged edit %d, %v", id, number, edit.revision)
			}
		}
		if hasAllRecords && len(leaves) > 0 {
			f.countEvent("checked disjoint order")
			f.checkMergedOrder(id, leaves)
		}
	}
}

func (f *fleet) checkMergedOrder(id string, leaves []order) {
	for _, hub := range f.listReplicas(node.RoleHub) {
		handle, err := hub.getProcess().getHandle()
		if !hub.getProcess().checkError("open database", err) {
			return
		}
		if diff, err := handle.GetDiff(id); err != nil || len(leaves) > 1 {
			rows, _, _ := handle.ListHistory(id, revtree.RevisionID{}, 10_000)
			for _, row := range rows {
				f.logEvent(hub.name, "history of %s: %v on %v by %+v, has changes: %v", id, row.Revision, row.Parent, row.Provenance, row.HasChanges)
			}
			f.reportFailure(hub.name, "%s: disjoint edits have left %d live leaves: %v, %v", id, len(leaves), diff, err)
		}
	}
}

func (f *fleet) mayLoseDisks() bool {
	return f.isActionEnabled("use old disk") || f.isActionEnabled("use empty disk")
}

// mayBeDeleted reports whether a stock client may have deleted a leaf with edit number, and written no leaf with it.
func (w *mergeWorkload) mayBeDeleted(number int) bool {
	return slices.ContainsFunc(w.edits, func(edit *orderEdit) bool {
		return edit.revision.IsZero() && slices.ContainsFunc(edit.deletedLosers, func(loser order) bool { return slices.Contains(loser.edits, number) })
	})
}
