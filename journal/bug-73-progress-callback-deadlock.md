# Bug 73: a call from the progress callback deadlocked

**Found by** the tester model of the app's API. `SetLink`, `Enroll`, `RemoveLink` or `Close` in the callback of `Sync` never returned, nor did `Sync`.

**Cause.** The callback ran on a goroutine of the session, and those methods wait for the session. The fix of bug 74 would have added `SetOnline` to them.

**Fix.** `DB.Sync` runs the session on another goroutine, and calls the callback on the caller's with the latest progress. No session waits for user code.
The iterators and the mobile listeners already ran without a lock.

**Tests.** `TestProgressCallbackMayCallAnyMethod`; `TestSyncReportsItsFinalProgress` keeps the last report from being skipped.

**Cost.** One goroutine for each `Sync`. A slow callback skips intermediate values instead of slowing the sync. No attempt failed.
