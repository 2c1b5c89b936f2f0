# Bug 1356: a tablet that is killed after a sync counts its downloads as pending

**Found by** a tester model with `killed_tablet_counts_downloads.py`.

**How it shows.** A tablet downloads 1,000 orders, and is killed as soon as its sync has succeeded. After the restart, `pending_edits` is 1,000.
That happened in 15 of 15 runs, with manual and continuous links. It was 0 after SIGTERM, and after a kill 2 s later. Nothing is lost.

**Cause.** The record of what each server holds is stored with the link's status, up to `flushDelay` later.

**Fix.** None was tried. Storing the status before a one-shot sync returns would add an fsync to every catch-up, and leave continuous links as they are. The record belongs in the commit of the checkpoint.

**Test.** `TestCrashAfterASyncLeavesNoDownloadPending` is expected to fail.
