package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	productdocument "github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/revtreetest"
	"github.com/portmere/coppice/test/simulation/model"
)

// This file sends what a defective device might: inflated counters, version vector entries of writers that never
// existed, a leaf that could descend from any other, and several bodies under one id and one dot.
// The document may then raise alarms and show false conflicts. Every other check still applies to it.

const defectiveGeneration = 5000

func (p *process) receiveDefectiveState(random *rand.Rand) {
	d, handle := p.fleet.pickDocument(random), p.getReadyHandle()
	if handle == nil {
		return
	}
	var versionVector revtree.VersionVector
	if err := handle.View(d.ID, func(stored *store.Document) error {
		versionVector = slices.Clone(stored.State.VersionVector())
		return nil
	}); !errors.Is(err, store.ErrNotFound) && !p.checkError("read "+d.ID, err) {
		return
	}
	leaf, isLive := p.addDefectiveLeaf(d, random)
	if !isLive {
		return
	}
	device := handle.Database().WithAccess(store.Access{Name: "defective", ReadAll: true, WriteAll: true, Tier: store.TierDevice})
	transfer := encodeDefectiveTransfer(d, leaf, generateWrongEntries(d, leaf, versionVector, random))
	couldForward := mayForwardDocument(handle, d.ID)
	results, err := device.Merge(store.MergeBatch{Documents: []store.Incoming{{ID: d.ID, Transfer: transfer}}})
	// Each defective leaf is another creation, which a node does not join with a document that it forwards.
	if err == nil && p.role != node.RoleHub && errors.Is(results[0].Err, store.ErrForbidden) && strings.Contains(results[0].Err.Error(), "holds another document") &&
		(couldForward || mayForwardDocument(handle, d.ID)) {
		return
	}
	if p.checkError("Merge", err) && p.checkError("merge into "+d.ID, results[0].Err) {
		p.logEvent("%s: merged the defective leaf %s", d.ID, leaf.ID)
		p.observeDocument(d)
	}
}

// mayForwardDocument is false if the node has no subscription, or shows a state of id that was once in it.
func mayForwardDocument(handle *store.Handle, id string) bool {
	subscription := handle.Database().Subscription()
	o, _, err := readState(handle, id)
	return subscription != nil && (err != nil || !model.Intersects(o.history, subscription))
}

// addDefectiveLeaf enters a new root into the edit graph, or another body of the previous one.
func (p *process) addDefectiveLeaf(d *document, random *rand.Rand) (leaf revtree.Leaf, isLive bool) {
	var revision *model.Revision
	if generatePercent(random, 60) {
		p.fleet.withLock(func() { revision = d.defectiveRoot })
	}
	channels, newID := p.generateWritableChannels(random), fmt.Sprintf("%d-%016x%016x", defectiveGeneration, random.Uint64(), random.Uint64())
	if revision != nil {
		channels = revision.Channels
	}
	content := p.fleet.generateContent(random, channels, false)
	content.Attachments = nil
	isLive = !isClosed(p.fleet.healed) && p.withLiveLock(func() {
		if revision == nil {
			revision = d.AddAttempt(newID, nil, content)
			revision.Generation, d.defectiveRoot, d.HasDefectiveWriter = defectiveGeneration, revision, true
		}
		revision.AlternativeBodies = append(revision.AlternativeBodies, content.Body)
		leaf = revtree.Leaf{ID: parseRevisionID(revision), Channels: channels, Body: []byte(content.Body)}
		child := d.AddAttempt(revtree.NewSplitChildID(leaf.ID, productdocument.ComputeContentHash(&leaf)).String(), revision, content)
		d.authors[revision], d.authors[child] = append(d.authors[revision], p.replica), p.fleet.replicas
	})
	return leaf, isLive
}

// generateWrongEntries returns inflated entries of versionVector, and entries of unknown writers.
func generateWrongEntries(d *document, leaf revtree.Leaf, versionVector revtree.VersionVector, random *rand.Rand) (entries revtree.VersionVector) {
	for _, entry := range versionVector {
		withValidChecksum := revtree.ExpandCounter(d.ID, entry.Writer, 1<<30).Counter
		entry.Counter = min(1<<62, pickOne(random, entry.Counter+1, entry.Counter+1<<26, 1<<62, withValidChecksum))
		// One small error in 32,768 has a valid checksum, and is outside the promise.
		transfer, err := revtree.DecodeTransfer(encodeDefectiveTransfer(d, leaf, revtree.VersionVector{entry}))
		if err != nil {
			panic(err)
		}
		if result, _ := new(revtree.State).MergeTransfer(transfer, revtree.Options{DocumentID: d.ID}); result.HasInvalidCounter && generatePercent(random, 50) {
			entries = append(entries, entry)
		}
	}
	for range pickOne(random, 0, 0, 0, 200) {
		entries = entries.Union(revtree.VersionVector{{Writer: revtree.WriterID(random.Uint64()), Counter: 1}})
	}
	return entries
}

// encodeDefectiveTransfer returns a state that holds only leaf, with a dot that depends on its id.
func encodeDefectiveTransfer(d *document, leaf revtree.Leaf, entries revtree.VersionVector) []byte {
	options := revtree.Options{DocumentID: d.ID, Writer: revtree.WriterID(leaf.ID.Fingerprint())}
	return revtreetest.EncodeTransfer(leaf, []revtree.RevisionID{leaf.ID}, options, entries)
}

// checkMergeAlarm fails the run unless the defective device has written the document id.
func (p *process) checkMergeAlarm(id, message string) {
	f, isExpected := p.fleet, false
	f.withLock(func() {
		for _, d := range f.documents {
			if d.ID == id && d.HasDefectiveWriter {
				isExpected, d.hasReissuedLeaf = true, d.hasReissuedLeaf || strings.HasSuffix(message, "the leaf was kept")
			}
		}
	})
	if isExpected {
		p.expectedAlarmCount.Add(1)
	} else {
		p.reportFailure("alarm: %s: %s", id, message)
	}
}

// canReturnAsLeaf reports whether revision may be a leaf again after a node has extended it: it has entered the
// fleet twice, the defective device or a split has written it, or a guard may have given it a new dot.
func (d *document) canReturnAsLeaf(revision *model.Revision) bool {
	isDefective := func(r *model.Revision) bool { return r != nil && len(r.AlternativeBodies) > 0 }
	return revision.AttemptCount > 1 || d.hasReissuedLeaf || isDefective(revision) ||
		isDefective(revision.Parent) && slices.Contains(revision.Parent.AlternativeBodies, revision.Body)
}
