# Bug 33: an old disk was not detected after 64 starts

**Found.** The tester of the operator's tools. The hub served a revision from before its own replicated write.

**Cause.** An unknown epoch counted as truncated whenever the log was full, which it then is for good.

**Fix.** A truncated epoch ended before the oldest listed one. So an unknown epoch whose observed sequence reaches the listed ones is a rollback.

**Tests.** `TestOldDiskIsDetectedWithAFullEpochLog`.

**Cost.** None.

**Left.** An old disk that starts 64 more times, with writes, before it meets a peer looks like a node that was offline for long. The copy marker
still covers a copy of files.
