package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// This file writes as a stock CouchDB or PouchDB peer does: new_edits=false, with a pruned path and no dots.

// addForeignRevision adds a child of parent whose id another implementation chose.
func (p *process) addForeignRevision(d *document, parent *model.Revision, random *rand.Rand) (revision *model.Revision) {
	content := p.generateExtension(d, parent, random).content
	generation, hash := 1, fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	if parent != nil {
		generation = parent.Generation + 1
	}
	if generatePercent(random, 20) {
		hash = hash[:12] + "_opaque"
	}
	p.fleet.withLock(func() {
		revision = d.AddAttempt(fmt.Sprintf("%d-%s", generation, hash), parent, content)
		revision.AttemptCount = 0 // until importRevisions sends it
	})
	return revision
}

func (p *process) importNewRevision(random *rand.Rand) {
	d := p.fleet.pickDocument(random)
	revision := p.fleet.pickImportableRevision(d, random)
	for range 1 + random.IntN(3) {
		revision = p.addForeignRevision(d, revision, random)
	}
	p.importRevisions(d, random, revision)
}

// importOldRevision sends a revision that the fleet already has, and has probably superseded.
func (p *process) importOldRevision(random *rand.Rand) {
	d := p.fleet.pickDocument(random)
	if revision := p.fleet.pickImportableRevision(d, random); revision != nil {
		p.importRevisions(d, random, revision)
	}
}

// importManyBranches makes the first document wide, which changes how it is stored and transferred.
func (p *process) importManyBranches(random *rand.Rand) {
	const maximumRevisionCount = 200
	d := p.fleet.documents[0]
	isWideEnough := false
	p.fleet.withLock(func() { isWideEnough = len(d.Revisions) > maximumRevisionCount })
	if isWideEnough {
		return
	}
	var revisions []*model.Revision
	for range pickOne(random, 20, 40, 70) {
		revisions = append(revisions, p.addForeignRevision(d, p.fleet.pickImportableRevision(d, random), random))
	}
	p.importRevisions(d, random, revisions...)
	if generatePercent(random, 50) {
		p.editAgedDocument(d, random)
	}
}

func (p *process) importRevisions(d *document, random *rand.Rand, revisions ...*model.Revision) {
	handle := p.getReadyHandle()
	if handle == nil {
		return
	}
	var edits []store.Edit
	for _, revision := range revisions {
		edit, release, err := p.buildEdit(handle, &write{document: d, content: revision.Content})
		defer release()
		if !p.checkError("store attachment", err) {
			return
		}
		pathLength := pickOne(random, 1, 2, 4, 1000)
		for ancestor := revision; ancestor != nil && len(edit.Path) < pathLength; ancestor = ancestor.Parent {
			edit.Path = append(edit.Path, parseRevisionID(ancestor))
		}
		edits = append(edits, edit)
	}
	isCreation := p.role == node.RoleTablet && errors.Is(handle.WithHidden().View(d.ID, func(*store.Document) error { return nil }), store.ErrNotFound)
	if isClosed(p.fleet.healed) || !p.withLiveLock(func() {
		if isCreation {
			d.creatingImports = append(d.creatingImports, revisions...)
		}
		for _, revision := range revisions {
			revision.AttemptCount++
			revision.IsImported = true
			p.recordUnroutedImport(d, revision)
			d.authors[revision], p.history.hasLocalChild[revision.Parent] = append(d.authors[revision], p.replica), true
		}
	}) {
		return
	}
	p.fleet.withLock(func() {
		for index, revision := range revisions {
			if len(edits[index].Path) < revision.Generation {
				d.truncatedImports = append(d.truncatedImports, revision)
				d.pathRoots = append(d.pathRoots, d.GetRevision(edits[index].Path[len(edits[index].Path)-1].String()))
			}
		}
	})
	results, err := handle.Write(edits)
	if !p.checkError("Write", err) {
		return
	}
	for index, revision := range revisions {
		// A depot repeats the hubs' refusal of a push that it has already forwarded.
		isRefused := false
		if p.role == node.RoleDepot && errors.Is(results[index].Err, store.ErrForbidden) {
			p.fleet.withLock(func() { isRefused = p.fleet.mayBeRefused(d) })
		}
		if isRefused {
			p.logEvent("%s: import of %v: %v", d.ID, revision, results[index].Err)
		} else if p.checkError("import into "+d.ID, results[index].Err) {
			p.withLiveLock(func() {
				p.logEvent("%s: imported %v on %v, channels %v, path length %d", d.ID, revision, revision.Parent, revision.Channels, len(edits[index].Path))
				if p.role != node.RoleDepot {
					p.recordDurable(d, revision)
					return
				}
				revision.IsShown = true
				p.history.forwarded[d] = p.history.forwarded[d].Union(model.Frontier{revision})
			})
		}
	}
	p.observeDocument(d)
}
