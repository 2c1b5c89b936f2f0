package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// mistypedChannel is in no grant and no subscription.
const mistypedChannel = "typo"

// mistypeChannel writes a revision that the tablet's grants do not allow, and usually supersedes it.
func (p *process) mistypeChannel(random *rand.Rand) {
	var access store.Access
	p.fleet.withLock(func() { access = p.getAccess() })
	w := p.prepareEdit(p.fleet.pickDocument(random), random)
	if w == nil || access.WriteAll || p.role != node.RoleTablet {
		return
	}
	intended := w.content.Channels
	w.content, w.keepsAttachments = p.fleet.generateContent(random, unionChannels(pickOne(random, intended, nil), []string{mistypedChannel}), false), false
	if !p.sendWrites(w) {
		return
	}
	p.fleet.countEvent("mistyped channel")
	if generatePercent(random, 30) {
		p.syncOnce(random)
		p.discardRefused(random)
	} else if next := p.prepareEdit(w.document, random); next != nil && next.parent != nil {
		next.content, next.keepsAttachments = pickOne(random, p.fleet.generateContent(random, intended, false), plainTombstone), false
		p.sendWrites(next)
	}
}

// copyingActions can bring a tablet's revision to a node that may write every channel.
var copyingActions = []string{"use cloned disk", "import old revision", "import new revision", "import many branches"}

// checkOmittedChannel requires that mistypedChannel enters no server's history, unless a node that may write every channel has set it.
func (p *process) checkOmittedChannel(d *document, o *observation) error {
	isGranted := func(revision *model.Revision) bool {
		return revision.SetsChannels() && slices.Contains(revision.Channels, mistypedChannel) &&
			slices.ContainsFunc(d.authors[revision], func(author *replica) bool { return author.role != node.RoleTablet || author.getAccess().WriteAll })
	}
	if p.role != node.RoleTablet && slices.Contains(o.history, mistypedChannel) && !d.IsReleased && !slices.ContainsFunc(d.Revisions, isGranted) && !slices.ContainsFunc(copyingActions, p.fleet.isActionEnabled) {
		return fmt.Errorf("leak: the channel history %v has a channel that no writer was granted", o.history)
	}
	return nil
}

// discardRefused exports and discards one refused document. The export excuses the loss of exactly its leaves.
func (p *process) discardRefused(random *rand.Rand) {
	status, err := p.node.SyncStatus(databaseName)
	if err != nil || len(status.Refused) == 0 || p.role != node.RoleTablet {
		return
	}
	id := pickOne(random, status.Refused...).ID
	index := slices.IndexFunc(p.fleet.documents, func(d *document) bool { return d.ID == id })
	var buffer bytes.Buffer
	digest, err := p.node.ExportRefused(databaseName, id, &buffer)
	if index < 0 || errors.Is(err, store.ErrNotFound) || !p.checkError("ExportRefused", err) {
		return
	}
	var export struct {
		Docs []struct {
			Revision string `json:"_rev"`
		} `json:"docs"`
	}
	if d := p.fleet.documents[index]; !p.checkError("decode the export", json.Unmarshal(buffer.Bytes(), &export)) || !p.withLiveLock(func() {
		for _, leaf := range export.Docs {
			d.discarded = d.discarded.Union(model.Frontier{d.identifyRevision(leaf.Revision)})
		}
		d.exporters = append(d.exporters, p.replica)
		p.logEvent("%s: discard; the exports cover %v", id, d.discarded)
	}) {
		return
	}
	if err := p.node.DiscardRefused(p.lifetime, databaseName, id, digest); err == nil {
		p.fleet.countEvent("discarded document")
	} else if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrConflict) && !errors.Is(err, node.ErrIncomplete) {
		p.checkError("DiscardRefused", err)
	}
}

// mayHaveDiscarded reports whether an export excuses the absence of revision. It holds for another
// tablet than the exporter only if disks are cloned.
func (r *replica) mayHaveDiscarded(d *document, revision *model.Revision) bool {
	return r.mayHaveExported(d) && d.discarded.Covers(revision)
}

func (r *replica) mayHaveExported(d *document) bool {
	return slices.Contains(d.exporters, r) || r.role == node.RoleTablet && len(d.exporters) > 0 && r.fleet.isActionEnabled("use cloned disk")
}

// listFormerAccess returns the grants that the replica has lost by a replacement of its credential.
func (r *replica) listFormerAccess() (former []store.Access) {
	for _, channels := range r.subscriptions {
		if r.isRestricted && r.losesGrants && r.hasFormerGrants && channels != nil && !slices.Equal(channels, r.link.Channels) {
			former = append(former, r.buildAccess(channels))
		}
	}
	return former
}
