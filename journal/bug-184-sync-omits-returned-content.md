# Bug 184: a sync reports `caught_up` without content that has returned

**Found by** the tester of the fix of bug 146. After a missing photo returned to the depot, `_sync` on a continuous tablet succeeded without it, although it was pinned.

**Cause.** `downloadMissing` calls `RecoverMissingContent` only on manual links. Others wait for a backoff of up to 60 s.

**Open.** No fix was tried, and no test shows it yet.
