package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// pendingAuthority stands in for a server's authenticator.
type pendingAuthority struct{ fleet *fleet }

// GetEnrollment implements store.PendingAuthority.
func (pendingAuthority) GetEnrollment(string) (int64, int64, error) { return 0, 0, nil }

// FindRights implements store.PendingAuthority.
func (a pendingAuthority) FindRights(_ *store.Database, sender store.PendingSender, _ time.Time) (rights store.SenderRights, _ error) {
	f := a.fleet
	index := slices.IndexFunc(f.replicas, func(r *replica) bool { return r.name == sender.Name })
	if index < 0 {
		return rights, fmt.Errorf("%w: unknown sender %q", store.ErrForbidden, sender.Name)
	}
	f.withLock(func() {
		rights.Access, rights.FormerAccess = f.replicas[index].getAccess(), f.replicas[index].listFormerAccess()
	})
	for _, depot := range f.listReplicas(node.RoleDepot) {
		if !f.configuration.HasUnlistedForwarders {
			rights.Forwarders = append(rights.Forwarders, depot.name)
		}
	}
	return rights, nil
}

// announceGrants tells every node that a credential has changed.
func (f *fleet) announceGrants() {
	for _, r := range f.replicas {
		runOnReplica(r, func(p *process) { p.node.Store().RequestPendingReview() })
	}
}

// pendingRecord is a record that a node stores, with the leaves of its push.
type pendingRecord struct {
	store.PendingRecord
	leaves model.Frontier
	// isOpen tells that the node lists the record: on a hub, it is in the quarantine.
	isOpen bool
}

func (r pendingRecord) String() string {
	return fmt.Sprintf("%v of %v, open %v: %s", r.leaves, r.Senders, r.isOpen, r.Reason)
}

// readPendingRecords returns the records of d. isRead is false if there is no answer.
func (p *process) readPendingRecords(d *document) (records []pendingRecord, isRead bool) {
	const maxAttemptCount = 100
	handle, err := p.getHandle()
	if !p.checkError("open database", err) {
		return nil, false
	}
	contents, err := handle.Database().ReadStoredPushes(d.ID)
	// The node may delete a record during the call.
	for attempt := 1; errors.Is(err, store.ErrNotFound) && attempt < maxAttemptCount && p.sleep(10*time.Millisecond); attempt++ {
		contents, err = handle.Database().ReadStoredPushes(d.ID)
	}
	if errors.Is(err, store.ErrNotFound) || !p.checkError("ReadStoredPushes", err) {
		return nil, false
	}
	for _, content := range contents {
		_, err := handle.Database().FindPendingRecord(content.ID)
		record := pendingRecord{PendingRecord: content.PendingRecord, isOpen: err == nil}
		if !p.withLiveLock(func() {
			for _, leaf := range content.Leaves {
				record.leaves = append(record.leaves, d.identifyRevision(leaf.ID.String()))
			}
			if !slices.Contains(record.leaves, nil) {
				p.everHeld[d.index] = p.everHeld[d.index].Union(record.leaves)
			}
		}) {
			return nil, false
		}
		if slices.Contains(record.leaves, nil) {
			p.reportFailure("%s: a pending record has a leaf that was never written: %v", d.ID, record)
			return nil, false
		}
		records = append(records, record)
	}
	return records, !p.isCrashed.Load()
}

// listOpenRecords returns the quarantine of a hub.
func (o *observation) listOpenRecords() []pendingRecord {
	return slices.DeleteFunc(slices.Clone(o.pendingRecords), func(record pendingRecord) bool { return !record.isOpen })
}

func listPendingLeaves(records []pendingRecord) (leaves model.Frontier) {
	for _, record := range records {
		leaves = leaves.Union(record.leaves)
	}
	return leaves
}

// checkPendingRevisions takes the revisions that the disk must hold and that its document lacks. Each must be in a pending
// record, be merged by now, or be safe to drop.
func (p *process) checkPendingRevisions(d *document, revisions model.Frontier) {
	records, isRead := p.readPendingRecords(d)
	handle, err := p.getHandle()
	if !isRead || err != nil {
		return
	}
	_, leaves, _, err := readStoredState(handle, d.ID)
	var dropped model.Frontier
	if p.checkError("read "+d.ID, err) && p.withLiveLock(func() {
		held := listPendingLeaves(records)
		for _, leaf := range leaves {
			if revision := d.identifyRevision(leaf.Path[0]); revision != nil {
				held = append(held, revision)
			}
		}
		dropped = held.ListUncovered(revisions)
		remaining := p.history.forwarded[d].Union(revisions)
		p.history.forwarded[d] = slices.DeleteFunc(slices.Clone(remaining), func(r *model.Revision) bool { return slices.Contains(dropped, r) })
	}) && len(dropped) > 0 {
		p.checkDrop(d, dropped)
	}
}

// mayHaveDistinctCreations reports whether two servers may have issued creations of d that must not merge, of which
// one then moves into a pending record.
func (f *fleet) mayHaveDistinctCreations(d *document) bool {
	candidates := slices.Clone(d.creations)
	for _, revision := range d.Revisions {
		// A server that lacks the document creates it from a stock revision, or from the first request that its sender may write.
		mayCreate := revision.Parent == nil || revision.IsImported || revision.SetsChannels() && d.hasUngrantedWrite()
		if revision.AttemptCount > 0 && mayCreate {
			for _, author := range d.authors[revision] {
				candidates = append(candidates, creation{revision.Content, author})
			}
		}
	}
	// Creations are the same if every author and forwarder has full access, or if they have one origin.
	isRestricted := func(r *replica) bool { return r.isRestricted }
	// A migrated creation has no known author.
	return (f.configuration.HasLegacyDocuments || slices.ContainsFunc(f.replicas, isRestricted)) && slices.ContainsFunc(candidates, func(c creation) bool {
		return c.author != candidates[0].author || f.isActionEnabled("use cloned disk") || !slices.Equal(c.content.Channels, candidates[0].content.Channels)
	})
}

// hasUngrantedWrite reports whether an author of d may lack the grant for a channel that it has set.
func (d *document) hasUngrantedWrite() bool {
	return slices.ContainsFunc(d.Revisions, func(revision *model.Revision) bool {
		return revision.SetsChannels() && slices.ContainsFunc(d.authors[revision], func(author *replica) bool { return author.mayLackGrant(revision.Channels) })
	})
}

// mayLackGrant reports whether one of the credentials of r does not write and read each of channels.
func (r *replica) mayLackGrant(channels []string) bool {
	return r.isRestricted && slices.ContainsFunc(r.subscriptions, func(granted []string) bool {
		return slices.ContainsFunc(channels, func(channel string) bool { return !slices.Contains(granted, channel) })
	})
}

// mayBeRefused reports whether the history of d has a cause for which a hub may refuse an upload: a server's lost disk,
// a second creation or a missing grant. Without one, every edit must reach the hubs.
func (f *fleet) mayBeRefused(d *document) bool {
	mayHaveForeignState := func(r *replica) bool {
		hasLostGrant := len(r.subscriptions) > 1 && (r.losesGrants || r.hasLostDisk)
		return r.isRestricted && len(r.everHeld[d.index]) > 0 && (hasLostGrant || f.configuration.HasUnlistedForwarders && r.role == node.RoleDepot || !d.IsNative())
	}
	return f.lostServerDiskCount > 0 || f.mayHaveDistinctCreations(d) || d.hasUngrantedWrite() || d.hasAmbiguousLegacyMove() ||
		slices.ContainsFunc(f.replicas, mayHaveForeignState)
}

// isUnauthorizedForward reports whether record has a move of d, whose author is a tablet that has since lost it with its disk,
// and whether a depot among its senders may not write the channels of that move. No remaining sender then has the grant for it.
func (f *fleet) isUnauthorizedForward(d *document, record pendingRecord) bool {
	return slices.ContainsFunc(d.Revisions, func(move *model.Revision) bool {
		hasLostMove := func(author *replica) bool {
			return author.role == node.RoleTablet && author.lostRevisions[d].Covers(move)
		}
		isUnauthorizedDepot := func(r *replica) bool {
			return r.role == node.RoleDepot && r.isWriteRestricted && r.mayLackGrant(move.Channels)
		}
		isUnauthorizedSender := func(sender store.PendingSender) bool { return isUnauthorizedDepot(f.findReplica(sender.Name)) }
		// A move that depots have only forwarded as a record has the grants of its author.
		isUnauthorizedHolder := func(r *replica) bool { return isUnauthorizedDepot(r) && r.everHeld[d.index].Covers(move) }
		return move.Parent != nil && move.SetsChannels() && record.leaves.Covers(move) && slices.ContainsFunc(d.authors[move], hasLostMove) &&
			slices.ContainsFunc(f.replicas, isUnauthorizedHolder) && slices.ContainsFunc(record.Senders, isUnauthorizedSender)
	})
}

// isRefused reports whether r keeps a state of d that the document on the first hub does not cover.
func (r *replica) isRefused(d *document, state fleetState) bool {
	client, hub := state[r][d.index], state[r.fleet.replicas[0]][d.index]
	if r.role == node.RoleHub || len(hub.listOpenRecords()) == 0 {
		return false
	}
	return len(hub.leaves.ListUncovered(client.listStoredLeaves())) > 0 || !hub.routing.Covers(client.routing) ||
		slices.ContainsFunc(hub.listOpenRecords(), func(record pendingRecord) bool { return record.GetLastSender() == r.name })
}

// checkQuarantine requires that no upload stalls: every revision on any node is in the document or the quarantine of
// each hub. The quarantine needs a cause.
func (f *fleet) checkQuarantine(d *document, state fleetState) error {
	for _, hub := range f.listReplicas(node.RoleHub) {
		o := state[hub][d.index]
		if len(o.listOpenRecords()) > 0 {
			lacksCause := func(record pendingRecord) bool { return !f.isUnauthorizedForward(d, record) }
			if f.counters["checked quarantine"]++; !f.mayBeRefused(d) && slices.ContainsFunc(o.listOpenRecords(), lacksCause) {
				return fmt.Errorf("%s: %s has quarantined %v without a cause", d.ID, hub.name, o.pendingRecords)
			}
		}
		for _, r := range f.replicas {
			if missing := o.listHeldLeaves().ListUncovered(state[r][d.index].listHeldLeaves()); len(missing) > 0 {
				return fmt.Errorf("%s: %s has not uploaded %v: %s has %v, and the quarantine %v", d.ID, r.name, missing, hub.name, o.leaves, o.pendingRecords)
			}
		}
	}
	return nil
}

// listQuarantine returns the open records of the first hub.
func (f *fleet) listQuarantine() (records []store.PendingRecord) {
	runOnReplica(f.replicas[0], func(hub *process) {
		if handle, err := hub.getHandle(); err == nil {
			records = handle.Database().ListPendingRecords()
		}
	})
	return records
}

func (f *fleet) isQuarantined(d *document) bool {
	return slices.ContainsFunc(f.listQuarantine(), func(record store.PendingRecord) bool { return record.DocumentID == d.ID })
}

// releaseQuarantine releases every record of a converged fleet, on random hubs and with or without its move, and requires
// that the fleet then converges with no refusal.
func (f *fleet) releaseQuarantine(random *rand.Rand) {
	const maxRoundCount = 5
	for round := 0; len(f.listQuarantine()) > 0 && !f.hasFailed(); round++ {
		if round == maxRoundCount {
			f.reportFailure("fleet", "the quarantine has %+v after %d rounds of releases", f.listQuarantine(), round)
		}
		quarantine := f.listQuarantine()
		// A release may make the hub accept the other records of its document, before their turn in this round.
		isUnlisted := func(other pendingRecord) bool {
			return !slices.ContainsFunc(quarantine, func(record store.PendingRecord) bool { return record.ID == other.ID })
		}
		for _, record := range quarantine {
			acceptsMove := generatePercent(random, 50)
			var d *document
			f.withLock(func() {
				d = f.documents[slices.IndexFunc(f.documents, func(d *document) bool { return d.ID == record.DocumentID })]
				d.IsReleased, f.restrictsWrites = true, false
			})
			runOnReplica(pickOne(random, f.listReplicas(node.RoleHub)...), func(hub *process) {
				records, _ := hub.readPendingRecords(d)
				f.withLock(func() {
					for _, listed := range slices.DeleteFunc(records, isUnlisted) {
						d.releasedLeaves = append(d.releasedLeaves, listed.leaves...)
					}
				})
				handle, err := hub.getHandle()
				if err == nil {
					err = handle.Database().ReleasePendingRecord(record.ID, acceptsMove)
				}
				hub.logEvent("%s: release record %s of %v, accept its move %v: %v", record.DocumentID, record.ID, record.Senders, acceptsMove, err)
				if !errors.Is(err, store.ErrNotFound) && hub.checkError("ReleasePendingRecord", err) {
					f.countEvent("released record")
				}
			})
		}
		f.waitUntilConverged()
	}
}
