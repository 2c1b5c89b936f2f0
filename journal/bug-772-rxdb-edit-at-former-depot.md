# Bug 772: RxDB's edit through its former depot goes to the quarantine

**Found** by a tester model, without a fault. An order was created in another channel, and had left the crew. RxDB's offline edit reached the hubs as "another document", and the depot showed it to the former crew.

**Cause.** RxDB omits the parent of a document that it cannot read. On a dropped id that write succeeded as a creation, so the handling of refused edits without a history never ran.

**Fix.** The depot forwards such an edit as a replicated root in a pending record, which the hubs judge by the author's grants. A record now keeps `IsDeletedAtSource`, so a deletion is listed too.

**The first version lost an edit.** Its root had the id of the content, so that a repeated request would add nothing. A tester model restored the order's first content, and the hub took that root for a known ancestor.
The id is now partly random. A request that RxDB repeats after a lost reply can therefore add an equal leaf.

**Tests.** `TestEditWithoutAHistoryPassesADepotThatHasDroppedTheDocument`, `TestEditWithoutAHistoryThatEqualsTheCreationIsKept`.
