# Bug 786: a disconnection cancels a one-shot replication

**Found by** a tester model, with `disconnect_cancels_one_shot_replication.py`.

**How it shows.** After a timeout of the client or a proxy, the copy stops without a log line or a task. CouchDB finishes it.

**Cause.** `postReplication` runs the replication under the request's context.

**Fix.** The replication runs under a context that is bound to the caller's access, but not to the connection. If the request has ended, the result is logged.
That alone would let a client that repeats its call after each timeout pile up copies, each relay with its own temporary database. So equal requests have one running replication, and share one that is queued behind it.

**Cost.** Equal one-shot calls run one after the other, also between Coppice servers.

**Tests.** `TestOneShotReplicationOutlastsItsClientConnection`, `TestAbandonedReplicationEndsWithItsCredential`, `TestEqualReplicationsShareOneQueuedRun`.

**Tried by a tester model:** a running and a queued call without clients end on cancellation, removal of the user, deletion of the database, going offline and shutdown.
