# Bug 793: a page of `_changes` over 64 MiB fails every pull from CouchDB

**Found by** a tester model, with `large_feed_page_fails_every_pull.py`.

**How it shows.** With 500 consecutive documents of 3,100 leaves each, every call ends with 502 and copies nothing.

**Cause.** `requestChanges` never shrinks the page, and `exchangeJSON` bounds the whole response.

**Fix.** `readChanges` repeats the request with an eighth of the limit, down to one row. `_bulk_get` is asked for at most 5,000 revisions at a time.

**Cost.** The script's 1.55 million leaves take 76 s and a peak of 2 GiB, because eight pages are in flight. Each page that is too large is first read up to 64 MiB. One row of that size, about 1.5 million leaves, still fails the pull.

**Test.** `TestPullReadsAFeedWhoseFullPageExceedsTheResponseLimit`.

**Another tester model** measured that peak again: 1.95 GiB, and all 1.55 million leaves in about 70 s. Near the peak 770 MB were live: 430 MB in the states of wide documents, which their cache keeps up to its budget, and 310 MB in the pages in flight.
The rest is the garbage collector's headroom and other caches. Both parts are bounded, and `docs/limits.md` promises no overall cap, so nothing was changed.
