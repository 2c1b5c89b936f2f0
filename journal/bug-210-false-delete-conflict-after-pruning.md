# Bug 210: pruning turned an identical deletion into a false delete conflict

**Found by** the tester of client histories.

**Symptom.** A tablet and the hub deleted the same revision, and the hub created the order again and edited it 120 times. Every node then listed a delete conflict without a tombstone.

**Cause.** The tablet had no fingerprint, and opened the conflict. The hub discarded the tombstone by its fingerprint, but kept the odd counter.

**Fix.** A merge closes a delete conflict that only one side has, if it supersedes every tombstone that only that side has.

**Test.** The last scenario of `testdata/deletions.txt`, with pruned paths. **Cost.** The tablet shows the conflict until its next pull.
