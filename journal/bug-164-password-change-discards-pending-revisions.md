# Bug 164: a password change discarded a user's pending revisions

**Found by** the second tester model of clients and connectors.

**Symptom.** An edit that waited for its document was never applied, although the user's grants were unchanged.

**Cause.** `IsWithdrawnAfter` took every signed revocation of the user for a loss of access, and a new password writes one.

**Fix.** After such a revocation, the revision is discarded only if the user is inactive, was recreated, or lacks a grant that it had in that database.

**Tests.** `TestPendingRevisionOutlastsAPasswordButNotAGrant`.

**Cost.** Revisions that were sent with a stolen password also outlast its change. Removing the user discards them.
