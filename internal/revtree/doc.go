// Package revtree implements the replicated state of one document: its leaf
// revisions, their pruned paths, and the history version vector that decides whether a
// leaf was superseded after its id was pruned. It performs no I/O.
//
// The merge relies on one invariant: a state whose version vector covers a dot of a
// revision holds that revision as a leaf, or holds a descendant of it. Callers
// preserve the invariant by never reusing a writer id for a state that lost
// edits, and by storing a state whole or not at all. See docs/merge.md.
package revtree
