# Bug 885: a compaction makes a backup wait for a slow one

A tester model found it with `compaction_makes_backup_wait_for_slow_backup.py`. The second backup had no result in 20 s.

**Cause.** The compaction queued for all of a FIFO semaphore, and the backup behind it.

**Fix.** It polls, as the collection of objects did.

**Test.** `TestBackupDoesNotWaitForACompactionBehindASlowBackup`.
