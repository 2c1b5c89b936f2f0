# Bug 878: a restore with `rsync --checksum` is not noticed

A tester model found it with `restore_by_checksum_undetected.py`. The node answered 404 for an acknowledged document.

**Cause.** The marker was empty, so the tool kept the current file and its reserved blocks, and set the old modification time. Those two overruled a differing creation time.

**Fix.** A creation time decides alone. For file systems without one, each marker has unique content, so the tool rewrites it.

**Test.** `TestRestoreByChecksumIsACopy`. `TestChangedMarkerTimeAloneIsNoCopy` now also clears the new flag to imitate such a file system.
