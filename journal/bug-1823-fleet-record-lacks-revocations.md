# Bug 1823: the only hub on an empty disk accepted revoked tokens

**Found** by a tester model on separate processes, while it tested the fix of [bug 1350](bug-1350-only-hub-on-an-empty-disk.md), which caused it. It was never released.

**How it showed.** The only hub and its depot both start on empty disks, or the depot is gone and the operator overrides the wait. Every token that the fleet had ever revoked then read orders again, on the hub and on the depot.
Before that fix, the hub rejected all earlier tokens.

**Cause.** The fleet record had the signing keys, which make every token valid, but only the revocations of servers.

**Fix.** It has every revocation, and the withdrawals of release 0.4.0.

**Cost.** The file grows by one signed statement for each name that was ever revoked or replaced.

**Left.** Users still return only from a backup. Groups were [bug 1920](bug-1920-fleet-record-lacks-memberships.md).

**Test.** `TestOnlyHubOnAnEmptyDiskKeepsRevocationsThatNoDepotReturns`.

A tester model then tried a reissued name, an older backup, 8,000 revocations, a directory that had become read-only, and kills during the write of the file. It found [bug 1923](bug-1923-interrupted-restore-of-the-fleet-record.md).
A kill during the write leaves the earlier file intact, and a temporary file beside it.
