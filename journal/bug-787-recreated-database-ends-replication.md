# Bug 787: recreating the local database ends a continuous replication

**Found by** a tester model, with `recreated_database_ends_continuous_replication.py`.

**How it shows.** Without `create_target`, the replication ends with one warning, and the new database receives nothing.

**Cause.** `runContinuousReplication` takes `store.ErrDatabaseNotFound` for a permanent error. Its comment intends that, but the manual promised a resumption.

**Open; no code was tried.**

**Test.** `TestContinuousReplicationResumesAfterItsLocalDatabaseIsRecreated` is expected to fail.
