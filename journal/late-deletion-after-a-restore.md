# A tombstone that precedes its document is applied late, and is not lost

The script `pouchdb_deletion_refused_and_lost` had failed in 5 of 16 runs. A hub is restored without an order, one PouchDB device pushes its tombstone, and another then the live order.

The hub keeps that tombstone as a pending record. `runPendingReviews` applies it once the order has arrived, but waits `minPendingReviewInterval`, 100 ms, after the review that the tombstone itself has started.
The script syncs twice more without a pause and then reads, so it fails if those syncs end first.

A tester model pushed 200 such pairs over HTTP, half of them concurrently, and killed the hub right after the live order in 8. Every order was deleted, after a median of 97 ms and at most 104 ms.
The script itself passed 80 of 80 runs on a loaded machine, where its syncs take longer, so its failure was not seen again. Nothing was changed.
