# Bug 778: one unreadable photo stalls a push to CouchDB while the bucket is down

**Found by** a tester model, with `bucket_outage_stalls_push_to_couchdb.py`.

**How it shows.** Each call ends with 503, and CouchDB stays at 3,999 of 6,000 orders without a photo.

**Cause.** `sendBatch` makes damaged or missing content the failure of one revision, but not `blob.ErrUnavailable` or `store.ErrNotDownloaded`.

**Open; no code was tried.**

**Test.** `TestPushContinuesAfterAnAttachmentInAnUnavailableBucket` is expected to fail.
