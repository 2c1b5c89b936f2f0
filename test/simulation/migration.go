package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	productdocument "github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/legacy"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// This file starts a run with the documents of a fleet that has just been upgraded from 0.4.0. Each node converts another
// state of each document: a hub may lag, and any node may have unsent edits, moves and deletions.
// The simulation cannot run 0.4.0 itself; test/upgrade does.

// legacyServerStep divides the assignment number of each move on a server of 0.4.0. A tablet's move adds 1.
const legacyServerStep = 128

// A legacyState is a document with one leaf, as release 0.4.0 stores it.
type legacyState struct {
	tree     *revtree.State
	revision *model.Revision
	number   uint64
}

type legacyMove struct {
	revision *model.Revision
	number   uint64
	author   *replica
}

// hasAmbiguousLegacyMove reports whether a restricted node's move outranks a concurrent one into channels that it may lack.
// Release 0.4.0 recorded no source, so a hub cannot tell it from another hub's later move, which must arrive first.
func (d *document) hasAmbiguousLegacyMove() bool {
	return slices.ContainsFunc(d.legacyMoves, func(move legacyMove) bool {
		return slices.ContainsFunc(d.legacyMoves, func(other legacyMove) bool {
			return other.number < move.number && !move.revision.DescendsFrom(other.revision) && move.author.mayLackGrant(other.revision.Channels)
		})
	})
}

// loadLegacyDocuments runs while no node reaches another.
func (f *fleet) loadLegacyDocuments(random *rand.Rand) {
	f.waitUntilConverged()
	defer f.blockRoutes(f.replicas, f.replicas, false)()
	firstHub := f.replicas[0].getProcess()
	for _, d := range f.documents {
		if f.hasFailed() {
			return
		}
		synced := []legacyState{firstHub.extendLegacyState(d, legacyState{tree: new(revtree.State)}, random)}
		for range random.IntN(4) {
			synced = append(synced, firstHub.extendLegacyState(d, synced[len(synced)-1], random))
		}
		firstHub.storeLegacyState(d, synced[len(synced)-1], true)
		for _, p := range f.listProcesses() {
			state := pickOne(random, synced...)
			if p == firstHub || p.link.Channels != nil && !state.revision.IsInChannels(p.link.Channels) {
				continue
			}
			editCount := pickOne(random, 0, 0, 1, 3)
			for range editCount {
				state = p.extendLegacyState(d, state, random)
			}
			p.storeLegacyState(d, state, editCount == 0)
		}
	}
}

// extendLegacyState returns previous after an edit, a move or a deletion on p. It does not extend a tombstone.
func (p *process) extendLegacyState(d *document, previous legacyState, random *rand.Rand) legacyState {
	parent, channels := previous.revision, p.generateWritableChannels(random)
	if parent != nil && parent.Deleted {
		return previous
	} else if parent != nil && generatePercent(random, 50) {
		channels = parent.Channels
	}
	isMove := parent != nil && !slices.Equal(channels, parent.Channels)
	content := p.fleet.generateContent(random, channels, parent != nil && !isMove && generatePercent(random, 25))
	content.Attachments = nil
	leaf := revtree.Leaf{Deleted: content.Deleted, Body: []byte(content.Body), Channels: channels}
	leaf.ID = productdocument.ComputeRevisionID(parseRevisionID(parent), leaf.Deleted, leaf.Body, nil)
	next := legacyState{tree: previous.tree.Clone(), number: previous.number}
	p.fleet.withLock(func() {
		next.revision = d.AddAttempt(leaf.ID.String(), parent, content)
		next.revision.IsWrittenAlone, d.authors[next.revision] = true, []*replica{p.replica}
	})
	if err := next.tree.Edit(parseRevisionID(parent), leaf, revtree.Options{DocumentID: d.ID, Writer: revtree.WriterID(random.Uint64())}); err != nil {
		panic(err)
	}
	if isMove {
		if next.number++; p.role != node.RoleTablet {
			next.number = (previous.number/legacyServerStep + 1) * legacyServerStep
		}
		legacy.UpdateRegister(next.tree, routing.Assignment{Number: next.number, Channels: channels, IsMigrated: true}, false)
		p.fleet.withLock(func() { d.legacyMoves = append(d.legacyMoves, legacyMove{next.revision, next.number, p.replica}) })
	}
	p.logEvent("%s: 0.4.0 wrote %v on %v, channels %v, number %d", d.ID, next.revision, parent, channels, next.number)
	return next
}

// storeLegacyState merges state into the node's empty document, which converts it as the first read of an old record does.
func (p *process) storeLegacyState(d *document, state legacyState, isSynced bool) {
	transfer, encodeErr := revtree.AppendTransfer(nil, state.tree, nil, revtree.TransferOptions{})
	handle, err := p.getHandle()
	if err = errors.Join(err, encodeErr); err == nil {
		var results []store.MergeResult
		isHub := p.role == node.RoleHub
		// A depot that has never held the document has no removal of it, so its client must offer the state.
		isPulled := isSynced && !isHub && !slices.ContainsFunc(p.link.Upstreams, func(url string) bool { return !strings.Contains(url, "hub") })
		batch := store.MergeBatch{Documents: []store.Incoming{{ID: d.ID, Transfer: transfer}}, FromHub: isHub, FromUpstream: isPulled}
		if results, err = handle.Merge(batch); err == nil {
			err = errors.Join(results[0].Err, handle.Database().WaitUntilDurable())
		}
	}
	if p.checkError("store the state of 0.4.0 of "+d.ID, err) {
		p.fleet.countEvent("migrated document")
		p.observeDocument(d)
	}
}
