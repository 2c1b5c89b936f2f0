# Bug 1941: only a hub's own pull gives migrated conflicts and deletions to their last crew

**Found by** a tester model, against the fixes of bugs [1634](bug-1634-copied-tombstones-differ-in-channels.md), [1635](bug-1635-migration-follows-a-losing-leaf.md) and 1636, with CouchDB and no fault.

**How it shows.** The table has the crew that gets each order. Every revision arrives, and conflicts are listed. dc4ce88c has the same faults, and was not tried with a third node or shards.

| Copy | A reassignment beside a former crew's losing edit | Reassigned and deleted between two copies | Deleted before the first copy |
|---|---|---|---|
| An unsharded hub pulls | Last | Last | Last |
| A depot pulls | Former, if one copy has both | Former | None |
| A sharded hub or a third node copies from URL to URL | Former | Former | None |
| CouchDB's replicator pushes | Former | Former | None |

**Cause.** The pull reads ancestors from the source, and passes `HasFormerChannels` and `ParentChannels` to the local store. A copy between two URLs pulls into a relay database, and then pushes by CouchDB's protocol, which carries neither.
Only a hub applies `ParentChannels` or an ancestor's channels. Why a depot's first copy loses `HasFormerChannels` was not traced.

**Open.** No fix was built. The relay would have to send its routing with each revision. A push by CouchDB cannot tell which branch has changed the channels.

**Test.** `TestPushedReassignmentHoldsBesideAFormerCrewsLosingEdit`, which is expected to fail.
