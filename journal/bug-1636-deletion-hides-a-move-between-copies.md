# Bug 1636: a deletion that follows an uncopied reassignment misses the last crew

**Found by** a tester model, in the same histories as [bug 1635](bug-1635-migration-follows-a-losing-leaf.md). Between two copies, CouchDB reassigns an order, or creates it again for another crew, and then deletes it.

**How it shows.** Only the former crew's feed lists the deletion. A device that got the order from CouchDB meanwhile keeps it. So it is in 0.5.0.

**Cause.** The copy gets only the tombstone, which names no channel. `copyDeletedChannels` reads parents only for a document that a tombstone has created, and only such a document takes an ancestor's channels.

**Open.** No fix was built. The copy could read the parent of every tombstone that skips a revision, and write it first if its channels differ. That shows a superseded revision as live for a moment, and needs its attachments.
Otherwise a tombstone would have to carry a move, which changes the routing of every stock push.

**Test.** `TestDeletionThatFollowsAnUncopiedReassignmentReachesTheLastCrew`, which is expected to fail.
