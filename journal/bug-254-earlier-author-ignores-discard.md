# Bug 254: a tablet that once edited an order does not follow a discard

**Found by** the tester model of recorded histories. The tablet's own edit was on both hubs. It kept another node's edit that its depot had discarded, and got no later revision.

**Cause.** Only a state without an own edit follows a discard, and that flag never returns.

**Attempt that failed.** The flag was set again whenever a merge left exactly the upstream's state. That passed the test of this bug. But an author whose refused edit the depot
had extended then lost it without an export of its own, and its sync reported success: `TestAuthorKeepsADiscardedEditThatItsDepotHasExtended`.

**Left open.** The tablet would have to know which dots are its own, and which the depot still has. Writer ids are never stored, and a removal has one version vector, so that changes the format and the protocol.
The document is listed under `set_aside`, and a discard on the tablet ends it. `TestEarlierAuthorFollowsADiscard` is expected to fail.

**A move to a channel that the depot lacks.** The tester model of the fix of bug 255 found that a tablet which had only downloaded such a move no longer followed its discard.
It could not tell the move from an edit that the depot only forwards.

**Second attempt, undone.** In 153d3be the removal had a flag if the depot held the document in one of the tablet's channels, and the tablet then followed. Its tester model showed that a tablet
thereby reverted a move that a hub had accepted. That wrong answer is worse than this reported stall: `TestReaderKeepsAnAcceptedMoveThatItsDepotHasDiscarded`.

**Fix.** A tablet now [lists its writer ids](ids-outrank-counters.md), and the removal also has the version vector of the state that the depot has kept. The tablet follows if that proves each of its own entries.
It does not know the ids that it used under 0.4.0, so a document that it has edited only then still needs its own discard. The move to a channel that the depot lacks stays a documented limit, for the reason above.

**Without a subscription.** Every tablet now records which states it has only pulled. By itself that made it follow the discard of a move to a channel that the depot lacks, as `TestDiscardOnADepotReachesItsTablets` showed,
because no channel counts as missing without a subscription. So the removal also has the channels that its sender holds. A state that it pulled under 0.4.0 still needs its own discard.

**Still open, not a limit.** A connected depot could ask its hubs whether their version vectors cover the move, as it does for a document of which it has no record, and pass a negative answer on in the removal.
That was not built. `TestReaderFollowsAConnectedDepotsDiscardOfAMoveOutOfItsChannels` is expected to fail.
