# Bug 1720: a stale depot returns an order that was dropped twice

**Found by** the model that fixed [bug 1310](bug-1310-dropped-order-after-restore-of-both-hubs.md), in an in-process fleet. It also shows without that fix. It was not run on separate processes.

**How it shows.** A tablet drops an order, a restore of both hubs undoes the move, and the tablet gets the order back. The order is moved again, and the tablet drops it again.
It then syncs with a depot that is cut off from the second move, and holds the state before that move. No later body reaches it.

**Cause.** The tablet still requests the order by id from every upstream after the second drop. By the code, the request that the returned state has started awaits the version of the lost move, which no later state or removal covers.

**Open; no code was tried.** `updateRemovalRequest` would have to end that request. It cannot tell the lost version from that of a forwarded edit, whose author still needs a removal.

**Test.** `TestStaleDepotReturnsNoDocumentThatWasDroppedAgainAfterARestore` is expected to fail.
