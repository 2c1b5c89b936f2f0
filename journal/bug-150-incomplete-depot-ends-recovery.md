# Bug 150: an incomplete depot ended a restored tablet's recovery

**Found by** the tester model of the fix of bug 32. A depot that answered 503 for documents that it had not recovered let a restored tablet complete, and the tablet then denied its own write.

**Cause.** Only a hub told anybody that it was incomplete, and only other hubs.

**Fix.** Every server that knows that it may lack documents announces an incomplete coverage to every client. The client syncs, but its recovery goes on. A tablet with an empty disk still completes: it cannot be told from a new one, and one lost photo must not stop all new tablets.

**Test.** `TestServerWithUnrecoveredDocumentsEndsNoRecovery`.

**Cost.** Availability: a restored node, or an empty server, waits until one of its servers is complete or overridden. No attempt failed.
