# Bug 785: overlapping replications with CouchDB abort each other

**Found by** a tester model, with `overlapping_replications_fail.py`.

**How it shows.** One of two equal calls gets 502, "the remote checkpoint changed during the session". CouchDB answers both with 200.

**Cause.** `registerReplication` runs them separately, and `computeCheckpointID` gives them one checkpoint.

**Open; no code was tried.**

**Test.** `TestOverlappingReplicationsSucceed` is expected to fail.
