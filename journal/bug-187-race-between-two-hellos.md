# Bug 187: a data race between the Hellos of two sessions of one link

**Found by** `TestPromisesUnderFaults` under the race detector: once in CI, and in 1 of 15 repetitions.

**Cause.** `recordHello` stored the server's Hello before it took the link's mutex. Since the fix of bug 1, another session reads it under that mutex.

**Fix.** It is stored under the mutex.

**Test.** `TestPromisesUnderFaults` with `-race`. No deterministic test exists.

**Cost.** None. No attempt failed.
