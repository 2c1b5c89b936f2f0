# Bug 262: a second hub added the crew of an overruled fork

**Found by** the tester model of the fix of bug 232.

**Symptom.** Two crews edited the parent of a migrated tombstone on one hub, which kept the first. After a partition, the other hub routed the order to both.

**Cause.** That hub had no fork rank of its own, and took the union of the equal forks.

**Fix.** If the sender has that rank, and channels within the union, they hold.

**Test.** `TestSecondHubAddsNoOverruledEqualFork`. **Cost.** None.
