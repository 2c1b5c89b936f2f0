# Bug 30: a stock peer's resolution became a delete conflict

**Found by** the tester model of clients and connectors, and for the push by the tester model of the remaining leads.

**How it showed.** A conflict that PouchDB or CouchDB had resolved was listed with `delete_conflict`, and the former crew read the new body.

**Cause.** Replicated revisions were judged in arrival order. The tombstone of the losing leaf, if it came first, deleted the document. `_replicate` always sent it
first if the winner had an attachment.

**Fix.** `Handle.Write` applies a document's replicated tombstones after its replicated live revisions. Pull and push copy a tombstone in the same write as
the live leaves or after them, also across batches, and report it as failed while another revision of its document fails.

The same kind of error: deleting one of several live leaves closed an open delete conflict, which a stock client cannot see. It no longer does.

**Tests.** `TestStockResolutionHasOneResultInAnyOrder`, and the three of `internal/couchclient/leaf_order_test.go`.

**Cost.** One more write or request for a batch in which a document has both an attachment and a tombstone.

A stock replicator can also push the tombstone in an earlier request than the winner. Its `_revs_diff` has offered both, which a deletion and a later edit never are.
A server remembers the last 8,192 such offers (`internal/store/offered_leaves.go`), and the winner then reverts what the tombstone did: `TestStockResolutionHasOneResultAcrossRequests`.

That memory ended with a restart, and no other server had it. A tombstone that cancels a document now records the missing revisions of its offer in the version vector,
under the leaf count and the delete conflict counter of that moment (`internal/revtree/split_resolution.go`). The winner then reverts the cancellation on any server that has that state.
If it reaches a server that lacks the tombstone, the merge of the two opens no delete conflict. Any other new leaf or resolution voids the record: `TestOfferedWinnerClosesNoOtherDeleteConflict`.
It costs about 12 bytes, and as many for each recorded revision.

**Left.** The document reads as deleted between the two requests, as in CouchDB. It is listed as a delete conflict if the server restarts between the `_revs_diff` and the tombstone:
`TestStockResolutionHasOneResultAfterALostOffer` is expected to fail. So it is if two servers get one request each before they sync, and the conflict's leaves have different channels.

## In 0.5.0

[Offers](stock-deletions.md) were first kept only in memory, because storing them makes a `_revs_diff` a write. But only an offer with two missing revisions needs it, which takes a conflict.
Those of the last 64 such requests are now metadata, up to 1,024 revisions each, at one fsync per request; that was not timed. `TestStockResolutionHasOneResultAcrossARestart` passes.
Offers beyond those bounds are still lost by a restart. A failover between the offer and the push is open as [bug 1761](bug-1761-ambiguous-stock-pushes.md).
