# Bug 125: a successful sync showed a leaf that the hub had just discarded

**Found by** the tester model of the fixes of sync, as the rest of bug 26. A manual tablet and the hub made the identical edit, and the hub pruned it and deleted the order.
After a successful sync the tablet showed the order as live, until its next sync.

**Cause.** Only the hub has the fingerprint. It discards the leaf when it merges the push, after the pull has ended.

**Fix.** An acknowledgement tells whether a merge of the session has discarded a received leaf by a path or a fingerprint. A one-shot sync then runs a second session.
Older nodes ignore the flag, so it needs no capability. A second pull after every conflict would need no flag, but would double the duration of nearly every catch-up.

The tester model of the fix found it again in 11 of 40 syncs beside a continuous session, which had pushed the leaf first. So the flag is also set
if the version vector covers one of several received leaves.

**Tests.** `TestSyncEndsWithTheLeafThatTheHubDiscardedByFingerprint`, `TestRepeatedMergeReportsTheLeafThatAFingerprintSuperseded`.

**Cost.** One more connection in such a sync. A server of 0.3.0 or earlier sends no flag, so the bug remains there.
`TestSyncWithAnEarlierReleaseEndsWithoutTheDiscardedLeaf` shows it with a hub whose flag is cleared, and is expected to fail.
