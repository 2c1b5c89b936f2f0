# Bug 778: one unreadable photo stalls a push to CouchDB while the bucket is down

**Found by** a tester model, with `bucket_outage_stalls_push_to_couchdb.py`.

**How it shows.** Each call ends with 503, and CouchDB stays at 3,999 of 6,000 orders without a photo.

**Cause.** `sendBatch` makes damaged or missing content the failure of one revision, but not `blob.ErrUnavailable` or `store.ErrNotDownloaded`.

**Fix.** Both errors now fail only that revision. The result names it, and the next call or a continuous replication retries it.

**Test.** `TestPushContinuesAfterAnAttachmentInAnUnavailableBucket`. The script passes with CouchDB 3.3.1, which gets all 6,000 orders.
