# Bug 169: a former crew adopted a migrated tombstone, and read the new crew's edit

**Found by** the second tester model of clients and connectors.

**Symptom.** An order was reassigned and deleted in CouchDB. After the migration, the former crew synced its stale copy or its edit, and then received the new crew's offline edit.

**Cause.** The fix of bug 15 made the stale copy's channel current, and the delete conflict kept the current channels.

**Fix.** The first adoption marks the tombstone as *unrouted* (`internal/residency/unrouted.go`). The live leaf that forks last from its path routes the document, whoever uploads it,
until a server moves the document. The rank of that fork replicates, so two hubs agree.

**Tests.** `TestAdoptedChannelDoesNotReadAnotherChannelsEdit`, `TestFormerHolderThatEditsAMigratedTombstoneFirstReadsNoLaterEdit`, `TestHubsAgreeOnTheLastHolderOfAMigratedTombstone`,
`TestServersMoveOfAMigratedTombstoneHoldsAgainstALaterFork`.

**Cost.** Up to four version vector entries. Until the later edit arrives, the former crew holds the order with its own edit, as it would in CouchDB.

**Attempts that failed.** Routing by the first live leaf failed if that was the former crew's. Comparing with any tombstone lets the former crew's own deletion raise its rank.

Routing a first edit in former channels to nobody, as for bug 67, took a live document from its crew when one depot held only its tombstone (seed 122008569,
`TestAdoptionElsewhereTakesNoLiveDocumentFromItsCrew`). A tombstone without any channel also overruled a depot's two creations, and routed them to nobody (seed 122013202).

**Limit.** A modified device that has read the tombstone's path can claim a later fork. No node has evidence against that.
