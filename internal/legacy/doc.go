// Package legacy translates between the routing of releases up to 0.5.0 and package routing. It performs no I/O.
// Release 0.5.0 has the routing, the records and the wire format of 0.4.0, so a comment that names 0.4.0 applies to both, in every package.
//
// Those releases derive a document's channels and its delete conflict from the leaves and from reserved entries of the version vector.
// DeriveRouting converts that, for a stored record of formats 1 to 5 and for a transfer from a node of 0.4.0 alike.
// Two nodes may have converted different states of one document, so ReconcilePush and ReconcilePull precede each merge.
//
// UpdateRegister translates back. It serves only nodes that still run 0.4.0, and can be deleted with them.
package legacy
