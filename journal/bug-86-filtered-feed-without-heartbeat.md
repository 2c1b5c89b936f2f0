# Bug 86: a filtered feed sent no heartbeat while it scanned

**Found by** the tester model of the clients: 25 s of silence over 400,000 orders, after which CouchDB's replicator timed out.

**Cause.** Only a feed that waits for changes read the heartbeat timer.

**Fix.** Between two pages of a scan, a due heartbeat is sent with the rows found so far.

**Test.** `TestFilteredFeedSendsHeartbeatsWhileItScans`.

**Cost.** None. No attempt failed.
