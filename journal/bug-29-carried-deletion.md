# Bug 29: a carried deletion lost its delete conflict

**Found by** the tester models of access control and of client histories.

**How it showed.** A cut-off depot deleted an order while the hub edited it. A tablet pulled from both, and uploaded the result. The order was live everywhere, and listed nowhere.
Also, a stale depot reopened a delete conflict that the hub had resolved.

**Cause.** Two exemptions. A node without an edit of its own skipped all rules, because it may have no write grant; a live leaf beside a tombstone then looks like a
resolved conflict. And the re-creation of a sole tombstone did not raise the counter. The model ran the rules on every node, unlike the store.

**Fix.** The rules skip only a state that is taken from an upstream as it is. A re-creation always raises the counter. A read-only carrier can now hold a reserved
entry that its upstream never gets, so the coverage of its uploads, and of any pulled-only state by a removal, ignores reserved entries.

**Tests.** The model's workload "a carried deletion conflicts", the last scenarios of `deletions.txt`, `TestCarriedDeletionConflictsWithAnEdit`,
`TestReadOnlyCarrierIsNotHeldByItsOwnDeleteConflict`, and `checkCarriedDeletion` in the simulation.

**Cost.** 9 bytes for a document that was deleted and created again.

**Rejected.** Marking each deletion in the state: a re-creation on 0.2.0 would become a false delete conflict.

**Left.** A carrier of 0.3.0 or earlier that has no edit of its own still joins the two without raising the counter; see [bug 144](bug-144-old-node-hides-deletion.md).
If an edit preceded the deletion, the result equals a conflict that the carrier has resolved. The scenario `old_carrier_joins_deletion` is expected to fail.

**Still open.** `docs/limits.md` has the two histories, and `legacy_unrecorded_test.go` checks the results for nodes of 0.2.0. `TestEditedAndDeletedDocumentThatAnOldNodeHasJoinedIsADeleteConflict` is expected to fail.
