# Bug 1120: a losing leaf loses the older ids of its path

**Found by** a tester model, which compared the `_revisions` of a roaming tablet with those of its hub after random conflicts. It also occurs at f43f6a5e and in 0.5.0.

**How it showed.** A conflict at generation 10 is resolved, and a third branch then becomes the winner. The next edit of the surviving leaf arrives as a delta from an older base.
The receiver, a tablet or a hub, lists 3 ids of 12. A stock peer that holds an older revision cannot link it to that path. The leaves were right.

**Cause.** A delta's path ends at a revision that the receiver holds, here the fork. The merge continued it along the first branch that has that revision. That was the tombstone,
whose [path ends at the fork](../docs/merge.md#resolved-conflicts). The older ids were only on the leaf that the delta replaced, and were pruned with it.

**Fix.** A successor also takes the older ancestors of the leaf that it replaces. Paths that are already short stay so until a longer one arrives.

**Cost.** One comparison of root generations for each replaced leaf. It was not timed.

**Test.** `TestSuccessorKeepsThePathOfALosingLeaf`.
