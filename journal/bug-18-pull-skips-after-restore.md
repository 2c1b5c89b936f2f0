# Bug 18: a pull skipped changes after the CouchDB source was restored

**Found by** the tester model of the known limits. With a source that refuses checkpoints, or after two restores that broke no request, 20 of 30 later documents never arrived.

**Cause.** A restored source issues sequences again. Only a checkpoint write revealed a restore, and only one that undid that write.

**Fix.** After each page, and every 30 s while idle, the pull asks `_revs_diff` whether the source still has the revisions that its feed listed last. If not, the session
starts again from its checkpoint. A filtered pull also checks the source's 100 newest changes, which its filter may hide.
A revision that is listed again after that is hidden from `_revs_diff`, not rolled back, and is skipped by the check.

**Tests.** `TestPullDetectsRestoreOfSourceThatRefusesCheckpoints`, `TestPullDetectsARestoreAfterEachReader`. `TestRestoreOfEveryBackupBeforeEveryRequest`
now covers 32 requests instead of 24, and `TestCheckpointNeverPassesAnUnfinishedPage` lets the new request pass.

**Cost.** Three more requests for each page of 500 changes, and four with a filter.

**Behind a gateway.** One that refused both checkpoints and `_revs_diff` left no evidence. The pull now asks `_bulk_get` there, which it needs anyway.
That downloads the bodies of the last two pages with each check. Test: `TestPullDetectsRestoreOfSourceThatAlsoRefusesRevsDiff`.

**Pruned revisions.** A reading of the fix gave this lead, and CouchDB 3.3.1 with a `_revs_limit` of 1 confirmed that it reports an edited document's listed revision as missing.
Each such edit restarted the session, and five in a row failed the call. A revision that was its document's only leaf, and is older than the whole history of the source's winner, is now no evidence.
The first rule lacked "only leaf". The tester model of that fix showed that it excused a lost old branch of a long document, and so skipped changes.
Beside other leaves, or with a selector, pruning still restarts the session.
Tests: `TestPullDoesNotTakeAPrunedRevisionForARestore`, `TestPullDoesNotTakeALostBranchForAPrunedRevision`.

**Left.** If the source refuses checkpoints, and every document that its restore has undone is edited `_revs_limit` times past the lost revision before the next check, the restore looks like pruning.
