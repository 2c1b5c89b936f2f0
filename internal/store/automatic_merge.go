package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// MergeDelay is the age that a leaf from another server or a stock peer needs for a merge in the background. In that time
	// the merge or the tombstone of its sender arrives, so that servers do not keep merging each other's merges.
	MergeDelay = 5 * time.Second
	// maxImmediateLeafCount keeps the merge of a wide conflict out of a catch-up.
	maxImmediateLeafCount = 16
)

// A MergeAuthority returns the grants with which this node merges in database, or false while it must not merge.
type MergeAuthority func(database *Database) (Access, bool)

// SetMergeAuthority enables automatic merges under the policies with auto_merge.
func (s *Store) SetMergeAuthority(authority MergeAuthority) { s.mergeAuthority.Store(&authority) }

// MergeSignals returns a channel that receives when MergeDueConflicts may have new work.
func (s *Store) MergeSignals() <-chan struct{} { return s.mergeSignals }

// mergeSchedule lists the conflicts that await an attempt. One that fails is repeated only after a change of the
// document, its records or the policy.
type mergeSchedule struct {
	mutex   sync.Mutex
	entries map[string]*scheduledMerge
	// scannedPolicy is the policy under which every stored conflict has been scheduled.
	scannedPolicy *fieldmerge.Policy
}

type scheduledMerge struct {
	dueTime time.Time
	// readyTimes tells when each leaf that has recently arrived is MergeDelay old.
	readyTimes map[revtree.RevisionID]time.Time
}

func (d *Database) mergesAutomatically() bool { return d.Policy().AutoMerge && !d.isTablet() }

// scheduleMerge arranges an attempt within MergeDelay. The leaves arrived cannot take part before then.
func (d *Database) scheduleMerge(id string, arrived ...revtree.RevisionID) {
	if !d.mergesAutomatically() {
		return
	}
	s, readyTime := &d.mergeSchedule, time.Now().Add(MergeDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.entries) == 0 {
		s.entries = make(map[string]*scheduledMerge)
		notify.Send(d.engine.store.mergeSignals)
	}
	if s.entries[id] == nil {
		s.entries[id] = &scheduledMerge{readyTime, make(map[revtree.RevisionID]time.Time)}
	}
	for _, leaf := range arrived {
		s.entries[id].readyTimes[leaf] = readyTime
	}
}

// hasMergeCandidate reports whether revhistory.Graph.PlanMerge may find work in state.
func hasMergeCandidate(state *revtree.State) bool {
	return state.LiveLeafCount() > 1 || state.HasDeleteConflict()
}

// scheduleMergeOf follows the commit of c, which has history.
func (d *Database) scheduleMergeOf(c *change) {
	if !d.mergesAutomatically() || c.history.isAutomatic || !hasMergeCandidate(c.state) && !c.history.hasRejectionMarker {
		return
	}
	var arrived []revtree.RevisionID
	for index := 0; index < len(c.history.added) && !c.history.isNative; index++ {
		arrived = append(arrived, c.history.added[index].ID)
	}
	d.scheduleMerge(c.id, arrived...)
}

// takeRecentLeaves ends the wait of id, and returns its leaves below MergeDelay. Those get another attempt.
func (s *mergeSchedule) takeRecentLeaves(id string) map[revtree.RevisionID]time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, now := s.entries[id], time.Now()
	if entry == nil {
		return nil
	}
	maps.DeleteFunc(entry.readyTimes, func(_ revtree.RevisionID, readyTime time.Time) bool { return !readyTime.After(now) })
	if len(entry.readyTimes) == 0 {
		delete(s.entries, id)
		return nil
	}
	entry.dueTime = slices.MaxFunc(slices.Collect(maps.Values(entry.readyTimes)), time.Time.Compare)
	return maps.Clone(entry.readyTimes)
}

// listDue returns the sorted ids that are due, and the earliest due time of all, which is zero if nothing is scheduled.
func (s *mergeSchedule) listDue() (ids []string, dueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for id, entry := range s.entries {
		if !entry.dueTime.After(now) {
			ids = append(ids, id)
		}
		if dueTime.IsZero() || entry.dueTime.Before(dueTime) {
			dueTime = entry.dueTime
		}
	}
	slices.Sort(ids)
	return ids, dueTime
}

func (d *Database) findMergeAccess() (Access, bool) {
	authority := d.engine.store.mergeAuthority.Load()
	if authority == nil || !d.mergesAutomatically() || d.NeedsRecovery() {
		return Access{}, false
	}
	return (*authority)(d)
}

// MergeDueConflicts performs the scheduled merges, and returns when to call it again, or zero to wait for MergeSignals.
// Calls must not overlap.
func (d *Database) MergeDueConflicts(ctx context.Context) (nextTime time.Time, _ error) {
	s, policy, retryTime := &d.mergeSchedule, d.Policy(), time.Now().Add(MergeDelay)
	if !d.mergesAutomatically() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.entries, s.scannedPolicy = nil, nil
		return time.Time{}, nil
	}
	access, mayMerge := d.findMergeAccess()
	if !mayMerge {
		return retryTime, nil
	}
	if s.scannedPolicy != policy {
		conflicts, err := d.WithAccess(FullAccess).ListConflicts("", "", 0)
		if err == nil {
			err = d.scheduleMarkedRejections()
		}
		if err != nil {
			return retryTime, err
		}
		for _, entry := range conflicts {
			d.scheduleMerge(entry.ID)
		}
		s.scannedPolicy = policy
	}
	ids, _ := s.listDue()
	for _, id := range ids {
		if _, err := d.mergeConflict(id, access, false); err != nil || ctx.Err() != nil {
			d.scheduleMerge(id)
			return retryTime, errors.Join(err, ctx.Err())
		}
	}
	_, nextTime = s.listDue()
	return nextTime, d.WaitUntilDurable()
}

// MergeUploadedConflicts merges the conflicts of ids at once, for a client that is catching up. It returns the sequence
// of the last merge, or 0. That is applied but not yet durable. What fails here is left to MergeDueConflicts.
func (d *Database) MergeUploadedConflicts(ids []string) (lastSequence uint64) {
	access, mayMerge := d.findMergeAccess()
	for index := 0; mayMerge && index < len(ids); index++ {
		sequence, err := d.mergeConflict(ids[index], access, true)
		lastSequence, mayMerge = max(lastSequence, sequence), err == nil
	}
	return lastSequence
}

// AppliedSequence returns the sequence of the last commit, which may not be durable yet.
func (d *Database) AppliedSequence() uint64 { return d.feed.appliedSequence.Load() }

// mergeConflict commits the automatic merge of id and returns its sequence, or 0 if there is none. The routing stays as it is.
// In the background, the resolutions that rejections stand for precede it.
func (d *Database) mergeConflict(id string, access Access, isImmediate bool) (sequence uint64, _ error) {
	for {
		var merged *change
		var plan *revhistory.Merge
		err := d.update([]string{id}, new(durabilityPoint), func(t *transaction) (err error) {
			if plan, err = t.planMerge(t.byID[id], access, isImmediate); plan == nil {
				return err
			}
			merged = t.byID[id]
			return t.applyMergePlan(merged, plan)
		})
		if err != nil || merged == nil {
			return sequence, err
		}
		// Each resolution extends a rejection, so the loop ends.
		if sequence = merged.next.Sequence; revhistory.GetMergeKind(plan.Leaf.ID) != revhistory.ManualMerge {
			return sequence, nil
		}
	}
}

// planMerge returns the next step of mergeConflict, or nil.
func (t *transaction) planMerge(c *change, access Access, isImmediate bool) (plan *revhistory.Merge, err error) {
	d, isMarked := t.database, false
	var recentLeaves map[revtree.RevisionID]time.Time
	if !isImmediate {
		recentLeaves = d.mergeSchedule.takeRecentLeaves(c.id)
		if isMarked, err = t.reader.containsKey(d.buildRejectionMarkerKey(c.id)); err != nil {
			return nil, err
		}
	}
	isEligible := func(leaf *revtree.Leaf) bool { return recentLeaves[leaf.ID].IsZero() }
	// The rest of a client's resolution or deletion may follow its tombstone. A recent one gets another attempt.
	if isMarked && len(recentLeaves) > 0 {
		if err := t.load(c); err != nil {
			return nil, err
		}
		isMarked = !slices.ContainsFunc(c.state.Leaves(), func(leaf *revtree.Leaf) bool { return leaf.Deleted && !isEligible(leaf) })
	}
	history, isLoaded, err := t.loadMergeHistory(c, access, isMarked, isImmediate, isEligible)
	if isLoaded && isMarked {
		plan, err = t.planResolution(c, history)
	}
	if err != nil || plan != nil {
		return plan, err
	} else if isMarked {
		t.batch.Delete(d.buildRejectionMarkerKey(c.id))
	}
	if !isLoaded || !hasMergeCandidate(c.state) || !isEligible(c.state.Winner()) {
		return nil, nil
	}
	return history.PlanMerge(history.conditions, isEligible), nil
}

// loadMergeHistory loads nothing if c has no work that this node may do now. isMarked tells that its rejection marker is due.
func (t *transaction) loadMergeHistory(
	c *change, access Access, isMarked, isImmediate bool, isEligible func(*revtree.Leaf) bool,
) (history documentHistory, isLoaded bool, err error) {
	d := t.database
	if !c.previous.IsVisible() || c.previous.Flags&layout.FlagConflicted == 0 && !isMarked || document.IsDesignID(c.id) || d.refetches.contains(c.id) {
		return history, false, nil
	}
	if err := t.load(c); err != nil || c.history == nil || c.loadError != nil || isImmediate && c.state.LiveLeafCount() > maxImmediateLeafCount {
		return history, false, err
	}
	hasWork := isMarked || hasMergeCandidate(c.state) && isEligible(c.state.Winner())
	if !hasWork || !d.isServed(c.state.CurrentChannels()) || !access.buildRoutingAccess().MayEdit(c.state.Routing()) {
		return history, false, nil
	}
	if history, err = t.reader.loadHistory(c.id, c.state); errors.Is(err, ErrCorruption) {
		return history, false, nil // The repair of the body is a change.
	}
	return history, err == nil, err
}

func (t *transaction) applyMergePlan(c *change, plan *revhistory.Merge) error {
	err := plan.AddTo(c.state, t.buildOptions(c, nil))
	for index, loser := range plan.Losers {
		c.history.noteWrite("", plan.Tombstones[index].ID, loser)
	}
	t.noteOwnEdit(c, revtree.Result{Changed: true})
	c.history.noteWrite("", plan.Leaf.ID, plan.Winner)
	c.history.isAutomatic = true
	if err != nil {
		return fmt.Errorf("merge the conflict of document %q: %w", c.id, err)
	}
	return nil
}
