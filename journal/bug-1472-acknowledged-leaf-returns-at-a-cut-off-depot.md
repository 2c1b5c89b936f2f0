# Bug 1472: a tablet's acknowledged leaf returns as a conflict at a cut-off depot

**Found by** seed 812000084 of the simulation. The hub's restore in that seed is not needed.

**How it shows.** A tablet uploads a leaf, and the hub extends it past `revs_limit`. Another tablet carries that state to a cut-off depot, without the fingerprints of the pruned ids.
The first tablet then edits *another* leaf of the document, and pushes to that depot. The depot keeps the old leaf as a conflict, and raises the alarm for a counter that covers an unacknowledged edit. No edit is lost.

**Cause.** `isUnacknowledged` knows only the document's sequence. While any change of a document is unacknowledged, so is each leaf that has only the tablet's own dots.

**Open.** A fix needs the acknowledged counter of each own writer for each document, which no tablet stores. A wrong one would let a defective counter erase an edit ([ids outrank counters](ids-outrank-counters.md)). None was tried.

**Test.** `TestEditOfAnotherLeafRevivesNoAcknowledgedLeafAtACutOffDepot`, an expected failure.
