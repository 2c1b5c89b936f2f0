# Bug 1312: the hubs refused a depot's answer to an old tablet's move

**Found by** a tester model, in a random test with tablets of 0.4.0 and 0.5.0 on separate processes, and reduced to `1312_old_tablet_unchanged_move.py`.

**How it showed.** An order in two crews had a second leaf in one of them. An old tablet deleted the first leaf, while other nodes edited that leaf and deleted the second.
Through a depot, the deletion stayed in the quarantine as "follows a creation or a move that has not reached this server". The depot differed from the hubs, and the tablet's syncs failed.
No fault was needed. It passed directly with a hub, with a new tablet, and without the edit.

**Cause.** In the old release that deletion is a move. After the merge, the tablet claims a migrated move to the channels that the order already has.
A server issues that, so that the claim is answered, and the result is an ordinary assignment whose source equals its channels.
`issueMoves` on the hub skipped it as a request that changes nothing, so the depot's state stayed ahead of the hub's.

**Fix.** A server issues such a move if its sender holds it as an assignment. The grants are checked as for any move. A request that changes nothing is still skipped.

**Rejected by reasoning.** The depot could keep the move marked as migrated, but it would then follow any assignment instead of its own source.

**Test.** `TestHubConfirmsADepotsAnswerToAMigratedMoveThatChangesNoChannel`.
