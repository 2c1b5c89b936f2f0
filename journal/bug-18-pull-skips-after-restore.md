# Bug 18: a pull skipped changes after the CouchDB source was restored

**Found by** the tester of the known limits. With a source that refuses checkpoints, or after two restores that broke no request, 20 of 30 later documents never arrived.

**Cause.** A restored source issues sequences again. Only a checkpoint write revealed a restore, and only one that undid that write.

**Fix.** After each page, and every 30 s while idle, the pull asks `_revs_diff` whether the source still has the revisions that its feed listed last. If not, the session
starts again from its checkpoint. A filtered pull also checks the source's 100 newest changes, which its filter may hide.
A revision that is listed again after that is hidden from `_revs_diff`, not rolled back, and is skipped by the check.

**Tests.** `TestPullDetectsRestoreOfSourceThatRefusesCheckpoints`, `TestPullDetectsARestoreAfterEachReader`. `TestRestoreOfEveryBackupBeforeEveryRequest`
now covers 32 requests instead of 24, and `TestCheckpointNeverPassesAnUnfinishedPage` lets the new request pass.

**Cost.** Three more requests for each page of 500 changes, and four with a filter.

**Left.** A gateway that refuses both checkpoints and `_revs_diff` leaves no evidence of a restore.
