# Bug 785: overlapping replications with CouchDB abort each other

**Found by** a tester model, with `overlapping_replications_fail.py`.

**How it shows.** One of two equal calls gets 502, "the remote checkpoint changed during the session". CouchDB answers both with 200.

**Cause.** `registerReplication` runs them separately, and `computeCheckpointID` gives them one checkpoint.

**Fix.** `SessionLocks` lets one session at a time use a checkpoint. A continuous replication has the same checkpoint as its one-shot form and never finishes, so it yields to a one-shot session and then resumes.

**Rejected.** Joining the running call, as CouchDB does: it may have read the end of the feed before the later call began, which breaks the guarantee of a successful call. A second checkpoint for the later call: it would read the whole feed.

**Cost.** The later call waits. A continuous session that yields repeats its work since the last checkpoint.

**Tests.** `TestOverlappingReplicationsSucceed`, `TestOneShotReplicationPreemptsAContinuousOne`.
