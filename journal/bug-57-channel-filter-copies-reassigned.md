# Bug 57: `_replicate` with `channels` copied documents that had left them

**Found by** the tester of sync. An empty target that asked for crew-1 got a reassigned order with its crew-2 body.

**Cause.** A channel's feed keeps an entry for each document that it ever had. Only a subscriber's session turned that into a removal; an ad hoc one sent the state.

**Fix.** An ad hoc sender skips those entries, and reads states within the named channels, so a move between the scan and the read sends nothing either.

**Test.** `TestChannelFilterOmitsReassignedDocuments`.

**Cost.** A target that already holds such a document keeps its last state in the channel, as with a filter of CouchDB. A filtered push does not send an edit that moves a document out of its channels. No attempt failed.

**Changed fault test.** `test/faults/blackbox` required the bug: that a filter passes every document that was ever in its channel. With the same workload, it now requires this of documents in the channel, and the hub to hold every edit that a push may send.
