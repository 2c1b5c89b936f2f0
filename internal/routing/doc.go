// Package routing decides who holds a document and who may change it. It performs no I/O, and reads no clock.
//
// Assignments flow down from the hubs, by Pull. Whatever flows up is a request, which Admit judges by its sender's
// grants. A server forwards what it cannot admit. The current channels and the conflict flags are functions of the
// merged State, and Join is commutative, associative and idempotent, so neither depends on the order of arrival.
//
// The package does not see revision trees: callers pass in the few facts that a rule needs. Every channel list is
// sorted and has no duplicates, except in an Access. No function modifies its arguments, and results may share their
// slices. See docs/dropping.md.
package routing
