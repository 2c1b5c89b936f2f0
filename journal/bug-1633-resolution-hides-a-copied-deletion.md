# Bug 1633: the migrated deletion of an order that once had a conflict misses its crew

**Found by** a tester model, with CouchDB and no fault. A conflict is resolved by deleting the loser, and the order is deleted later. The resolution's tombstone is the winner.

**How it shows.** After the copy the crew's feed lacks the deletion, so a device that only pulls keeps the order. The document has no channels if CouchDB has compacted the loser, and only the loser's otherwise.

**Cause.** `copyDeletedChannels` read only the parent of the winner.

**Fix.** It reads the parent of every tombstone, because nothing tells which was written last. A former crew that a loser names also gets the tombstones, as it does when one of its devices pushes an ancestor.

**Cost.** One more reference in `_bulk_get` for each further tombstone of such a document.

**Test.** `TestCopiedDeletionGetsTheChannelsOfALosingTombstonesParent`.
A second tester model copied random histories from CouchDB, and found no fault of this fix.
