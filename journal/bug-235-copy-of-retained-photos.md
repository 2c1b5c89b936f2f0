# Bug 235: the copy of retained photos ended too early, or never

**Found by** the tester model of the photo fixes (the first row), and by reading the fix of [bug 10](bug-10-retained-photos-lost.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A manual hub's sync succeeded without the photos of a paused peer. Replacing that peer's disk next lost them | Every 503 counted as a peer that is recovering too | Only a 503 for the list does | `TestManualHubSyncFailsWithoutTheRetainedFilesOfAPausedPeer` |
| One retained file with a read error kept a replaced hub at 503 for good | The error looked like any transient one | The source marks its disk's errors with a header. After 30 s of them the recovery ends, and the copy is retried at least hourly | `TestUnreadableRetainedFileBlocksNoRecovery` |

**Cost.** None.
