# Bug 169: a former crew adopted a migrated tombstone, and read the new crew's edit

**Found by** the second tester of clients and connectors.

**Symptom.** An order was reassigned and deleted in CouchDB. After the migration, the former crew synced its stale copy, and then received the new crew's offline edit.

**Cause.** The fix of bug 15 made the stale copy's channel current, and the delete conflict kept the current channels.

**Fix.** When a document with only adopted channels gets its first live leaf, by a write or a merge, only the channels of the live leaves stay current.

**Tests.** `TestAdoptedChannelDoesNotReadAnotherChannelsEdit`.

**Cost.** None.

**Open.** If the former crew's edit arrives first, the order stays with that crew, which also reads later edits of a crew that had adopted the tombstone.
`TestFormerHolderThatEditsAMigratedTombstoneFirstReadsNoLaterEdit` is expected to fail. Ranking adoptions by the generation of the shared revision is untried.
The fix of bug 15 stays, because without it both edits are lost.
