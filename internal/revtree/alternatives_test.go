package revtree

import (
	"slices"
	"testing"
)

// The rules that the design rejects, run on the histories of the property tests.
// They show that those tests can fail, and produce the table in journal/pruned-merge.md.

func mergeStates(f *fleet, target, source *replica) {
	if _, err := target.state.Merge(source.state, target.options); err != nil {
		f.t.Fatalf("Merge: %v", err)
	}
}

// mergePathsOnly is CouchDB's rule: request each unknown leaf, and merge its path.
func mergePathsOnly(f *fleet, target, source *replica) {
	for _, leaf := range source.state.Leaves() {
		if !target.state.Contains(leaf.ID) {
			if _, err := target.state.AddPath(*leaf, source.state.Path(leaf.ID), target.options); err != nil {
				f.t.Fatalf("AddPath: %v", err)
			}
		}
	}
}

// mergeByGenerationGuess assumes that a leaf below another leaf's whole path is its ancestor.
func mergeByGenerationGuess(f *fleet, target, source *replica) {
	mergePathsOnly(f, target, source)
	var maxRootGeneration uint64
	for _, b := range target.state.branches {
		maxRootGeneration = max(maxRootGeneration, b.getPath().getRootGeneration())
	}
	for _, b := range slices.Clone(target.state.branches) {
		if b.ID.generation < maxRootGeneration {
			target.state.removeBranch(b)
		}
	}
}

// mergeWithLostLeaf omits one leaf of the sender in one merge of 20.
func mergeWithLostLeaf(f *fleet, target, source *replica) {
	partial := source.takeSnapshot()
	if count := partial.state.LeafCount(); count > 1 && f.random.IntN(20) == 0 {
		partial.state.removeBranch(partial.state.branches[f.random.IntN(count)])
	}
	mergeStates(f, target, partial)
}

// mergeWithCappedVersionVector keeps the entries that leaves refer to, and others up to four in all.
func mergeWithCappedVersionVector(f *fleet, target, source *replica) {
	mergeStates(f, target, source)
	s := target.state
	excess := len(s.versionVector) - 4
	s.versionVector = slices.DeleteFunc(s.versionVector, func(entry Dot) bool {
		isReferenced := entry.Writer == target.options.Writer || slices.ContainsFunc(s.branches, func(b *branch) bool {
			return VersionVector(b.Dots).Counter(entry.Writer) > 0
		})
		if isReferenced || excess <= 0 {
			return false
		}
		excess--
		return true
	})
	target.state = s.Clone()
}

func TestAlternativeRules(t *testing.T) {
	t.Parallel()
	for _, rule := range []struct {
		name                               string
		syncStates                         syncFunc
		keepsWriter, repeatsEdits          bool
		expectsLoss, expectsFalseConflicts bool
	}{
		{name: "paths only", syncStates: mergePathsOnly, expectsFalseConflicts: true},
		{name: "generation guess", syncStates: mergeByGenerationGuess, expectsLoss: true},
		{name: "stored writer id", syncStates: mergeStates, keepsWriter: true, expectsLoss: true},
		{name: "partial merge", syncStates: mergeWithLostLeaf, expectsLoss: true},
		{name: "capped summary", syncStates: mergeWithCappedVersionVector, expectsFalseConflicts: true},
		{name: "summary", syncStates: mergeStates},
		{name: "summary with identical edits", syncStates: mergeStates, repeatsEdits: true, expectsFalseConflicts: true},
	} {
		t.Run(rule.name, func(t *testing.T) {
			t.Parallel()
			var lossCount, falseConflictCount, divergenceCount int
			for seed := range uint64(*historyCount) {
				f := newFleet(t, seed, selectSmallRevsLimit)
				f.keepsWriterOnRestore, f.repeatsEdits = rule.keepsWriter, rule.repeatsEdits
				f.runHistory(80, rule.syncStates, func(*replica) {})
				if !f.syncAllPairs(rule.syncStates) {
					divergenceCount++
				}
				var anyLoss, anyFalseConflict bool
				for _, r := range f.replicas {
					lostEdit, falseConflict := f.compareWithGraph(r)
					anyLoss, anyFalseConflict = anyLoss || lostEdit, anyFalseConflict || falseConflict
				}
				if anyLoss {
					lossCount++
				}
				if anyFalseConflict {
					falseConflictCount++
				}
			}
			t.Logf("of %d histories: %d lost an edit, %d ended with a false conflict, %d diverged", *historyCount, lossCount, falseConflictCount, divergenceCount)
			if rule.expectsLoss != (lossCount > 0) || !rule.expectsLoss && rule.expectsFalseConflicts != (falseConflictCount > 0) {
				t.Errorf("expected losses: %t, expected false conflicts: %t", rule.expectsLoss, rule.expectsFalseConflicts)
			}
		})
	}
}
