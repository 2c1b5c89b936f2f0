# Bug 1920: the only hub on an empty disk gave a token its dropped grants again

**Found** by a tester model, from the journal of [bug 1823](bug-1823-fleet-record-lacks-revocations.md), and confirmed on separate processes. It was never released.

**How it showed.** `group move --drop-grants` moves a tablet to another crew. The only hub and its depot then start on empty disks. The token read its former crew's orders on both, and not those of its new crew.
If the depot kept its disk, the move returned.

**Cause.** A membership record overrides the grants in a token. The fleet record had the keys that make the token valid, but not that record.

**Fix.** It has every membership and every group, so tokens resolve as they do after the restore of a backup.

**Cost.** With 40,000 moved credentials the file has 14 MB instead of 3 KB, and an update takes 1.5 s of one core instead of 0.08 s (one run on a busy machine). Updates run in the background, a second apart or more, and a revocation reaches the file that much later.

**Test.** `TestOnlyHubOnAnEmptyDiskKeepsMembershipsThatNoDepotReturns`.

A tester model then tried a stale record, a lagging depot, older and newer backups, rotated and revoked keys, two losses in a row, a second hub, and a full configuration directory.
A stale record undid no change that a server still held. It found [bug 1980](bug-1980-damaged-fleet-record.md) and [bug 2020](bug-2020-fleet-record-is-stale-after-a-peer.md). These leads are left:

- A restored backup ignores a later record, and then overwrites it. The revocations that only the record held are lost.
- The end of a recovery does not wake the updates, so the record can then lag by a minute.
