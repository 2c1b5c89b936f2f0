# Bug 1630: a proxy that refuses the reads of one document ends every `_replicate`

**Found by** a tester model, from a lead of [bug 1371](bug-1371-proxy-refuses-one-document.md). A proxy in front of CouchDB answers 403 or 406 to each request that contains the id `order-1' or '1'='1`, as a web application firewall does, or 500 to its `_bulk_get`.

**How it shows.** Each push and pull ends with an error, and copies none of 21 documents.

**Cause.** Only `_bulk_docs` was bisected after those statuses.

**Fix.** `sendBulkRequest` holds the rule for all three bulk requests: an item is the cause if the same request without items succeeds, and a request with one item must fail twice.
The other 20 documents arrive, and the next call retries the one.

**Not changed.** A 500 for a `_revs_diff` still ends the call with that error, and so does one for a `_bulk_get` of a check for a rollback. Those checks would otherwise pass during the outage of a shard.
Such a call loses nothing. No server or stock proxy is known to give that status for one id.

**Cost.** A source that denies `_revs_diff` gets one more request for each page. A rollback that affects only the refused document is not detected by `_revs_diff`.

**Tests.** `TestDocumentWhoseIDAProxyRefusesIsSetAside`, `TestPullIsolatesARevisionThatFailsItsWholeRequest` and `TestRefusalOfEveryBulkReadSetsNothingAside`.
In six runs of twelve rounds, with random refusals and errors, a pull and a push gave the leaves, conflicts and channels of a copy without faults.
A second tester model found `TestPushIsolatesARevisionThatAProxyRefuses` unchanged in its requests and assertions.
