# Bug 1162: edits that the only hub has lost return slowly through a depot

**Found by** a tester model with `retention_matrix.py`. The fix of [bug 1090](bug-1090-depot-confirms-a-lost-edit.md) is incomplete here, and no worse than its parent commit.

**How it shows.** On separate processes, with one hub:

1. Each tablet uploads 20 edits directly to the hub. The orders are reassigned, and the tablets retain them.
2. The tablets sync with the depot, whose eviction markers acknowledge the edits.
3. The hub is restored from a backup that precedes the orders, and is backed up again. The tablets return to the depot.

| Tablet | Edits on the hub after about a minute at the depot | After a sync with the hub |
|---|---|---|
| 0.6.0, continuous | 18 | 20 |
| 0.6.0, manual, two syncs | 1 | 20 |
| 0.4.0 and 0.5.0 | 0 | 20 |
| 0.6.0, continuous, before the fix of 1090 | 0 | 0 |

With the fix, no tablet dropped an edit, also after a second backup. Without step 2, all 300 edits of a tablet of each version returned through the depot.

**Cause,** from reading the code. The tablet's push checkpoint is past these edits, so it uploads one again only in `repeatUnverifiedUpload`, after a probe.
`probeRemovals` requests one retained document at a time, and `followRemovals` requests the others only after a drop. An edit that returns to the channel is no drop.
Tablets of 0.4.0 and 0.5.0 do not know the unverified flag.

**Fix.** An unverified answer that repeats an upload makes all other retained documents due, once for each probe. A depot omits the flag
for a document of which it has that sender's record, so a cut-off depot does not get the same uploads after each probe.

**Cost.** After any restart of the only hub, a tablet uploads all its retained edits in its next sync with the depot. It did so before only after the next backup.

**Open.** Tablets of 0.4.0 and 0.5.0 ignore the flag, and return these edits only in a sync with the hub. A depot could void their push checkpoints in each new epoch,
but every restart of the hub would then make all their documents pending.

**Tests.** `TestLostEditsReturnThroughADepotThatHasAcknowledgedThem` and `TestRetainedEditsAreRepeatedOnceAtACutOffDepot`. `TestLostEditsOfAnOldTabletReturnThroughADepot` is expected to fail.

A tester model restored the hub in four variants, on separate processes, and no edit was lost. A manual tablet returned none of 100 edits in its first sync with the depot, and all in its second.
