# Bug 97: a failing restore deleted the attachments of a running node

**Found.** The tester model of the operator's tools. One restore hung on its input, a second succeeded, and the hub started. When the first input ended, all
photos were gone.

**Cause.** `Restore` took no lock, and removes `blobs/` after an error.

**Fix.** It holds the lock of the directory from start to end.

**Tests.** `TestUnfinishedRestoreDoesNotOpen`.

**Cost.** None.
