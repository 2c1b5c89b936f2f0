// Package readiness decides which requests a database may answer, given what its node has heard
// from its servers. It is a state machine without I/O, goroutines or a clock: the node passes each
// Event to Machine.Step, performs the returned actions in order, and then publishes Machine.Verdict.
//
// A database is in one of four phases.
//
//   - Checking: it has just started and asks its sources whether its disk is old or empty. The phase
//     ends by itself, because a node that reaches nobody must work offline.
//   - Recovering: it knows that it lacks data. That is stored, and ends only with a catch-up.
//   - Awaiting depots: the credentials of a hub have recovered, but no hub was complete, so a depot
//     may hold revocations that every hub has lost.
//   - Serving.
//
// In any phase, a hub that has had a peer or a depot also refuses documents from its start until a witness has delivered.
//
// In any phase, the credentials are also blocked from when a source can be reached but its
// revocations cannot be applied, until a source delivers them. If a source says that the node's own
// credential is revoked, no other source's delivery counts.
//
// docs/recovery.md gives the rules in prose, and testdata holds them as scenarios.
package readiness
