# Bug 738: a cut-off depot misses a migrated move

**Found by** seed 744002951 at bc32f111, once in about 48,000 seeds. [fresh-seeds-after-routing.md](fresh-seeds-after-routing.md) describes the history.

**Cause.** A depot's move and the move of a tablet of 0.4.0 have the same number. `ReconcilePush` omitted a migrated move that is not above the receiver's own, even a final one.
The depot then merged the bodies of later moves under its own channels.

**Fix.** No server omits a final move. A depot issues it or forwards the push to the hubs, as it does for a move that is not migrated.

**Test.** `TestServerDoesNotOmitAFinalMigratedMove` rebuilds the described history. The seed replays only on its commit, and was not run again.
