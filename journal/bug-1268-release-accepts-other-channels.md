# Bug 1268: a release accepts other channels than the record claims

**Found by** seed 20586 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md).

**How it shows.** A pending record has a move of 0.4.0 that has lost. `release --accept-move` gives the order the channels of the hub's creation, which stand for its whole history, instead of the listed ones.

**Cause.** `ReconcilePush` had removed the move, and replaced the record's creation by the hub's.

**Fix.** Such a release takes the record's own assignments.

**Test.** `TestReleaseAcceptsTheClaimedChannelsOfAnOverruledMigratedMove`.
