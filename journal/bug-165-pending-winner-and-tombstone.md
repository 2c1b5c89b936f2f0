# Bug 165: a resolution deleted the order while its winner was pending

**Found by** the second tester model of clients and connectors.

**Symptom.** A roaming device pushed a resolved conflict. The order read as deleted, and later had a false delete conflict.

**Cause.** The winner named a channel that the server had not seen, and became pending. The tombstone was applied at once.

**Fix.** A tombstone becomes pending with the refused live revisions of its document in the same request, other than its ancestors, and is applied after them.

**Tests.** `TestResolutionTombstoneWaitsForItsPendingWinner`, `TestTombstoneDoesNotWaitForARefusedAncestor`.

**Cost.** If the winner is never allowed, the tombstone expires with it, and the losing leaf stays.

**Left.** A tombstone in another request does not wait, as in bug 30. Otherwise one device's forbidden edit would block the deletions of every device of that user.
