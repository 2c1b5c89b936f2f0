# Bug 210: pruning turned an identical deletion into a false delete conflict

**Found by** the tester model of client histories.

**Symptom.** A tablet and the hub deleted the same revision, and the hub created the order again and edited it 120 times. Every node then listed a delete conflict without a tombstone.

**Cause.** The tablet had no fingerprint, and opened the conflict. The hub discarded the tombstone by its fingerprint, but kept the odd counter.

**Fix.** A merge closes a delete conflict that only one side has, if it supersedes every tombstone that only that side has.

**Test.** The scenario of an identical deletion in `testdata/deletions.txt`, with pruned paths. **Cost.** The tablet shows the conflict until its next pull.

**Beside a resolved conflict.** The next tester model added an ordinary resolution, and let a second tablet's path supersede the deletion on a depot. That tablet lacked the resolution's tombstone, which thus kept the conflict open for good.
A merge that opens a delete conflict now records a hash of the live side's tombstones and their dots. The conflict closes when only those remain.
Recording the deletions instead was rejected on paper: a node of 0.3.0 opens the same conflict without a record, and its deletion would be hidden.
Tests: the two scenarios that follow the first. Cost: one version vector entry for such a conflict, and a hash of the tombstones in each merge while one is open.
A conflict that a node of an earlier release or a stock revision has opened has no record.
