# Bug 1923: a kill during the only hub's first start on an empty disk lost revocations

**Found** by a tester model on separate processes, while it tested the fix of [bug 1823](bug-1823-fleet-record-lacks-revocations.md). It was never released.

**How it showed.** The fleet record has 3,000 or 8,000 revocations, and no depot returns them. The hub is killed 0.1 to 0.2 s after it begins to store the record. After its next start, most revoked tokens worked.
That took 3 of 18 kills at different delays.

**Cause.** A write commits 256 documents at a time, in the order of the ids, so the keys preceded the revocations. The next start took any stored record for a complete restore.

**Fix.** The keys are written last, and a start repeats the restore while the credentials await recovery and have no key. It skips the statements that are stored.

**Cost.** One more fsync in that start.

**Test.** `TestOnlyHubRepeatsAnInterruptedRestoreOfItsFleetRecord`.
