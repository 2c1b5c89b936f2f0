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
	transfer := encodeDefectiveTransfer(d, leaf, generateWrongEntries(d, versionVector, random))
	results, err := device.Merge(store.MergeBatch{Documents: []store.Incoming{{ID: d.ID, Transfer: transfer}}})
	// A depot stores a pending record only of a transfer with fingerprints.
	if err == nil && p.role == node.RoleDepot && p.fleet.configuration.HasSubscriptions && errors.Is(results[0].Err, store.ErrWholeStateRequired) {
		return
	}
	if p.checkError("Merge", err) && p.checkError("merge into "+d.ID, results[0].Err) {
		p.logEvent("%s: merged the defective leaf %s", d.ID, leaf.ID)
		p.observeDocument(d)
	}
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
func generateWrongEntries(d *document, versionVector revtree.VersionVector, random *rand.Rand) (entries revtree.VersionVector) {
	for _, entry := range versionVector {
		withValidChecksum := revtree.ExpandCounter(d.ID, entry.Writer, 1<<30).Counter
		hasChecksum, successor := entry.Ordinal() != entry.Counter, entry.Counter+1
		entry.Counter = min(1<<62, pickOne(random, entry.Counter+1, entry.Counter+1<<26, 1<<62, withValidChecksum))
		// An entry without a checksum is part of the routing register of 0.4.0. Its successor is a move, not a wrong counter.
		if (hasChecksum || entry.Counter != successor) && generatePercent(random, 50) {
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

// checkMergeAlarm fails the run unless the defective device has written the document id, or the sender may lack the fingerprint that
// would show a tablet the descendant of its edit: a server that has lost it, or another tablet.
func (p *process) checkMergeAlarm(id, message string) {
	f, isExpected := p.fleet, false
	f.withLock(func() {
		for _, d := range f.documents {
			if d.ID == id && (d.HasDefectiveWriter || (f.lostServerDiskCount > 0 || p.hasAdHocTabletSender) && strings.Contains(message, "unacknowledged edit")) {
				isExpected, d.HasReissuedLeaf = true, d.HasReissuedLeaf || strings.HasSuffix(message, "the leaf was kept")
			}
		}
	})
	if isExpected {
		p.expectedAlarmCount.Add(1)
	} else {
		p.reportFailure("alarm: %s: %s", id, message)
	}
}
