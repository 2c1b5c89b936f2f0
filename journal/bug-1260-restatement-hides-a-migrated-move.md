# Bugs 1260, 736 and 1265: a restated register hides an unsent move of 0.4.0

**Found by** seeds 8615 and 10765 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md). It needs no lost disk.

**How it shows.** An upgraded tablet has an unsent move of 0.4.0. The hub merges a leaf of another channel, here a second creation, and restates the register so that old tablets still derive the current channels.
The tablet pulls before it pushes. The hub then ignores the move, and the former crew receives the bodies that follow it.

**Cause.** `ReconcilePush` took equal registers as proof that the server had judged the move. The pull had only copied the restatement, whose number is above the move's.
`ReconcilePull` used another test, so the tablet kept the move. Bug 736 was the same disagreement, after an inflated counter.

**Fix.** Both use one rule, `hasJudgedMove`: the server's tree has the entries of the move. A restatement of the current channels raises those entries too,
so a move to a part of them counts as judged only if the server has the client's whole tree.

**Cost.** None.

**Open, as bug 1265.** A tablet that still runs 0.4.0 or 0.5.0 has only the register, so that pull replaces its move. The hub could infer the move from an entry below the restatement that it lacks.
That was rejected on paper: a move that the other hub has overruled leaves the same entry, and a move to a part of the current channels leaves none.

**Attempt that failed** (3caba439, not merged). `ReconcilePush` took the highest even entries that the hub lacks, below a restatement that both sides have, as the move. That passed the test of bug 1265, and confirmed both objections.
A move to a part of the current channels stayed lost. A current holder that only carried the other hub's state revived a former crew's overruled move, which is worse than the bug:
`TestOldTabletDoesNotReviveAMoveThatAnotherHubHasOverruled`.

**Second attempt that failed** (7f0cb1cc, not merged). A server marked its restatement, and each move that it had overruled, in reserved entries, and inferred only an unmarked move below a marked restatement.
That passed both tests. But a carrier revived a move that a server of 0.5.0 had overruled under the same restatement number, which gives a former crew the order. A move to a part of the current channels still left no entry.
After the pull, the register alone cannot separate these histories. Not tried: a server could withhold a restated document until the tablet has pushed its offline edit. An edit that crosses the restatement in a continuous session would still lose.

**Tests.** `TestMigratedMoveHoldsAfterThePullOfARestatement` and `TestClientKeepsAMigratedMoveOnlyIfItsServerJudgesIt`. `TestMoveOfAnOldTabletHoldsAfterThePullOfARestatement` is expected to fail.
