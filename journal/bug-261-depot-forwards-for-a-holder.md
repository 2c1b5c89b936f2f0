# Bug 261: a hub refused a depot that forwarded for the holder of an unseen revision

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** A depot's syncs failed for good. Either a roaming PouchDB device had pushed a migrated order to it, or a PouchDB handover had reached the hub before the depot's creation of the order.

**Cause.** A depot adopted only channels that it reads. Only a trusted stock peer's skipped revisions counted as unseen.

**Fix.** A depot that reads none of the channels adopts those of its client, whose grants it has checked. A hub also records unseen revisions for a new document whose sender may have held it in another channel.

A device that created an order and handed it over before its first push was refused its later edits for the same reason. The hub now records it as a holder; see bug 285.
Counting the handover itself as unseen was rejected, because every reader has that id: `TestReaderGainsNoWriteAccessToAHandedOverOrderThroughADepot`.

**Tests.** `TestStockDeviceEditsAnOrderThatItCreatedAndHandedOverOffline`, `TestForeignDepotForwardsForAHolderOfAMigratedDocument`, `TestHubAcceptsACreationAfterItsStockHandover`, `TestCreationWithoutAHandoverGrantHasNoUnseenRevision`.

**Cost.** A credential that knows the id of an unseen revision can add a branch through any depot, and not only through its own. A live document's readers do not change.

**Left.** The handover can reach the hub through another depot first. That depot cannot tell a new document from one that it lacks, so its record would
open the whole path of a known document to adoption. `TestHubAcceptsACreationAfterItsStockHandoverAtAnotherDepot` is expected to fail.

**Also left.** A creator that reads the new crew's channel is probably not recorded, so the hubs refuse its taking the order back through a depot. No fix was tried.
