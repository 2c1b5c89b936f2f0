# Bug 1282: a stalled disk blocks one thread for each request

**Found** by a tester model as a lead, and confirmed by a developer model.

**How it showed.** With every fsync delayed, 2,000 concurrent uploads of a photo took a hub to 2,014 threads. Go's runtime ends a process at 10,000, and a hub admits several times
as many connections. That crash was not run.

**Cause.** Commits share one fsync, and sync sessions have slots, but each request read tables and used attachment files by itself.

**Fix.** At most 256 table reads and 256 operations on attachments run at once. The others wait as goroutines. The log has no limit, so it never queues behind them,
and the wait for a table read does not count toward `StallTimeout`. The same run has 270 threads, and all uploads succeed once the disk answers.

**Not chosen.** A higher thread limit: the kernel's or the service's limit would end the process instead.

**Cost.** Two channel operations for each system call; not timed.

**Tests.** `TestStalledDiskBlocksABoundedNumberOfAttachmentOperations` and `TestStalledDiskBlocksABoundedNumberOfTableReads`.
