# Bug 1882: an old tablet's copy of a handed-over order counts as another creation

**Found by** a tester model, with random moves by tablets of 0.4.0 through cut-off depots. The fix of bug 1441 did not cause it.

**How it shows.** A tablet of 0.4.0 or 0.5.0 creates an order in `c`, hands it over to `a`, and uploads it to a cut-off depot. An old tablet that holds only `a` pulls it there, and syncs with another server that lacks it.
The copy that reaches the hub second goes to the quarantine with its later edits, as another creation of the id. It merges if the carrier also holds `c`.

**Cause.** An old tablet's state has no creation, so each server issues one for its sender. `claimCreation` gives the carrier's only the channels that it may write, and `isSameMigratedCreation` then finds `c` missing from that history.

**Open; no code was tried, for lack of time.** That comparison keeps a crew from reading another's document by creating its id, so a looser one needs evidence such as a writer that both trees share.

**Test.** `TestHandedOverDocumentOfAnOldCarrierIsNoOtherCreation` is expected to fail.
