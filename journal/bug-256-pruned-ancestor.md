# Bug 256: a pruned ancestor proved no holder

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** After a migration and more than `revs_limit` edits, a former crew's offline edit was refused for good. An unedited device revived a deleted order on its depot, whose syncs then failed.
Since the fix of bug 14, a roaming device's deletion of a pruned revision failed its depot's syncs too.

**Cause.** The adoption of channels and the check for another creation searched only the retained paths.

**Fix.** Both also consult the fingerprints (`transaction.findSharedGeneration`). So does the search for the latest fork, or bug 169 would return.
A depot that has received a pruned path has no fingerprints, and asks its upstream about a pending revision below that path.

The forwarding depot may have pruned the path itself, so a hub takes no deleted state for another creation that it must refuse.

**Tests.** `TestHubAcceptsADeletionWhosePathTheForwardingDepotHasPruned`, `TestPrunedRevisionProvesAHolderOfAMigratedDocument`, `TestLatestPrunedForkRoutesAMigratedTombstone`, `TestHubAcceptsAForwardedDeletionOfAPrunedRevision`, `TestDepotWithoutFingerprintsForwardsAFormerHoldersEdit`.

**Cost.** Up to one read for each id of a refused revision's path.

**Left.** An id that CouchDB had pruned before the copy has no fingerprint; see bug 15.
