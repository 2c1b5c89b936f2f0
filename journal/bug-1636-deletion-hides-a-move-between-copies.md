# Bug 1636: a deletion that follows an uncopied reassignment misses the last crew

**Found by** a tester model, in the same histories as [bug 1635](bug-1635-migration-follows-a-losing-leaf.md). Between two copies, CouchDB reassigns an order, or creates it again for another crew, and then deletes it.

**How it shows.** Only the former crew's feed lists the deletion. A device that got the order from CouchDB meanwhile keeps it. So it is in 0.5.0.

**Cause.** The copy gets only the tombstone, which names no channel. `copyDeletedChannels` reads parents only for a document that a tombstone has created, and only such a document takes an ancestor's channels.

**Fix.** For a tombstone that extends a stored leaf by several revisions, the copy reads the parent. If that has other channels, the tombstone carries them as `ParentChannels`, and a hub moves the order as if the parent had been copied.
A tombstone's own channels stand for a compacted parent. Only the copy sets that field, so no stock push changes. Writing the parent itself was rejected: it would be live if the tombstone failed, and needs its attachments.

In four random histories of 400 orders without compaction, the missed deletions fell from 17, 22, 12 and 20 to 0, 2, 2 and 2.
In the four of those six that were read, a resolution had discarded the reassignment before the deletion. The reassignment then holds, as it does after a stock push of the same revisions.

**Cost.** One more `_bulk_get` for a batch with such tombstones. They are set aside while the source fails to read a parent. The former crew no longer gets that deletion, as for any reassigned order.

**Open.** If the tombstone has no channels and CouchDB has compacted its parent, no server knows the last crew, as in [bug 15](bug-15-migrated-documents-lose-routing.md).

**Tests.** `TestDeletionThatFollowsAnUncopiedReassignmentReachesTheLastCrew` and `TestTombstoneWithChannelsStandsForACompactedReassignment`. `TestDeletionThatFollowsACompactedReassignmentReachesTheLastCrew` is expected to fail.

**Retest.** The retest of [bug 1635](bug-1635-migration-follows-a-losing-leaf.md) covered this fix too. On a busy machine, 10,000 tombstones that skip a revision took 1.4 to 2.2 s, against 1.2 to 1.6 s with dc4ce88c.
