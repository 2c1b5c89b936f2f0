# Bug 243: the retry of a refused revision ignored the filter

**Found by** the tester model of the APIs. A revision was refused once, and its order then left the filter. The next push to CouchDB with `channels`, or pull with a `selector`, copied it anyway.

**Cause.** Only the feed applied those filters, and a retry copies the current leaves without it. So does a page whose document changes meanwhile.

**Fix.** A push checks the current channels when it reads the document. A pull evaluates the selector for any revision other than the listed one.
If Coppice cannot parse that selector, it leaves the revision to the feed.

**Test.** `TestRetryAppliesTheFilterToALaterRevision`.

**Cost.** None.
