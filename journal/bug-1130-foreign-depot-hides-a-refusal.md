# Bug 1130: a depot without the tablet's channel hid a refusal

**Found** by a tester model (`postponed_depot_hides_refusal.py`), on real processes. A tablet lists its own depot and another crew's, and cannot reach a hub.
It moves an order to a channel that it may not write. Its depot refuses that, and the hub quarantines it. The other depot, cut off from the hubs, acknowledges it.
After every sync, the order was `uploaded` and `pending_edits` 0, also on a continuous link. The error was "no server holds and grants" the tablet's channel.

In f43f6a5e that needed the other depot to follow the last holder in the list. Since 2cf57e8c postpones such a depot, any position was enough. 0.5.0 has only the wrong error.

**Cause.** The status and the result are those of the latest session, and the round ended with the server that knew least.

**Fix.** After a server that lacks a channel, a one-shot sync returns to the latest holder that has reported a refusal, as a continuous link does in its fallback.
A holder that is only full is not repeated, so that edits which another depot has taken stay uploaded.

**Cost.** One more session, in a sync that has met a refusal and reached no hub.

**Left.** [Bug 1131](bug-1131-failover-forgets-a-refusal.md), if the tablet reaches only the cut-off depot.

**Test.** `TestForeignDepotDoesNotHideTheRefusalOfAHolder`. On real processes with two holders and two foreign depots, 3 of 5 rounds lost the refusal before the fix, and none after it.
