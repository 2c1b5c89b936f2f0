# Bug 1900: restored hubs keep different restore times

**Found by** a tester model, on separate processes, in the unreleased fix of [bug 1310](bug-1310-dropped-order-after-restore-of-both-hubs.md).

**How it shows.** Both hubs are restored, with a slow link between them. A tablet that uses one hub later drops a reassigned order, and then syncs with a cut-off depot. The order returns, as in [bug 1540](bug-1540-stale-upstream-returns-a-dropped-order.md).

**Cause.** Each hub stores the second in which its own recovery ends. Only a `Hello` announces it, and a hub did not end the sessions of its peers.
So one hub could keep the earlier time until the hubs next reconnected. Its tablets pulled from the start again at any server with the later time, even a stale one.

**Fix.** A hub that stores or adopts a time also ends its peers' continuous sessions. A server reads the time after it has registered a session, so that none misses both the value and the end.

**Cost.** Up to two more reconnections between the hubs, after a restore of all of them.

**Tests.** `TestHubAnnouncesALaterRestoreTimeToAConnectedPeer`, and `TestRestoredHubsAgreeOnTheRestoreTime`, of whose cases 5 in 27 failed without the fix. No test has the race with a session's registration.
