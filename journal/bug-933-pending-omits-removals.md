# Bug 933: pending was 0 while removals remained

**Found** by a tester model (`pending_omits_removals.py`), paging through a depot's feed with `removals=true`.

**Cause.** The estimate was capped at the number of live and deleted documents, which omits hidden and dropped ones.

**Fix.** With `removals=true` the estimate is the number of remaining sequences.

**Test.** `TestPendingIncludesTheRemovalsOfDroppedDocuments`.
