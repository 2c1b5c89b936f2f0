# Bug 779: one forbidden attachment stops a pull from CouchDB

**Found by** a tester model, with `forbidden_attachment_stops_pull.py`.

**How it shows.** A proxy answers 403 for one attachment. Each call ends with 403, and 499 of 6,001 documents arrive.

**Cause.** `downloadAttachment` makes only 404 and 500 the failure of one revision.

**Fix.** The lists of statuses are gone, in both directions. `retryTransfer` decides whose failure an error of one revision's request is: after each failed attempt it requests the database.
If that answers, the revision is set aside, at once for a permanent status, after two attempts for 500 and after five for another temporary error. If it does not, the session ends as before.
So a reset or a 502 for one attachment, which also ended every call, no longer does. A `_bulk_get` that gets 413 is split.

**Cost.** One more request for each failed attempt. An attachment that always gets a temporary error holds one of the eight transfers for 1.5 to 3 s.

**Tests.** `TestPullContinuesAfterAForbiddenAttachment`, `TestFailingTransferIsSetAsideAndRetriedByTheNextCall`, `TestTemporaryTransferErrorSetsNothingAside`, `TestFailureOfTheWholeServerSetsNoTransferAside`, `TestPullSplitsARequestThatIsTooLarge`.

**Tried by a tester model** against CouchDB 3.3.1, which found bugs [1370](bug-1370-damaged-body-blocks-its-shard.md), [1371](bug-1371-proxy-refuses-one-document.md) and [1372](bug-1372-attachment-retries-hold-back-the-feed.md).
