# Bug 316: a sync that moved an order into the tablet's channels lacked the hub's other leaves

**Found by** the tester model of the APIs, in 7 random runs. A tablet on a manual link moved an order into its subscription while the hub edited it. The sync succeeded, and the conflict arrived only with the next one.

**Cause.** The pull did not offer the order, which was outside the subscription on the hub, and had ended when the hub merged the move. The fix of bug 238 covered only moves out of the subscription.

**Fix.** If a pushed document has several leaves, and was outside the client's channels before the merge, the acknowledgement sets the flag of bug 125, and the sync runs a second session.

**Test.** `TestSyncThatMovesADocumentIntoTheSubscriptionDownloadsItsOtherLeaves`. Of 500 random sequences of edits, syncs and link changes on in-process nodes, 2 lacked a leaf before the fix and none after it.

**Cost.** One more connection in such a sync. Servers and tablets of 0.3.0 or earlier need a second sync, as before.

**Also seen.** In 4 of those sequences, before and after the fix, a tablet uploaded an edit in a channel that it had just removed from its link. It showed that order, with the hub's leaf count, until the next sync.
