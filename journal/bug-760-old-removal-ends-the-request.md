# Bug 760: a tablet behind two depots keeps a moved order

**Found** by CI, in `TestTabletBehindTwoDepotsDropsAnOrderAfterItsLateEdit`. With the race detector on a busy machine it failed 7 of about 110 runs.

**Wrong guess.** The edit was thought to arrive after both depots had dropped the order. That order passes: `tablet_behind_two_depots_keeps_moved_order.py` does too.

**Cause.** An in-process fleet with random read delays failed 5 of 800 runs, and a trace of every merge showed one sequence.
The lower depot has only hidden the order. It forwards the edit, learns that the hubs hold it, and marks the order with the edit's version vector.
The upper depot has not yet received the hub's new removal, and answers with its old, confirmed one. `storeRemoval` dropped the order and cleared the marker.
A feed brings no removal to a node without the document, so the lower depot never got one that covers the edit, and neither did the tablet.

**Fix.** Two of the four paths to an eviction marker checked that it covers the announced edits. `updateRemovalRequest` now does so for all. 2,000 runs of the same fleet pass.

**Cost.** If a restored hub has lost a state that it had announced, the marker stays, and costs one request for each round of retries.

**Tests.** `TestOldRemovalKeepsTheRequestForAForwardedEdit` fails without the fix for a hidden, a dropped and an unknown document.
`TestTabletBehindTwoDepotsDropsAnOrderAtAnyTimeOfItsEdit` varies the time of the edit.
