# Bug 1632: a deletion that is migrated during an outage never reaches its crew

**Found by** a tester model, while reading who else uses `_bulk_get`. A proxy gave CouchDB's `internal_fabric_error`, the answer for an unavailable shard, for a tombstone or for its parent during the first `_replicate`.

**How it shows.** The second call reports no failure, and the leaves are equal. But the deletion has no channels, so the crew's feed lacks it, and its devices keep the order. If only the parent was unreadable, neither call reports a failure.

**Cause.** `copyDeletedChannels` considered only the feed's deleted rows, and a retry has no row. It also took every error for a compacted parent.

**Fix.** It considers each retried document. If a shard or the request fails, the document counts as a failure and gets no channel, so the next session reads the parent again.

**Cost.** A parent whose body is damaged is listed in `set_aside` until CouchDB has compacted it, or a device has pushed its channels.

**Test.** `TestCopiedDeletionGetsItsChannelsAfterAnOutage`.
