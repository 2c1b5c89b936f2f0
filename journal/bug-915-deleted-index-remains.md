# Bug 915: a deleted index remained after a conflict

**Found by** a tester model, with `deleted_index_remains_after_conflict.py`.

**Symptom.** `index delete` succeeded, and the index was still listed, with the fields of another hub's definition.

**Cause.** Only the winner of the design document was deleted, so the losing leaf won.

**Fix.** `DeleteIndex` repeats the deletion until the winner does not define the index.

**Option that lost.** Editing every live leaf: that raises a loser's generation, which can change the winner and so its other indexes.

**Cost.** One write for each such leaf. A loser behind a winner that keeps other indexes still defines it, as a listed conflict.

**Test.** `TestDeletedIndexDoesNotReturnFromALosingLeaf`.
