# Bug 319: a leaf that a defective counter keeps stalls without its photo

**Found by** the simulation, seed 150000191 with `-small-disks` at b0630a3. It was not reproduced on real processes.

**Symptom.** A depot lost its log, and returned to generation 20 of an order that was at 25. It kept both as leaves, and deferred the order in both directions for good.

**Cause.** Nothing proved that the old leaf was superseded, so the depot kept it:

- A defective device had written a counter with a wrong checksum, which supersedes no leaf.
- The hubs' `revs_limit`, at most 4, had pruned the link.
- The seed keeps no fingerprints, as with `fingerprint_mib` 0. With the default budget, the test's order syncs after 30 later edits, and stalls after 17,000, which exceeds a document's 16,384 fingerprints (bug 26).

The old leaf's photo had been deleted on the depot and the hubs, so no hub could accept that leaf. While the depot has the photo, the leaf spreads as a false conflict, and nothing stalls.
The lost log only supplied an old leaf without its photo: a depot that is behind and loses the photo's file stalls too.
In the test every sync fails and the depot's later edit does not reach the hub, but the hub's later edit reaches the depot.

**Test.** `TestEditPassesAStaleLeafWithoutItsAttachment` in `internal/node` removes the photo's files on both nodes. Its case "invalid counters and no fingerprints" is an expected failure. The two cases with only one of those conditions pass.

**Open.** No fix was tried.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes what was left.
