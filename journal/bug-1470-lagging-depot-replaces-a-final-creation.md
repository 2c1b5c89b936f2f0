# Bug 1470: a lagging depot's copy replaces a final creation

**Found by** seed 813001680 of the simulation.

**How it shows.** Two depots that are each other's upstream keep a provisional creation that the hub has made final. Leaves and channels agree, and the digests never do.

**Cause.** `Pull` keeps a final assignment beside a lagging copy, unless that copy has a move above the client's current number. Here both states had the same dormant move, so the copy replaced the final creation, which no server sends again.

**Fix.** Only a move that the client lacks counts.

**Test.** `TestPullFromALaggingDepotKeepsTheFinalCreationBesideADormantMove`. Other changes had already altered the seed's interleaving. On the commit where it was found, it fails without this fix and passes with it.

A tester model ran two such depots with random moves and partitions. All 253 trees converged, but that check cannot see whether a creation is final.

**Second fix.** A dormant move that only the lagging copy had still replaced the final creation, as a case added to the test showed. The client now keeps its assignments, and adds the copy's later moves.
Only that test shows it, because no endpoint tells whether a creation is final.
