# Bug 1635: a migration gives a conflicted order to the crew of its losing leaf

**Found by** a tester model, with CouchDB, no fault, and random histories that were copied four times. A dispatcher has reassigned an order, and the former crew's offline edit is a losing leaf when the order is first copied.

**How it shows.** Only the former crew reads the order. The conflict is listed, and a tombstone on the loser leaves a channel conflict. Release 0.5.0 gave the order to both crews.

**Cause.** The winner creates the document. The loser then names a channel that is new to the server, which `routing.isStockMove` takes for a move.

**Open.** No fix was built. Writing the winner last, or inferring no move from the first copy, only exchanges the two cases: a reassignment that loses to five offline edits holds today.
The leaves cannot tell which of them has changed the channels. The body of their common ancestor can, until CouchDB compacts it: a copy could read that, and write the leaves with its channels first.

**Test.** `TestCopiedReassignmentHoldsBesideAFormerCrewsLosingEdit`, which is expected to fail.
