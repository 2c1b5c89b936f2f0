# Bug 632: an assignment redirected before the backfill

**Found by** a model's review of the gateway commands.

**How it showed.** After `coppice gateway assign` or `drain`, a device got no changes until a gateway of its new pair had downloaded its channels. If that pair was down, this lasted until it returned.

**Cause.** One change of groups gave the member new upstreams, added its channels to the new pair and removed them from the former one.

**Fix.** The move also adds the member to `PAIR.former-members`, a group with only the former pair's servers. That pair keeps the channels, and a device already falls back to the server that named its new upstreams.
The command ends that membership once a new gateway has acknowledged the whole feed of every shard. Each replica reports a digest of the read grants of such a session, and the hub compares it with the gateway's present grants,
so a replica that has yet to learn of the assignment cannot end the wait.

**Rejected.** Giving the new pair the channels first and moving afterwards: an interrupted command would then leave the member where it was, and a move away from a lost pair would have to wait.
Gateways' device reports cannot carry the state, because each hub's report of the same gateway replaces it.

**Cost.** The command runs for as long as the backfill, or 30 s if the pair is down. If it ends early, the former pair holds the channels until an assignment is repeated. A move takes two of a member's 8 remembered changes.

**Left.** A depot leaves a server that lacks its channels only after it has offered its own documents there. In one run with 40,000 documents its tablet got no change for 5.9 s, and for 5.4 s before the fix.
That pause now follows the size of the depot, and not the pair's backfill. With the new pair down for 30 s, the slowest of 451 changes took 0.4 s.

**Test.** `TestFormerPairServesATabletUntilItsNewPairHasBackfilled`.
