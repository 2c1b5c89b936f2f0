# Bug 1980: the only hub restored a damaged fleet record

**Found** by a tester model on separate processes, while it tested the fix of [bug 1920](bug-1920-fleet-record-lacks-memberships.md). It was never released.

**How it showed.** A channel name in the fleet record is altered, the file is still valid JSON, and the hub starts on an empty disk. The group then had the altered grants on the hub,
and also on a depot that had held the correct ones. With an altered name in a revocation and an empty depot, the revoked token worked.

**Cause.** The file had no checksum, and a hub verifies no signature of the statements that it stores itself.

**Fix.** The file has a SHA-256 checksum. On an empty disk, a mismatch ends the start, as a truncated file does. A hub with data rewrites the file.
Verifying the signatures would not cover the witnesses.

**Cost.** One hash of the file for each update.

**Test.** `TestOnlyHubRejectsADamagedFleetRecord`. The test of bug 1923 now computes the checksum of its invalid record, so that the start still fails after its first writes.
