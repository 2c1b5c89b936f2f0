# Bug 1220: a 429 or 500 ended RxDB's live pull

**Found** as a lead by a tester model, and confirmed on processes with RxDB 17.6.0: another client's failed logins made the device's long poll get 429.
RxDB had an unhandled `TypeError`, and got no later order.

**Cause.** The fix of [bug 134](bug-134-outage-ends-rxdb-pull.md) sent only a 503 as text. RxDB takes any JSON for a feed.

**Fix.** `sendError` sends a long poll with documents every error that may be temporary as text: 429, and 500 and above except 501. The same run then delivers the later order.

**Cost.** Those errors have no JSON body. A 401, 403 or 404 keeps it, because applications act on those, and it ends RxDB's pull as it does with CouchDB.

**Test.** `TestThrottledLongPollWithDocumentsIsNotJSON`.
