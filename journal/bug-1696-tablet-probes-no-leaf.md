# Bug 1696: a tablet without a have set asks about none of its leaves

**Found by** seed 943001696 of the simulation, at one interleaving. A model that was fixing bug 1472 took it for a missed acknowledgement.

**How it shows.** A document with over 70 leaves changes quickly, so three have sets of a tablet fail, and it requests the whole state. The server has pruned one of the tablet's leaves.
The tablet keeps that leaf beside its descendant. If it is the tablet's own edit, it also raises the alarm for a counter that covers an unacknowledged edit. No edit is lost.

**Cause.** `BuildFingerprintRequest` described no local state if the have set was empty. For a server that means "send all fingerprints". A tablet only sends its leaves as probes,
so it asked about nothing, and took the empty reply for proof that the server knows no descendant. Logging each merge with the size of its reply showed 0 matches for 73 leaves.

**Fix.** A tablet probes its leaves whether or not it sends a have set. The check that the peer may read the document is unchanged.
With that change alone, the same interleaving gets 73 matches and passes.

**Cost.** 8 bytes for each leaf in such a request, and up to as many in the reply.

**Tests.** `TestTabletProbesItsUnacknowledgedLeafWithoutAHaveSet` and `TestTabletProbesItsPulledLeafWithoutAHaveSet`.
