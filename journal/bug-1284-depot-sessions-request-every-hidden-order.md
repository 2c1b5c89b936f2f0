# Bug 1284: while a hub is down, each session with a depot requests every hidden order

**Found** by a tester model as a lead, and confirmed by a developer model.

**How it showed.** 2,000 orders leave a crew while one hub is down. Each idle sync of a tablet with its depot then took 90 KB instead of 5.4, until that hub returned.

**Cause.** A depot relays a hub's refusal of a hidden document only to the sessions that request it, so each session requested all of them.

**Fix.** A tablet requests only those that it has edited. For the others, the oldest stands for all, as it does at a hub. Such a sync now takes 5.3 KB. A depot still requests all from another depot, because its clients may have edited them.

**Left.** The queue is in memory and belongs to one upstream epoch, so the first session after a restart of either node requests all.

**Test.** `TestCatchUpAtADepotDoesNotRequestEveryHiddenDocument`.

**A tester model** moved 60 orders away from a tablet behind a depot while a hub was down, two of them edited on the tablet. All returned after the other hub had lost the moves, and both edits reached a hub. The test's earlier case has the same assertions as before.
