# Bug 764: an automatic merge restores a deleted order

**Found** by two tester models. A client received a conflict, and deleted the order with every edit in view. A server merged the same leaves meanwhile, so the order was live again, with a delete conflict.

**Cause.** A merge is an ordinary live leaf, and counted as an edit against the deletion.

**Fix.** In a delete conflict, a server deletes the live leaves if they add only automatic merges to the branches that clients have deleted. The result equals that of a fleet without merges.
The tombstones are the same on every server. A later edit of the merge is a real conflict, and stays one.

**The first version lost edits.** It counted every tombstone that names no merge. A tester model deleted one of two merges, to keep the other, beside an unrelated deletion, and the servers deleted both.
Now a tombstone counts only with a deletion mark, or if its author cannot have seen the merge: it deletes a merge's own parent, and follows no further merge.

Deriving the result in package `routing` was rejected on paper: it sees no ancestry, and stock peers need a tombstone anyway.

**Remainder.** The order is visible until that step: within the same catch-up, or 5 to 10 s otherwise.

**Tests.** `TestDeletionThatHasSeenEveryEditEndsAnAutomaticMerge`, `TestAutomaticMergeDoesNotOutlastAConcurrentDeletion`.
