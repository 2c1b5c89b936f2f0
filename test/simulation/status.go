package simulation

import (
	"fmt"
	"math/rand/v2"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// readSyncStatus checks the answer to "is my work uploaded?": with no pending edit, a server holds
// everything that this node had shown.
func (p *process) readSyncStatus(*rand.Rand) {
	shown := p.getShown()
	status, err := p.node.SyncStatus(databaseName)
	if err != nil || status.PendingEdits > 0 || p.isCrashed.Load() {
		return
	}
	for _, d := range p.fleet.documents {
		// One call per revision, because different servers may hold different branches.
		for _, revision := range shown[d.index][:min(3, len(shown[d.index]))] {
			if len(p.listHolders(d, model.Frontier{revision})) == 0 {
				p.fleet.reportFailure(p.name, "%s: wrong status: no edit is pending, but no server holds %v", d.ID, revision)
			}
		}
	}
}

// checkCaughtUp requires that a node of a converged fleet says so, unless grants may hold a document back.
func (p *process) checkCaughtUp() error {
	var link node.Link
	p.fleet.withLock(func() { link = p.link })
	if len(link.Upstreams)+len(link.Peers) == 0 || link.Manual || p.fleet.configuration.HasRestrictedAccess {
		return nil
	}
	status, err := p.node.SyncStatus(databaseName)
	if err == nil && !status.CaughtUp {
		return fmt.Errorf("status is not caught up, with %d pending edits", status.PendingEdits)
	}
	return err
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
