# Bug 793: a page of `_changes` over 64 MiB fails every pull from CouchDB

**Found by** a tester model, with `large_feed_page_fails_every_pull.py`.

**How it shows.** With 500 consecutive documents of 3,100 leaves each, every call ends with 502 and copies nothing.

**Cause.** `requestChanges` never shrinks the page, and `exchangeJSON` bounds the whole response.

**Open; no code was tried.**

**Test.** `TestPullReadsAFeedWhoseFullPageExceedsTheResponseLimit` is expected to fail.
