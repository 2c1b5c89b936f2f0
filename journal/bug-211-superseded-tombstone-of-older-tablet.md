# Bug 211: an older tablet's superseded tombstone opened a delete conflict

**Found by** the tester model of client histories. The fix of bug 144 caused it.

**Symptom.** An older tablet and the hub deleted the same revision, and the hub created the order for another crew. After the tablet's sync, every server listed a delete conflict.

**Cause.** The rule tested whether the tombstone's parent is on the winner's path. That is always so for a tombstone which is itself on that path.

**Fix.** The tombstone must still be a leaf. **Test.** The scenario "An older tablet and the hub delete the same revision" of `testdata/other_writers.txt`. **Cost.** None.
