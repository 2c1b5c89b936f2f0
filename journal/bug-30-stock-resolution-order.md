# Bug 30: a stock peer's resolution became a delete conflict

**Found by** the tester of clients and connectors, and for the push by the tester of the remaining leads.

**How it showed.** A conflict that PouchDB or CouchDB had resolved was listed with `delete_conflict`, and the former crew read the new body.

**Cause.** Replicated revisions were judged in arrival order. The tombstone of the losing leaf, if it came first, deleted the document. `_replicate` always sent it
first if the winner had an attachment.

**Fix.** `Handle.Write` applies a document's replicated tombstones after its replicated live revisions. Pull and push copy a tombstone in the same write as
the live leaves or after them, also across batches, and report it as failed while another revision of its document fails.

The same kind of error: deleting one of several live leaves closed an open delete conflict, which a stock client cannot see. It no longer does.

**Tests.** `TestStockResolutionHasOneResultInAnyOrder`, and the three of `internal/couchclient/leaf_order_test.go`.

**Cost.** One more write or request for a batch in which a document has both an attachment and a tombstone.

**Left.** A stock replicator that pushes the tombstone in an earlier request than the winner still deletes the document for that interval. Nothing tells that from a deletion
with a concurrent edit, so it is listed as a delete conflict.
