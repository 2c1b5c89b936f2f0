# Bug 2000: the admission of a creation wrote to a shared handle

**Found by** `TestPromisesUnderFaults` with the race detector, which failed in 12 of 12 runs at e590d190. No release has it.

**Cause.** The fix of bug 1695 set `hasRequestedCreation` for every creation, also in the handle of a session, which concurrent merges share. Only a dry run reads that field, so no result was wrong.
That fix had run the fault test only without the race detector.

**Fix.** Only a dry run sets it, and that has its own handle. The other write in `admitPush`, of `refused`, already requires `forbidsMoves`.

**Test.** `TestPromisesUnderFaults` with `-race`.
