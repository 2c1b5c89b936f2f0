# Bug 258: a stock device's deletion was overridden without a listed conflict

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** The tombstone was stored, and `_conflicts` stayed empty, if its parent was pruned, if there were two live leaves, or if the depot had hidden the order.

**Cause.** `DetectDeleteConflict` searched only the retained path of a sole live leaf, and did not run for a hidden document.

**Fix.** The parent must be an ancestor of every live leaf, by its path or by a fingerprint. A tombstone that its `_revs_diff` has offered alone needs no fingerprint.
At a hidden document the same rule applies, and a tombstone without a parent, which RxDB sends, is a deletion.

An app that sees a pruned revision as a conflict and deletes it sends the same tombstone. Its offer also has the newer leaf, and then nothing is listed.

**Tests.** `TestStockDeletionOfAPrunedRevisionIsListed`, `TestStockDeletionAgainstSeveralEditsIsListed`, `TestDeletionOfAHiddenDocumentIsListed`.

**Cost.** If the server restarts between such an app's offer and its tombstone, a delete conflict is listed.

**Left.** A device that deletes a pruned revision, and pulls the newer leaf before it pushes, sends the same requests as that app. No rule can be right for both.
`TestStockDeletionOfAPrunedRevisionIsListedAfterAPull` is expected to fail.
