# Bug 1081: deleting a false conflict undid a merged edit

**Found** by a tester model, with PouchDB, in the fix of [bug 770](bug-770-merge-overrides-stock-resolution.md). A hub merged PouchDB's edit, and the order had 120 further edits at a `revs_limit` of 100, and one real conflict.
PouchDB then showed its own old leaf as a conflict. Its user deleted that leaf and kept the winner. The hub removed the edit from the winner, without a notice.

**Cause.** The tombstone was on a parent of an automatic merge, so it counted as a rejection. Without the real conflict it counts as a deletion.

**Fix.** With history on, a stock tombstone is marked as an overridden deletion if its parent was pruned and precedes a live leaf of its sender. That opens no delete conflict, and is no rejection.
Since [bug 1086](bug-1086-relayed-deletion-is-overridden.md), a server does so only with `auto_merge`.

**Cost.** Bug 770 applies to every later rejection in that document; see [bug 1082](bug-1082-overridden-deletion-becomes-a-rejection.md).

**Test.** `TestDeletionOfAPrunedAncestorIsNoRejection`.
