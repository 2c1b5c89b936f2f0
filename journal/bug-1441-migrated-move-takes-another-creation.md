# Bug 1441: a move of 0.4.0 through a depot's creation takes the hub's order

**Found by** a tester model, on separate processes, from the fix of [bug 1267](bug-1267-migrated-move-follows-another-creation.md).

**How it shows.** An administrator creates an order in `secret` on the hub. Another creates that id in `own` on a cut-off depot that serves both channels.
A tablet of 0.5.0, which may not read `secret`, then moves the order. Once the depot has synced, the hub's order is in `own`, and the tablet reads its body.

| The tablet | At a3e647b6 | After the fix of bug 1267 |
|---|---|---|
| Moves the depot's order to `spare` | No leak | No leak |
| Moves it to `spare` and back | Leak | Leak |
| Creates the id in `spare`, and moves it to `own` | No leak | Leak |

Nothing leaks with a tablet of 0.6.0, without the depot's creation, or if the depot does not serve `secret`.

**Cause.** The depot keeps such a move as migrated, so it follows any assignment. The hub judges it by the depot's grants, which hold `secret`.

The same cause needs no second creation: two moves at a lagging depot undid another node's move to `secret`.

**Fix.** A depot issues a migrated move with the channels of the document that its author holds as the source, and that move follows only an assignment with one of them.
An upstream depot can narrow the source, and cannot widen it. The fix of bug 1267 stays: the channel that the tablet has left is in its history.

**Rejected by reasoning.** A depot could forward such a move as a pending record, but could then not serve it while it is cut off. A source that must equal the depot's current channels would undo bug 1267,
and lose a second move whose first has reached only the hub.

**Cost.** An old tablet's move through a depot loses to a concurrent assignment of channels that it has not seen, as a new tablet's does.
A move that a depot has accepted before its own upgrade has no known author, and is still judged by that depot's grants.

**Result.** On separate processes with a tablet of 0.5.0, 4 of 11 histories leaked before, and none after.

**Tests.** `TestMigratedMoveOfADepotsCreationDoesNotMoveTheHubsCreation`, `TestMigratedMoveToADepotsCreationFollowsOnlyAChannelOfItsAuthor` and `TestMigratedMoveThroughALaggingDepotDoesNotUndoAMoveToAnotherCrew`.

A tester model ran 2,400 causally ordered writes with random moves by tablets of 0.5.0 through three depots that were cut off at random. No move was ignored or quarantined. A restore of the hub showed bug 1880.

**The simulation's reference** still had the former rule, so CI failed at cac3f2af: seed 19 expected a tablet to follow a depot's move out of a channel that the depot lacks, which the hub had refused.
That showed in 6 of 40 interleavings. The reference now has this rule, and still requires exactly one result (`TestMigratedMoveLeavesOnlyTheChannelsOfItsAuthor`).
