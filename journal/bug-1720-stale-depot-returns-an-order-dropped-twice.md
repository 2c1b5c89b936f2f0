# Bug 1720: a stale depot returns an order that was dropped twice

Fixed for tablets, open for depots.

**Found by** the model that fixed [bug 1310](bug-1310-dropped-order-after-restore-of-both-hubs.md), in an in-process fleet. It also shows without that fix.
A tester model repeated it on separate processes: for a tablet with one hub and with two, and for a depot. Without the first drop, the order stays absent.

**How it shows.** A node drops an order, a restore of every hub undoes the move, and the node gets the order back. The order is moved again, and the node drops it again.
It then syncs with a depot that is cut off from the second move, and holds the state before that move. No later body reaches it.

**Cause.** The node still requests the order by id from every upstream after the second drop. The request that the returned state has started awaits the version of the lost move, which no later state or removal covers.
`updateRemovalRequest` keeps such a request, because the author of a forwarded edit needs a removal that covers it ([bug 760](bug-760-old-removal-ends-the-request.md)).

**Fix for tablets.** A tablet that drops a state ends the request. The test of bug 760 gave its depot a tablet's profile, and now gives it a depot's.

**Open for depots.** Three rules were rejected on paper:

| Rule | Why not |
|---|---|
| End the request as a tablet does | That is bug 760 |
| Do not await the version of the earlier drop | It may hold a forwarded edit. An upstream that has dropped the order earlier confirms an older removal, and the edit's author then never gets a covering one |
| Add that version to the new eviction marker | After a restore it covers edits whose last copy a tablet holds, and that tablet would drop them |

A depot would have to store which announced edits it has forwarded, also across a drop.

**Tests.** `TestStaleDepotReturnsNoDocumentThatWasDroppedAgainAfterARestore` and `TestTabletKeepsASecondDropAfterARestoreOfTheOnlyHub`. `TestDepotKeepsASecondDropAfterARestoreOfTheOnlyHub` is expected to fail.
