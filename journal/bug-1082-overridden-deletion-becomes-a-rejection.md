# Bug 1082: an overridden deletion came back as a conflict

**Found** by a tester model, on processes, in the fix of [bug 770](bug-770-merge-overrides-stock-resolution.md). A tablet deleted both leaves of a conflict that a hub had merged, and a dispatcher resolved the delete conflict by keeping the edit.
After the document's next tombstone, the hub added a live leaf with old content.

**Cause.** Only the last tombstone of a deletion has a mark. Once the delete conflict had ended, the first counted as a rejection.

**Fix.** A document with an overridden deletion has no rejections.

**Cost.** Bug 770 applies to every later rejection in that document.

**Test.** `TestFirstTombstoneOfAnOverriddenDeletionIsNoRejection`.
