# Bug 15: migrated and imported documents lost their routing

**Found by** the testers of the leads and of the operator's tools. Devices kept deleted and reassigned orders, and their offline edits were refused.

**Cause.** Leaves and paths do not tell the former channels, and CouchDB's tombstone has none at all.

**Fix.** An export carries the routing; see bug 60. A server records the highest generation that a trusted stock peer has skipped. A sender that shows the id of such an *unseen* revision has held
the document, so the channels that it reads and writes join the history. They become current only in a document that arrived as a tombstone; in any other, the sender is a former holder.
A reader of the document adopts nothing, because it has the ids from this node. That works in a replicated write and in a merge, and so through a depot.

**Tests.** `TestHolderOfAMigratedTombstoneSuppliesItsChannels`, `TestDepotSuppliesTheChannelsOfAMigratedTombstone`, `TestTombstoneWithKnownRoutingAdoptsNoChannel`,
`TestFormerHolderOfAMigratedLiveDocumentUploadsItsEdit`, `TestOnlyAnUnseenRevisionProvesAFormerHolder`, `TestImportOfAHistoryKeepsTheRouting`.

**Cost.** One more read for each refused revision or transfer, and about 10 bytes for each migrated document.

**Rejected.** Counting dots to find the unseen revisions: a migration to two hubs doubles them, and every stock device skips revisions.

**Left.** A device that only pulls misses a migrated deletion. A live document that 0.3.0 or earlier has migrated has no record of its unseen revisions.
`TestDeviceThatOnlyPullsGetsAMigratedDeletion` is expected to fail. Such a device tells the server nothing, and listing the tombstone in every channel would show each crew every deleted id.
Not tried: reading the parent's body from CouchDB during the copy, which works only before its compaction.
