# Bug 1265: an old tablet's unsent move loses to a restatement

**Open.** It is what the fix of [bug 1260](bug-1260-restatement-hides-a-migrated-move.md) has left on tablets that still run 0.4.0 or 0.5.0. That file has the cause and the attempt that failed.

**Test.** `TestMoveOfAnOldTabletHoldsAfterThePullOfARestatement`, an expected failure.
