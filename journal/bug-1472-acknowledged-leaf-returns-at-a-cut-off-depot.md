# Bug 1472: a tablet's acknowledged leaf returns as a conflict at a cut-off depot

**Found by** seed 812000084 of the simulation. The hub's restore in that seed is not needed.

**How it shows.** A tablet uploads a leaf, and the hub extends it past `revs_limit`. Another tablet carries that state to a cut-off depot, without the fingerprints of the pruned ids.
The first tablet then edits *another* leaf of the document, and pushes to that depot. The depot keeps the old leaf as a conflict, and raises the alarm for a counter that covers an unacknowledged edit. No edit is lost.

**Cause.** `isUnacknowledged` knows only the document's sequence. While any change of a document is unacknowledged, so is each leaf that has only the tablet's own dots.

**Fix.** At the first change after an acknowledgement, a tablet stores the counters that its own writers had, if the document has several leaves. A leaf that they cover is acknowledged.
The value is written only when `isUnacknowledged` would have been false for every leaf, so it unprotects no leaf that was always protected. Its loss only restores the earlier behaviour.

**Rejected by reasoning.** A leaf's stamp and the record's fork need no new key, but compare an old sequence with the acknowledged one. The feed has only a document's latest entry,
so an acknowledgement can pass the sequence of an edit that was never offered. A wrong answer would let a defective counter erase that edit ([ids outrank counters](ids-outrank-counters.md)).

**Cost.** One small key on a tablet for each document with several leaves that it has edited, until it drops that document. A tablet that has missed the acknowledgement keeps the leaf, as before.

**Result.** On separate processes, with the default `revs_limit`, the depot had leaves of generations 1022, 2 and 2 before, and 1022 and 2 after, also across a restart of the tablet.

**Tests.** `TestEditOfAnotherLeafRevivesNoAcknowledgedLeafAtACutOffDepot` and `TestOnlyAnAcknowledgementOfTheDocumentCoversItsLeaves`.

**A seed with the same alarm.** Seed 943001696 raised it with and without this fix. That was [bug 1696](bug-1696-tablet-probes-no-leaf.md).
