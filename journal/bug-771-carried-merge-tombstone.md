# Bug 771: the tombstone of a merge counts as a deletion

**Found** by a tester model's fault fuzzer. One hub merged twice, with the winner on alternating sides, and PouchDB carried the result to the other. Every server listed a delete conflict, which stopped automatic merges.

**Cause.** A stock tombstone is a deletion if its parent is an ancestor of every live leaf. The first loser was on the path of the final winner.

**Fix.** A tombstone whose body names a merge is never a deletion.

**Test.** `TestTombstoneOfAMergeFromAStockPeerIsNoDeletion`.
