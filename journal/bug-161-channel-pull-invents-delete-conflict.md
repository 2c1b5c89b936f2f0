# Bug 161: pulls by channel invented a delete conflict

**Found by** the second tester model of clients and connectors.

**Symptom.** With one `_replicate` for each crew, an order that was reassigned and resolved in CouchDB got a delete conflict. Its former crew read the new body.

**Cause.** The filter passes every tombstone, but not the winner in another channel. Alone, the tombstone deleted the order.

**Fix.** The pull asks the source for the winner of a document of which it has only tombstones. If that is live, and no live leaf would remain here, it omits them.
The pull that copies the winner lists them again.

**Tests.** `TestChannelPullCopiesADeletionButNoTombstoneWithoutItsWinner`.

**Cost.** With `channels`, one more `_bulk_get` for each batch that has such tombstones.
