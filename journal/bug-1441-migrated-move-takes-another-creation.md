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

**Open; no code was tried, for lack of time.** The fix of bug 1267 stays: it ends a leak that needs two creations of an id, and adds one that needs three.
A depot could forward a migrated move of its provisional creation as a pending record, so that the hub judges it by the tablet's grants.

**Test.** `TestMigratedMoveOfADepotsCreationDoesNotMoveTheHubsCreation` is expected to fail.
