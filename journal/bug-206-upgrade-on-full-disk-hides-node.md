# Bug 206: commands missed a node that was upgraded on a full disk

**Found by** the tester model of the operator's tools, as a remainder of [bug 94](bug-94-exit-codes.md).

**Symptom.** The node served, and `backup`, `export` and `status` said that none was running.

**Cause.** The URL is overwritten in place in `server-lock`, which a directory of 0.3.0 or earlier lacks. The new file could be created, but got no data block.

**Fix.** If that write fails, the URL goes into the name of an empty file.

**Test.** `TestFirstPublicationNeedsNoDataBlock`.

**Left.** A file system that cannot create an empty file either. `--url` works there.
