# Bug 912: an old tombstone of a resolution later opened a delete conflict

**Found by** a tester model, with `deferred_tombstone_judged_again.py`.

**Symptom.** A crew continued a rejected branch, and PouchDB later kept it. The order was listed with `delete_conflict`, although nobody had deleted it.

**Cause.** A tombstone that had waited for the rest of its offer stayed marked as deferred, so each later push judged it again by newer leaves.

**Fix.** Its entry is removed when the write that judged it has been applied.

**Cost.** None measured.

**Test.** `TestDeferredTombstoneIsJudgedOnce`.
