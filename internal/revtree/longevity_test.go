package revtree

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// hotDocument simulates a document that a depot edits 300 times a day, and that each of ten tablets
// edits offline on one day in five. Every node restarts daily. The depot resolves a conflict the
// day after it arrives; by then the tablet may have extended its branch. See journal/storage-over-time.md.
type hotDocument struct {
	t         testing.TB
	random    *rand.Rand
	depot     State
	trunk     RevisionID
	conflicts []RevisionID
	// fingerprints supplies the depot's OnPrune and HasFingerprint.
	fingerprints Options

	// stockPeer merges paths only, and syncs once a day.
	stockPeer State
	// branchRevisions are the tablets' revisions that the stock peer has held as live leaves.
	branchRevisions []RevisionID
}

func (d *hotDocument) generateOptions() Options {
	return Options{Writer: WriterID(d.random.Uint64()), RevsLimit: 100, OnPrune: d.fingerprints.OnPrune, HasFingerprint: d.fingerprints.HasFingerprint}
}

// editOffline makes a geometric number of edits, 3 on average, as one new writer.
func (d *hotDocument) editOffline(tablet *State, parent RevisionID) RevisionID {
	options, label := d.generateOptions(), fmt.Sprint(d.random.Uint64())
	for ok := true; ok; ok = d.random.IntN(3) > 0 {
		parent = extendLeaf(d.t, tablet, parent, label, options)
	}
	return parent
}

func (d *hotDocument) simulateDay() {
	options := d.generateOptions()
	for _, conflict := range d.conflicts {
		if d.random.IntN(5) == 0 {
			conflict = d.editOffline(&d.depot, conflict)
		}
		tombstone := Leaf{ID: newTestID(conflict.generation+1, conflict.Hash()), Deleted: true, Body: []byte("{}")}
		if err := d.depot.Edit(conflict, tombstone, options); err != nil {
			d.t.Fatal(err)
		}
	}
	d.conflicts = nil
	for edit := range 300 {
		if edit%30 == 29 && d.random.IntN(5) == 0 {
			fork := d.depot.Path(d.trunk)
			d.trunk = extendLeaf(d.t, &d.depot, d.trunk, "trunk", options)
			first := newTestID(fork[0].generation+1, fmt.Sprint(d.random.Uint64()))
			tabletOptions := d.generateOptions()
			addTestPath(d.t, &d.depot, append([]RevisionID{first}, fork...), tabletOptions)
			for d.random.IntN(3) > 0 {
				first = extendLeaf(d.t, &d.depot, first, first.Hash(), tabletOptions)
			}
			d.conflicts = append(d.conflicts, first)
		} else {
			d.trunk = extendLeaf(d.t, &d.depot, d.trunk, "trunk", options)
		}
	}
	for _, leaf := range d.depot.Leaves() {
		if !d.stockPeer.Contains(leaf.ID) {
			if _, err := d.stockPeer.AddPath(*leaf, d.depot.Path(leaf.ID), Options{RevsLimit: 100}); err != nil {
				d.t.Fatal(err)
			}
		}
	}
	d.branchRevisions = append(d.branchRevisions, d.conflicts...)
}

func (d *hotDocument) measureMetadata() (byteCount int) {
	byteCount = len(AppendState(nil, &d.depot))
	for _, leaf := range d.depot.Leaves() {
		byteCount -= len(leaf.Body)
	}
	return byteCount
}

func TestYearOfHotDocument(t *testing.T) {
	t.Parallel()
	d := hotDocument{t: t, random: rand.New(rand.NewPCG(1, 1)), fingerprints: withFingerprints(Options{})}
	for day := 1; day <= 365; day++ {
		d.simulateDay()
		if day == 30 || day == 365 {
			t.Logf("day %d: generation %d, %d leaves, %d version vector entries in %d bytes, %d bytes of metadata", day, d.trunk.generation,
				d.depot.LeafCount(), len(d.depot.VersionVector()), len(AppendVersionVector(nil, d.depot.VersionVector())), d.measureMetadata())
		}
	}
	var unresolvedCount, staleTrunkCount int
	for _, id := range d.branchRevisions {
		if d.stockPeer.Leaf(id) != nil && d.depot.Leaf(id) == nil {
			unresolvedCount++
		}
	}
	for _, leaf := range d.stockPeer.Leaves() {
		if leaf.ID != d.trunk && leaf.ID == newTestID(leaf.ID.generation, "trunk") {
			staleTrunkCount++
		}
	}
	t.Logf("false leaves on the stock peer: %d of %d resolved branches, and %d on the trunk", unresolvedCount, len(d.branchRevisions), staleTrunkCount)
	if bound := 200 * d.depot.LeafCount(); d.measureMetadata() > bound {
		t.Errorf("metadata = %d bytes, expected at most %d", d.measureMetadata(), bound)
	}
	if unresolvedCount > 0 {
		t.Errorf("%d resolved branches stayed live on the stock peer, expected none", unresolvedCount)
	}
}
