# Bug 786: a disconnection cancels a one-shot replication

**Found by** a tester model, with `disconnect_cancels_one_shot_replication.py`.

**How it shows.** After a timeout of the client or a proxy, the copy stops without a log line or a task. CouchDB finishes it.

**Cause.** `postReplication` runs the replication under the request's context.

**Open; no code was tried.**

**Test.** `TestOneShotReplicationOutlastsItsClientConnection` is expected to fail.
