# Bug 144: an older depot's deletion met an edit without a delete conflict

**Found by** the tester model of the routing fixes.

**How it showed.** A 0.3.0 depot deleted a wide order, pulled the hub's edit, and uploaded both. No node listed a conflict.

**Cause.** That release does not raise the counter for a wide or a carried document, and 0.2.0 never does.

**Fix.** From a sender of an earlier release, a single new tombstone whose parent is an ancestor of the only live leaf opens the delete conflict, as from a stock peer.

The first version had no effect: only the scenario files set the flag of an earlier release. Two tester models found that. A session now sets it.

**Tests.** `TestDeletionThatAnEarlierReleaseHasJoinedIsADeleteConflict`, and the two scenarios of an older depot's tombstone in `testdata/other_writers.txt`. **Cost.** None measured.

**Left.** If the old node has edited the document before it deleted it, the tombstone looks like that of a resolved conflict. Only the old binary knew.
Both histories give the same leaves, paths and counters, so a rule that lists one lists each resolution of an older node too. The scenario `old_deletion_after_edit` is expected to fail.

**Still open, and listed with [bug 29](bug-29-carried-deletion.md).** `docs/limits.md` has the two histories, and `legacy_unrecorded_test.go` checks the results for nodes of 0.2.0.
