# Bug 143: an older depot's handover also went to the overruled crew

**Found by** the tester model of the routing fixes. The [ranks](bug-61-overruled-entries.md) made it reachable.

**How it showed.** A 0.3.0 depot handed an order to a former channel, and pulled the hub's restatement before it uploaded. The hub then routed the order to that channel and to an overruled depot's.

**Cause.** The hub derived the move from every live leaf outside the assigned channels, including the overruled one that it already had.

**Fix.** A leaf that the receiver has outside the current channels, or its descendant, is no move.

**Test.** The scenario "An older depot joins its handover" in `testdata/other_writers.txt`. **Cost.** None measured.
