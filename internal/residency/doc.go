// Package residency decides where a document lives: which channels route it after a write or a
// merge, whether a deletion conflicts with an edit, and what a subscriber does with a removal.
// It performs no I/O. See docs/dropping.md.
//
// Invariants:
//   - Only a write that changes channels, or that resolves a conflict, changes the current channel set.
//   - A credential that may not read a document cannot change its current channel set, unless it has seen and
//     superseded all of its content.
//   - Every decision only raises version vector entries, so states still merge as a join.
package residency
