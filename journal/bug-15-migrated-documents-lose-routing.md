# Bug 15: migrated and imported documents lost their routing

**Found by** the tester models of the leads and of the operator's tools. Devices kept deleted and reassigned orders, and their offline edits were refused.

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

## In 0.5.0

Routing by assignments first dropped that fix, so a former crew's edit needed a release. `routing.addFormerChannel` restores the part that grants no read: if a stock push forks
before the revision of an administrator's creation, a hub adds one channel of the sender to the history. The current channels never change, which was the source of the access bugs of 0.4.0.
As in 0.4.0, a stranger that guesses such an id can add a branch. `TestStrangerAddsNoBranchToACopiedDocument` lost that case; `TestFormerCrewEditsACopiedDocumentWithoutReadingIt` has it.

**Left.** A stock device misses a migrated deletion. Rejected on paper: making its channel current, because it may be a former crew, and would read the last crew's offline edit.
Not tried: listing a bare tombstone to the readers of its history. That would help only devices that push.

## Copied deletions

**Rule.** A document that an administrator has created from a tombstone without channels is readable by its *history*, while every leaf is such a tombstone (`State.IsCopiedDeletion`).
Every node derives that from the state, so the first live leaf ends it in the same merge. An assignment would not: a depot could show the last crew's offline edit to a former crew before a hub had withdrawn it.

Two sources fill the history, through one path (`routing.addAncestorChannels`):

| Source | Helps | Cost |
|---|---|---|
| The copy reads the parent of each such tombstone from CouchDB | Every device, until CouchDB compacts | One local read for each deleted row, and one `_bulk_get` for each page that has such a tombstone |
| A device pushes an ancestor, as a stock replicator does once for a new URL | Every reader of the channels that this device reads | None |

A depot takes a pushed revision of generation 1 for a new document. The hub therefore applies the rule to native pushes too, before it compares the creations.

**Tests.** `TestDeviceThatPushesAnAncestorGetsACopiedDeletion`, `TestStockDeviceGetsACopiedDeletionThroughItsDepot`, and with CouchDB and PouchDB `TestPouchDBGetsADeletionFromBeforeTheMigration`.

**No fix.** After CouchDB's compaction no server has the channels. A device that only pulls sends `GET _changes?since=0` and nothing about its copies, exactly as a new device of another crew does.
So the server can list the tombstone to every reader or to none, and the first breaks the rule that a crew sees no id of another's order.
