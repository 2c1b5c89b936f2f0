# Bug 934: caught_up was false right after a successful sync

**Found** by a tester model (`not_caught_up_after_successful_sync.py`), in 6 of 300 syncs beside a continuous link.

**Cause.** The status described only the continuous session, which was still comparing what the sync had exchanged.

**Fix.** A sync that has caught up stands for the continuous session until that ends, is complete up to the sync, or finds a backlog. Later local edits count as pending, as before.

**Failed.** Ending the verdict at any merged change left 3 of 300: the continuous session may merge the assignment that answers the push.

**Rejected by reasoning.** `Sync` could wait for the continuous session, but that may be on a slower server.

**Test.** `TestStatusFollowsASyncThatPrecedesTheContinuousSession`.
