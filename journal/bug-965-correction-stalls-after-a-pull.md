# Bug 965: a depot's edits stayed in the quarantine after it had pulled a winning move

**Found by** a reviewing model, in a run of `TestPromisesUnderFaults` with its default seed. One of three runs failed, on a saturated machine.

**Symptom.** A cut-off depot moved an order to a channel that it does not serve, and back. A tablet's concurrent move won, and left the order in a channel of the depot.
The hubs then refused the depot's state, and every later edit through it, until the order moved again. No disk was lost. On real processes, 50 of 50 such orders stalled.

**Cause.** A hub omits a correction of an overruled move, and recognizes it by the move before it. If the depot pulls before it pushes, the winning final move replaces that one in its state.

**Fix.** A provisional move also counts as a correction if its number follows that of the pushed state's final move. The hub still refuses a push that would change the current assignment.
Omitting a move gives a sender nothing, because it could omit the move itself.

**Cost.** None measured.

**Test.** `TestDepotUploadsItsCorrectionAfterPullingTheWinningMove`.

**Why the routing model missed it.** Its depots cannot write to a document that they do not serve. With that allowed, 22 of 4,000 random histories stalled before the fix, and 4 after it.

**Left, as bug 966.** In those 4, the winning chain of moves has the number and the channels of the move that the depot has corrected, but another source. The correction then appears to continue it.
The hub overrules a correction only if the depot has an equal move. Ignoring the source was rejected on paper: any depot could then claim a source of its own, and defeat a move of a foreign order.
