# Bug 67: a 0.2.0 server's move was ignored

**Found by** the tester model of mixed fleets.

**How it showed.** A move on a 0.2.0 hub or depot had no effect during a delete conflict, after an overruled move, or beside a concurrent edit.

**Cause.** In those states the register routes the document, and an old server does not write it.

**Fix.** A move to a new channel is now evident from the [marks](bug-63-stale-register.md) of the assignment.

**Tests.** `testdata/other_writers.txt`. **Cost.** That of the marks.

A return to a former channel is evident from the [assigning revision](bug-68-old-tablet-moves.md), or if it extends the assigned leaf, which also covers an assignment by 0.3.0.

**Left.** If an earlier release made the assignment, no assigning revision is recorded. An old server's return to a former channel then loses to a concurrent edit.
The scenario `old_server_return_after_unrecorded_revision` is expected to fail. Recording the revision when an upgraded node enters the move passed it, but caused a leak: the old server
also stores the former crew's next write on its own handover, which then took the order back with the new crew's edit. Both give the same tree, and only the old server knew the author.

A tester model of this fix found that it misrouted one case that 0.3.0 had right. A tombstone names no channel, so a document that an old server had deleted went to the channels that
are new since the assignment, even if the server had moved it back or had only added them. A plain move and a deletion leave the same state, so no rule can route the tombstone itself.
It is now [unrouted](bug-169-former-crew-adopts-tombstone.md), and the edit that forks last from its path decides. An edit in the former channels that does not extend the tombstone's
parent proves nothing, and no crew reads it until a later edit or a resolution. The three scenarios from "An old hub moves a dispatched document away and back" on show that.

**Still open.** `docs/limits.md` has the two histories, and `legacy_unrecorded_test.go` checks the results for nodes of 0.2.0. `TestUnrecordedReturnHoldsAfterAnUnrecordedMove` is expected to fail.
