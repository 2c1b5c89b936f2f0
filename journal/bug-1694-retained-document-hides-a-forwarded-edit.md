# Bug 1694: a tablet keeps an order that its depot retains and may not read

**Found by** seed 930018132 of the simulation, at dc4ce88c.

**How it shows.** There is one hub. A depot retains its own edit of an order in a channel that it may not read, and also forwards a tablet's edit of that order.
The hub has both, but the tablet shows the order for as long as it syncs with that depot, also after a backup.

**Cause.** An upstream only echoes the version vector of a requester that may not read the document. A depot without a state names the forwarded edits in its have set, but one with a hidden state named only that state.
The echo then replaced the forwarded edits in its refetch marker, so no removal ever covered the tablet's edit.

**Fix.** If the hidden document has never had a channel of the depot, the first attempt of each request adds the marker's version vector to the have set. An echo without an accepted record's edits leaves the marker pending.
The upstream still checks each edit that it confirms. A retry uses the plain have set.

**Wrong guess.** It seemed enough to do so while the marker is pending. The next probe then echoed only the depot's state, and replaced the marker's version vector again.

**Cost.** About 12 bytes in such a request for each forwarded writer id. An upstream depot that lacks the forwarded edit confirms nothing, as for any other edit that took another route.

**Tests.** `TestAuthorRemovesADocumentThatItsDepotRetains` and `TestDepotThatHasForwardedAnEditReceivesTheReturnedDocumentWhole`.

A tester model met this on separate processes as [bug 1663](bug-1663-tablet-keeps-an-order-of-its-former-crew.md), and confirmed the fix there.

**Retest.** A tester model showed the bug and its fix on real processes, also with tablets of 0.4.0 and 0.5.0, and two restores. Random runs in which depots lost and regained channels lost no edit. It found [bug 1841](bug-1841-chained-depot-retains-after-a-restore.md).

**Leads.** `hasMergedLeaves` checks only the depot's own leaves, so an inflated counter of a forwarded edit might be echoed. Some runs with chained depots had 6 to 40 KB of idle traffic in 4 s, against up to 11 KB at dc4ce88c.
