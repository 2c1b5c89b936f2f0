# Bug 1634: a migrated deletion misses its crew if the order's tombstones differ in their channels

**Found by** a tester model, against the fix of [bug 1633](bug-1633-resolution-hides-a-copied-deletion.md), with CouchDB and no fault. An order has two tombstones, of a resolution and of its deletion. At least one has kept `channels`, as `_deleted: true` in a whole body does.

**How it shows.** The copy takes the channels of the winning tombstone alone. If that names none or a former crew, the crew's feed lacks the deletion, and its stock devices keep the order.
That is so in 6 of the 16 combinations of the loser's crew, the two tombstones' forms and the winner.

**Cause.** The winner creates the document. `State.IsCopiedDeletion` requires that no tombstone has channels, so no parent is read.

**Fix.** The copy reads the parent of each tombstone and their common ancestor. The branch that has changed the channels is assigned the order, by the `ParentChannels` of bug 1636.
All 16 combinations reach the crew. `TestCopiedDeletionGetsTheChannelsOfTheBranchThatHasChangedThem` shows it.

**Open.** After CouchDB's compaction, nothing tells which tombstone is the last crew's, so the winner's channels still hold. Two further fixes were considered, and neither was built:

| Option | Objection |
|---|---|
| Write a tombstone with channels first | It may be the resolution of a former crew's edit. That crew would be assigned the order, and read the last crew's offline edit |
| Let `IsCopiedDeletion` allow tombstones with channels | Every node derives the current channels from it, so it changes the routing of stored documents. A former crew would read the body that the last crew's tombstone has kept, and a winner with channels is not covered |

**Test.** `TestCopiedDeletionGetsTheChannelsOfALosingTombstone`, which is expected to fail.
