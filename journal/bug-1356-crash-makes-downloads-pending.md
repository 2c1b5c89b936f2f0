# Bug 1356: a tablet that is killed after a sync counts its downloads as pending

**Found by** a tester model with `killed_tablet_counts_downloads.py`.

**How it shows.** A tablet downloads 1,000 orders, and is killed as soon as its sync has succeeded. After the restart, `pending_edits` is 1,000.
That happened in 15 of 15 runs, with manual and continuous links. It was 0 after SIGTERM, and after a kill 2 s later. Nothing is lost.

**Cause.** The record of what each server holds is stored with the link's status, up to `flushDelay` later.

**Fix.** A download counts as held by a server if the ledger has that server's epoch. Each Hello now stores the status lazily, so the commit of the first download makes the epoch durable. The script then gave 0 in 3 of 3 runs.

**Rejected.** Storing the status before a one-shot sync returns adds an fsync to every catch-up, and leaves continuous links as they are.

**Cost.** One write without an fsync for each session, on the client. It waits if a flush of the status is running.

**Left.** The node's own uploads of the last second are pending again after a crash, until the next sync. Their acknowledgement follows the last fsync, so the node does not know that they were uploaded.

**Test.** `TestCrashAfterASyncLeavesNoDownloadPending`.
