# Bug 1540: a stale upstream returns a dropped order

Fixed by a revert, and never released. A tester model found it on separate processes, while testing the fix of [bug 1310](bug-1310-dropped-order-after-restore-of-both-hubs.md), which caused it. It needs no restore.

**How it shows.** A tablet drops a reassigned order at a current server, and then syncs with a server that is cut off from the move.
The order reads with 200 again, in its state before the move, until the tablet syncs with a server that has the move. No later body reached the tablet.

| The second server | Before that fix | After |
|---|---|---|
| A cut-off depot or gateway | Absent | Absent |
| A depot behind a cut-off gateway or depot | Absent | Returns in the second sync |
| A cut-off third hub | Absent | Returns in the first sync, and again after each removal by another hub |
| A restored hub without its peer | Answers 503 | Answers 503 |
| That hub after `override-recovery`, or a depot behind it | Absent | Returns |

A depot that fails over to a cut-off third hub gets the order back too, and passes it to its tablets. It still had it 40 s after the other hubs were reachable again.
Tablets of 7d896ef and 5c3bcd0d send no such offers, and the order stayed absent on them.

**Cause.** With that fix, a tablet offers the removals that two hubs have confirmed. `DisputeRemovals` repeats the state at once on any hub.
A depot repeats it when any upstream answers with a state, although that upstream may be a gateway or depot that is equally stale.

**Fix.** That fix was reverted. The second fix of bug 1310 offers no removals.

**Not tried.** A depot could end a dispute only on a hub's answer. Bug 1310 would then return behind gateways, unless each server passes the dispute on.

**Test.** `TestDepotBehindAStaleDepotDoesNotReturnADroppedDocument`.
