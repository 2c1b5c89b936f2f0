# Bug 61: overruled moves cancelled a later handover

**Found by** the tester models of access control and of client histories, and by simulation seed 91007837.

**How it showed.** After a hub had overruled a stale depot or tablet, the current crew's handover was ignored, or the stale depot took the order back.

**Cause.** One number served two purposes. A restatement must exceed the overruled number to win the merge, and then also outranked every concurrent move that was rightful.
`isSupersededBy` tried to recover the true order from entries in which overruled moves look like accepted ones.

**Fix.** An assignment now has a rank beside its number (`register.go`), stored as one more version vector entry where they differ. Ranks decide between concurrent
assignments (`concurrent.go`); the merge restates the result, so 0.3.0 reads the same channels. The old inference remains only for restatements without a rank. Also:

- A hub overrules a foreign depot after a tablet's handover too, unless the depot carries a later move of a hub. A hub's move records its number for that.
- A move that equals an overruled one holds if it is on another branch. The next tester model of client histories let the new crew delete that branch before the sync, so an unseen tombstone now stands for it while the overruled leaf is live.
- A tablet's correction compares writer entries only, so the hub's own marks do not block it.

**Tests.** The last twelve scenarios of `reassignments.txt`. The first two are the cases that two earlier patches broke, and passed before this change. The model's workload "a handover holds".

**Rejected.** An "overruled up to" entry per channel: it also voids a rightful assignment of a channel that the overruled move named, and 0.3.0 would route by the overruled move.

**Cost.** About 10 bytes for a document that a hub has reassigned, and for each restatement.

**Left.** Restatements that 0.3.0 writes have no rank, and keep the old behaviour until the next move on a server.
The scenario `restatement_without_rank` is expected to fail.
Applying the old inference across multiples of 256 passed it, but a tablet's stale handover then beat a hub that had moved the document away and back before such a restatement.
The hub's second move overwrites the entry of its first, so the entries do not tell the two apart.

**Still open, and listed with [bug 67](bug-67-old-server-moves.md).** `docs/limits.md` has the two histories, and `legacy_unrecorded_test.go` checks the results for nodes of 0.2.0.
