# Bug 319: a leaf that a defective counter keeps stalls without its photo

**Found by** the simulation, seed 150000191 with `-small-disks` at b0630a3. It was not reproduced on real processes.

**Symptom.** A depot lost its log, and returned to generation 20 of an order that was at 25. It kept both as leaves, and deferred the order in both directions for good.

**Cause,** from the trace. A defective device had written a counter with a wrong checksum, which supersedes no leaf, and `revs_limit` 3 had pruned the link.
The old leaf's photo had been deleted, so the hub could not accept that leaf.

**Open.** No fix was tried.
