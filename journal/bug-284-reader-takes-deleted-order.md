# Bug 284: a reader takes an order in a delete conflict through a depot

**Found by** the tester of the fix of bug 269, which caused it. The fix of bug 261 widened it to any depot. **Open.**

**Symptom.** A credential that only read the order posted a branch on the tombstone's parent to a depot. Its crew got the order, and the former one lost it.

**Cause.** The id of a revision that no server has seen counts as proof of a former holder, but every reader finds it in the tombstone's path. A hub excludes readers,
and cannot do so behind a depot.

**Why the fix of bug 269 stays.** That bug gave an edit to the wrong crew in a documented migration, without any fault. This one needs a crafted request.

**Rejected on paper.** Following such a move only while no leaf is live would make the crew depend on the order of uploads again. No code was tried.

**Test.** `TestReaderTakesNoOrderInADeleteConflictThroughADepot` is expected to fail.
