# Bug 57: `_replicate` with `channels` copied documents that had left them

**Found by** the tester model of sync. An empty target that asked for crew-1 got a reassigned order with its crew-2 body.

**Cause.** A channel's feed keeps an entry for each document that it ever had. Only a subscriber's session turned that into a removal; an ad hoc one sent the state.

**Fix.** An ad hoc sender skips those entries, and reads states within the named channels, so a move between the scan and the read sends nothing either.

**Test.** `TestChannelFilterOmitsReassignedDocuments`.

**Cost.** A target that already holds such a document keeps its last state in the channel, as with a filter of CouchDB. A filtered push does not send an edit that moves a document out of its channels. No attempt failed.

**Changed fault test.** `test/faults/blackbox` required the bug: that a filter passes every document that was ever in its channel. A first replacement was weaker: it
trusted the product's feed for reassigned documents, compared nothing if a document was neither pulled nor pushed, and did not require an omission. With the same workload:

- The model bounds each document's crew by itself: a reassignment overrules those that its writer is known to have held. The feed must agree, and decides only between concurrent ones.
- Every read of a filtered replica reports a leaf that only a state outside the filter can have brought.
- At the end, each crew's channel is copied into a new database. Each document must arrive whole in one, and in none that the model excludes.
- What the filters have held back is then copied without them, and every document on every replica must have exactly the hub's leaves, as at first.
