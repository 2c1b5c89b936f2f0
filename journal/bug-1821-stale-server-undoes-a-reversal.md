# Bug 1821: a cut-off server moved a device that had missed a change and its reversal

**Found** by a tester model on separate processes, from a [lead](leads-of-operations.md).

**How it showed.** While a tablet is offline, its group gets other upstreams, a depot learns that and is cut off, and the change is reversed. The tablet syncs with the hub, and later fails over to that depot.
It then took the reversed upstreams, although the manual says that a cut-off server cannot undo newer ones.

**Cause.** A link stored the version of an assignment only if the URLs differed.

**Fix.** It stores every later version. With equal URLs it keeps its connections, and causes no fsync, because a change of any group raises the version for every device.

**Cost.** While two hubs are separated, a device that has seen the later change of one ignores an earlier move by the other. It follows once they have synced.

**Test.** `TestCutOffDepotDoesNotMoveATabletThatMissedAReversedChange`.

A second tester model repeated the scenario on separate processes, and it passed.
