# Bug 1880: a restored hub quarantines a copy of an old tablet's second move

**Found by** a tester model that read the fix of bug 1441. That fix caused it, and no release has it.

**How it shows.** A tablet of 0.5.0 moves an order twice, and the only hub is restored from before both moves. A current tablet that reads and writes `*` pushes its later edit, which goes to the quarantine.
It merges after one move, with a current tablet as the mover, before the fix of bug 1441, and from a depot, which then has the assign grant.

**Cause.** That fix also limited a *final* migrated move to its source, which is the target of the lost first move. `restoreLostMove` skips migrated moves, because they used to follow any assignment.

**Fix.** The source limits only a provisional move. A final one is judged by its sender's grants, as before. A device gains nothing by marking a move as final: a depot issues it again as provisional, with the channels that the device holds.
The 11 histories of bug 1441 still leak nothing on separate processes.

**Test.** `TestHubAcceptsALostMigratedMoveFromAHolder`.

A tester model moved the order to another crew at a restored hub, and at a partitioned one, on separate processes. An administrator's move on the hub always held.
After the restore, a tablet's move yields to a lost one with a higher number only if the sender of that holds the order, as before the fix of bug 1441.
