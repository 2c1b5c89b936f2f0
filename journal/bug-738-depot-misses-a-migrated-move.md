# Bug 738: a cut-off depot misses a migrated move

**Found by** seed 744002951 at bc32f111, once in about 48,000 seeds. [fresh-seeds-after-routing.md](fresh-seeds-after-routing.md) describes the history.

**Likely cause,** from reading only. A depot's move and the move of a tablet of 0.4.0 have the same number. `ReconcilePush` omits a migrated move that is not above the receiver's own,
so the depot keeps its channels until it reaches a hub.

**Open.** It has no expected-failure test: the seed replays only on that commit, and the cause is not confirmed.
