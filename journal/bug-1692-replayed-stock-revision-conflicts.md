# Bug 1692: a forwarded stock revision returns as a conflict on an empty hub

**Found by** seed 930002846 of the simulation, at dc4ce88c. **Open.**

**How it shows.** A stock client pushes a revision to a depot that only forwards it. The only hub merges it, and the order is edited over `revs_limit` times. The hub then loses its disk before any backup.
The depot returns its record and a tablet the newest state, and the hub lists the stock revision as a conflict beside its descendant. Nothing is lost.

**Cause.** The record holds stock edits, which have no dots. Each merge of the record issues a new dot, which the tablet's version vector does not cover.
A fingerprint links such revisions, but only the lost disk had it: the tablet has pulled the order after that id was pruned.

**Options.** The first was not built.

| Option | What stands in the way |
|---|---|
| The depot issues the dot, and forwards a native state | The hub infers moves and deletions from a stock push and its own leaves, which the depot lacks |
| The hub derives the writer id from the record | Each forwarded push would add a writer id that is never trimmed. A record with several edits gets its counters from the state that it meets, so a second merge could issue one dot for another leaf |

**Attempt.** Commit 8cd2f310 derives a writer id from each forwarded revision, which issues only that leaf's dot. Both merges then give the same dot, and the test passes.
But 200 forwarded edits of one order left 200 entries in its version vector, where the present code leaves at most 2. They are never trimmed, and every tablet that holds the order gets them, also with two hubs.
That permanent cost on ordinary traffic outweighs a conflict after a disk loss without a backup, so it was not merged. A device could also predict such an id, and cover the edit before it arrives.

**Test.** `TestForwardedStockRevisionDoesNotReturnAsAConflictOnAnEmptyHub` is expected to fail. The checker is unchanged, so the seed is not in `failed_seeds`.

**Seed 960011141** is the same bug, at b0c84377. The depot forwarded the stock revision `7-faf236`, and its branch reached generation 14 with a `revs_limit` of 1. The only hub, which had no backup, lost its disk,
and the depot started from a volume snapshot that still held the record. A build that logged each merge showed that the hub merged the tablet's state and then replayed the record, which gave `7-faf236` a new dot.
This seed is not in `failed_seeds` either.
