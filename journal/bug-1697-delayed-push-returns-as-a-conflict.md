# Bug 1697: a tablet's delayed push returns as a conflict

**Found by** seed 950011952 of the simulation, at dca7ef01. **Open.**

**How it shows.** A tablet's connection to a hub stalls for 15 s during a push. Meanwhile it edits the order over `revs_limit` times, and pushes that to another tablet, which uploads it.
When the stall ends, the hub keeps the delayed revision beside its descendant, and raises the alarm for a counter that covers an unacknowledged edit. Nothing is lost, and the conflict ends when the first tablet syncs.

**Cause.** The other tablet has no fingerprints of the pruned ids, so the delayed leaf lies in a gap. The push says that no server has acknowledged that leaf, and
[no counter discards such a leaf](ids-outrank-counters.md). The hub cannot tell that the push is older than the tablet's present state.

**Options.** Neither was built.

| Option | What stands in the way |
|---|---|
| Ignore the claim if a leaf has a later dot of the same writer | A defective device can send that dot, and would then erase the only copy of an edit |
| Request the document again if the hub's version vector did not cover the leaf when it sent the request | This looks exact, since the second reply follows the covering edit. But each request, staged transfer and unsolicited push would have to carry that version vector to its merge |

**Test.** `TestDelayedPushAddsNoConflictOnAHubThatLacksFingerprints` is expected to fail. The checker is unchanged, so the seed is not in `failed_seeds`.
