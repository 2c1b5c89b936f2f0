# Bug 15: migrated and imported documents lost their routing

**Found by** the testers of the leads and of the operator's tools. Devices kept deleted and reassigned orders, and their offline edits were refused.

**Cause.** Leaves and paths do not tell the former channels, and CouchDB's tombstone has none at all.

**Fix.** An export carries the routing; see bug 60. A document that arrived only as a tombstone adopts, from a sender that shows one of its revision ids, the channels that this sender reads and writes. That works in a replicated write and in a merge, and so through a depot.

**Tests.** `TestHolderOfAMigratedTombstoneSuppliesItsChannels`, `TestDepotSuppliesTheChannelsOfAMigratedTombstone`, `TestTombstoneWithKnownRoutingAdoptsNoChannel`, `TestImportOfAHistoryKeepsTheRouting`.

**Cost.** One more read for each refused revision or transfer.

**Open.** A live document that was reassigned in CouchDB before the first copy refuses its former crew's edit: `TestFormerHolderOfAMigratedLiveDocumentUploadsItsEdit`. A revision id alone should not give write access to another crew's live order, and the store cannot tell which ancestors it never saw. A device that only pulls misses a migrated deletion. Not tried: reading the ancestors' bodies from CouchDB during the copy, which works only before its compaction.
