# Bug 77: one document stopped a whole `_replicate`, or was never retried

**Found by** the tester models of the clients, of sync and of the known limits.

| Trigger | Cause | Fix |
|---|---|---|
| A validation function throws an object | `reason` was decoded as a string | Any JSON value is accepted |
| It throws an error for a document with a photo | Every 500 counted as transient | A second 500 for one revision or attachment is that revision's failure |
| An attachment is not valid gzip | The decoder's error counted as the network's | It is a failure of the revision if the response itself was read without error |
| A body above 64 MiB | It ended the whole `_bulk_get` | It is a failure, and the rest is requested again |
| A deferred document in a relay | The pull's error cancelled the push | The push runs first |
| A refusal in a continuous replication | Only a new session retried it | A session with failures restarts after 30 s, or ten times its catch-up, up to an hour |

**Tests.** `TestOneFailingDocumentHoldsUpNoOther`, `TestDeferredDocumentHoldsUpNoOtherDocumentOrFilter`, `TestContinuousPushRetriesARefusal`.

**Cost.** A server that answers 500 to everything but the checkpoints yields failures, which the next call retries, instead of an error.

**CouchDB's replicator.** If a document is reassigned between the feed and the fetch, it got "missing" and ended with `missing_doc`.

| Answer to `open_revs` | Outcome |
|---|---|
| No part at all | Tried: CouchDB 3.3.1 repeats the request with a growing delay |
| The last readable leaf | Needs superseded bodies, and serves a former reader |
| An empty body under the listed id | A second content for that revision |
| A local document in its place | Tried and undone: the replicator goes on, but so skips for good what a lagging server lacks (bug 227) |
| The same, only for a revision that this server has superseded | Chosen. The server that listed it gets the descendant too, and lists that if the reader may have it |

Tests: `TestCouchDBReplicatorCanSkipAReassignedDocument`, and `TestCouchDBReplicatorSkipsADocumentThatIsReassignedMeanwhile` with CouchDB itself.
Cost: the target gets one local document, and a former reader can learn that a revision has a descendant.

**The other leaf.** A leaf that the reassignment has not replaced cannot be skipped: another server may have listed it after the document's
return, and would not list it again. The server instead remembers, in memory and for ten minutes, the leaves that it has listed to that credential, and
serves exactly those. The reader was entitled to them when they were listed, so it learns no later body.

**Counted twice.** The tester model of the APIs saw a failing document twice in `doc_write_failures` after an edit, since the retry and the feed both listed it.
A revision now counts once: `TestPushCountsAnEditedFailingDocumentOnce`.
