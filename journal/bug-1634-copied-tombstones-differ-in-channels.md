# Bug 1634: a migrated deletion misses its crew if the order's tombstones differ in their channels

**Found by** a tester model, against the fix of [bug 1633](bug-1633-resolution-hides-a-copied-deletion.md), with CouchDB and no fault. An order has two tombstones, of a resolution and of its deletion. At least one has kept `channels`, as `_deleted: true` in a whole body does.

**How it shows.** The copy takes the channels of the winning tombstone alone. If that names none or a former crew, the crew's feed lacks the deletion, and its stock devices keep the order.
That is so in 6 of the 16 combinations of the loser's crew, the two tombstones' forms and the winner.

**Cause.** The winner creates the document. `State.IsCopiedDeletion` requires that no tombstone has channels, so no parent is read.

**Open.** Two fixes were considered, and neither was built:

| Option | Objection |
|---|---|
| Write a tombstone with channels first | It may be the resolution of a former crew's edit. That crew would be assigned the order, and read the last crew's offline edit |
| Let `IsCopiedDeletion` allow tombstones with channels | Every node derives the current channels from it, so it changes the routing of stored documents. It needs the simulation and a tester, and does not cover a winner with channels |

**Test.** `TestCopiedDeletionGetsTheChannelsOfALosingTombstone`, which is expected to fail.
