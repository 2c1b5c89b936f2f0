# Bug 125: a successful sync shows a leaf that the hub has just discarded (open)

**Found by** the tester of the fixes of sync, as the rest of bug 26. A manual tablet and the hub made the identical edit, and the hub pruned it and deleted the order.
After a successful sync the tablet shows the order as live, until its next sync.

**Cause.** Only the hub has the fingerprint. It discards the leaf when it merges the push, after the pull has ended.

**Test.** `TestSyncEndsWithTheLeafThatTheHubDiscardedByFingerprint`, expected to fail.

**Not yet tried.** An acknowledgement could say that a pushed leaf was discarded, and the client would then pull again. A second pull after every conflict needs no
new message, but would double the duration of nearly every catch-up.
