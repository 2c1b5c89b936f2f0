# Bug 33: an old disk was not detected after 64 starts

**Found.** The tester model of the operator's tools. The hub served a revision from before its own replicated write.

**Cause.** An unknown epoch counted as truncated whenever the log was full, which it then is for good.

**Fix.** A truncated epoch ended before the oldest listed one. So an unknown epoch whose observed sequence reaches the listed ones is a rollback.

**Tests.** `TestOldDiskIsDetectedWithAFullEpochLog`.

**Cost.** None.

**Second fix.** An old disk that started 64 more times, with writes, before it met a peer looked like a node that was offline for long. The log now keeps the epoch
of the last contact with a source, and joins the later ones under a new id. Any unlisted epoch that a source has seen after it is then a rollback
(`TestOldDiskIsDetectedAfterManyOfflineStarts`). Only dropping an epoch from the middle was rejected: its predecessor would seem to include its sequences.

It costs one key, written without an fsync at the first contact of each start. If a crash loses that write and 62 offline starts follow, the node recovers without need.
