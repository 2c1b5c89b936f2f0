# Bug 28: the routing rules skipped wide documents

**Found by** the tester models of access control, of client histories and of mixed fleets.

**How it showed.** After 16 resolved conflicts or 128 writer ids, an offline deletion vanished without a delete conflict, a cancelled order
returned to its former crew, a tablet's correction of its own move was overruled, and a tablet kept an edit that its depot had discarded.

**Cause.** A wide document travels as the difference from the receiver's sketch. The rules either returned early for it, or read its few version vector
entries as the sender's register. In the other direction, a server read a sketch as an empty version vector. The model and the scenario files used whole transfers only.

**Fix.** `State.CompleteTransfer` rebuilds the sender's version vector and leaf headers from the receiver's state and its undo log, before any rule or
grant check reads them. Every `IsWhole` and `isPartial` case is gone. A server that needs the requester's version vector (a discard, a removal without a grant)
refuses the sketch, and the requester repeats with a leaf list. It does so for an absent id too, so the refusal reveals nothing. A former holder gets a leaf list, not a sketch.

**Tests.** `TestScenarios` runs every scenario narrow, wide, and wide with pruned paths. The model runs a third more histories with a wide document, which is also the first document in half of
the simulation's reassignment seeds. The `...AtAnyWidth` tests of `internal/store`, and `TestCompletedDifferenceDescribesTheSender`.

**Cost.** A merge of a difference takes time linear in the leaves and writers. A wide document that a depot has discarded takes one more round trip and a leaf list in each pull from it.

A review of the code suggested that a one-shot client which may still read a wide document, but does not subscribe to its new channel, keeps a stale depot's copy for one more sync.
That did not occur with 20 or 2,500 documents, nor on a slow link, so nothing was changed. `TestOneSyncRemovesEveryStaleWideDocument` keeps the case.
