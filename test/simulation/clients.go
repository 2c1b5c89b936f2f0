package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// pickDocument prefers the first documents, so that a few are hot.
func (f *fleet) pickDocument(random *rand.Rand) *document {
	return f.documents[random.IntN(1+random.IntN(len(f.documents)))]
}

// generateWritableChannels returns channels that the replica's credential may write.
func (p *process) generateWritableChannels(random *rand.Rand) []string {
	candidates := allChannels
	p.fleet.withLock(func() {
		if p.fleet.restrictsWrites && p.role == node.RoleHub {
			candidates = newCrewChannels
		} else if access := p.getAccess(); !access.WriteAll {
			candidates = access.Write
		} else if p.link.Channels != nil && generatePercent(random, 50) {
			candidates = p.link.Channels
		}
	})
	return generateChannels(random, candidates)
}

// generateExtension returns an edit of parent that keeps its channels, or a creation if parent is nil.
func (p *process) generateExtension(d *document, parent *model.Revision, random *rand.Rand) *write {
	if parent == nil || parent.Channels == nil {
		return &write{document: d, parent: parent, content: p.fleet.generateContent(random, p.generateWritableChannels(random), false)}
	}
	w := &write{document: d, parent: parent, content: p.fleet.generateContent(random, parent.Channels, false)}
	w.keepsAttachments = w.content.Attachments == nil && generatePercent(random, 70)
	if w.keepsAttachments {
		w.content.Attachments = parent.Attachments
	}
	return w
}

// prepareEdit reads d and returns an edit of its winner or of another live leaf. It returns nil without an answer.
func (p *process) prepareEdit(d *document, random *rand.Rand) *write {
	o := p.observeDocument(d)
	if o == nil {
		return nil
	}
	var parent *model.Revision
	if live := o.listLiveLeaves(); len(live) > 0 {
		parent = pickOne(random, live[0], live[0], pickOne(random, live...))
	}
	return p.generateExtension(d, parent, random)
}

// sendAndRead checks that the node reads its own write. Skipping the read leaves a crash as the first reader.
func (p *process) sendAndRead(w *write, random *rand.Rand) {
	if w != nil && p.sendWrites(w) && generatePercent(random, 50) {
		p.observeDocument(w.document)
	}
}

func (p *process) editDocument(random *rand.Rand) {
	if p.fleet.merges != nil {
		p.editOrder(random)
		return
	}
	w := p.prepareEdit(p.fleet.pickDocument(random), random)
	p.sendAndRead(w, random)
	if w != nil && p.fleet.configuration.Network.Seed%4 == 2 {
		p.checkReplicationWait(w.document)
	}
}

// editRepeatedly extends one branch past revs_limit.
func (p *process) editRepeatedly(random *rand.Rand) {
	p.extendRepeatedly(p.prepareEdit(p.fleet.pickDocument(random), random), random)
}

func (p *process) extendRepeatedly(w *write, random *rand.Rand) {
	for range 2 + random.IntN(10) {
		if w == nil || w.parent == nil || !p.sendWrites(w) {
			return
		}
		w = p.generateExtension(w.document, w.revision, random)
	}
}

// editConcurrently sends several edits of one leaf at once. At most one may succeed.
func (p *process) editConcurrently(random *rand.Rand) {
	if first := p.prepareEdit(p.fleet.pickDocument(random), random); first != nil {
		for range 3 {
			w := p.generateExtension(first.document, first.parent, random)
			p.startClient(func() { p.sendWrites(w) })
		}
	}
}

// editInBulk may name a document twice.
func (p *process) editInBulk(random *rand.Rand) {
	var writes []*write
	for range 2 + random.IntN(len(p.fleet.documents)) {
		if w := p.prepareEdit(pickOne(random, p.fleet.documents...), random); w != nil {
			writes = append(writes, w)
		}
	}
	p.sendWrites(writes...)
}

// pickShownRevision returns any revision of d that some node has shown, or nil.
func (f *fleet) pickShownRevision(d *document, random *rand.Rand) *model.Revision {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	shown := slices.DeleteFunc(slices.Clone(d.Revisions), func(r *model.Revision) bool { return !r.IsShown })
	if len(shown) == 0 {
		return nil
	}
	return pickOne(random, shown...)
}

// editStaleRevision names a parent without reading: it may be superseded, pruned or unknown to this node.
func (p *process) editStaleRevision(random *rand.Rand) {
	d := p.fleet.pickDocument(random)
	p.sendAndRead(p.generateExtension(d, p.fleet.pickShownRevision(d, random), random), random)
}

func (p *process) reassignDocument(random *rand.Rand) {
	if w := p.prepareEdit(p.fleet.pickDocument(random), random); w != nil {
		w.content, w.keepsAttachments = p.fleet.generateContent(random, p.generateWritableChannels(random), false), false
		p.sendAndRead(w, random)
	}
}

// plainTombstone is the same edit on every node, unlike any drawn content.
var plainTombstone = model.Content{Deleted: true, Body: "{}"}

func (p *process) deleteDocument(random *rand.Rand) {
	if w := p.prepareEdit(p.fleet.pickDocument(random), random); w != nil && w.parent != nil {
		w.keepsAttachments = false
		w.content = pickOne(random, plainTombstone, p.fleet.generateContent(random, nil, true), p.fleet.generateContent(random, w.parent.Channels, true))
		if p.sendWrites(w) && generatePercent(random, 50) {
			p.recordDeletion(w, p.observeDocument(w.document))
		}
	}
}

func (p *process) resolveConflict(random *rand.Rand) {
	p.resolveDocument(p.fleet.pickDocument(random), random)
}

// resolveDocument extends one live leaf and tombstones the others, atomically.
func (p *process) resolveDocument(d *document, random *rand.Rand) {
	o, handle := p.observeDocument(d), p.getReadyHandle()
	if o == nil || handle == nil || len(o.listLiveLeaves()) < 2 {
		return
	}
	var writes []*write
	var expectedLeaves []revtree.RevisionID
	for _, leaf := range shuffle(random, o.listLiveLeaves()) {
		expectedLeaves = append(expectedLeaves, parseRevisionID(leaf))
		writes = append(writes, &write{document: d, parent: leaf, content: plainTombstone})
	}
	writes[0] = p.generateExtension(d, writes[0].parent, random)
	if !p.isResolutionAllowed(writes[0]) {
		return
	}
	edit, release, err := p.buildEdit(handle, writes[0])
	defer release()
	if !p.checkError("store attachment", err) || isClosed(p.fleet.healed) || !p.withLiveLock(func() {
		for _, w := range writes {
			w.isResolution = true
			p.beginWrite(w)
		}
	}) {
		return
	}
	revisionID, err := handle.Resolve(d.ID, expectedLeaves, edit)
	if errors.Is(err, store.ErrConflict) || errors.Is(err, store.ErrNotFound) || p.isForwardingRefusal(err) {
		p.withLiveLock(func() {
			for _, w := range writes {
				p.recordRefusal(w)
			}
		})
	} else if p.finishWrite(writes[0], store.WriteResult{Revision: revisionID, Err: err}) {
		p.fleet.countEvent("resolved conflict")
		for _, w := range writes[1:] {
			p.finishWrite(w, store.WriteResult{Revision: parseRevisionID(w.revision)})
		}
	}
}
