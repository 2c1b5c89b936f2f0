# Bug 787: recreating the local database ends a continuous replication

**Found by** a tester model, with `recreated_database_ends_continuous_replication.py`.

**How it shows.** Without `create_target`, the replication ends with one warning, and the new database receives nothing.

**Cause.** `runContinuousReplication` takes `store.ErrDatabaseNotFound` for a permanent error. Its comment intends that, but the manual promised a resumption.

**Fix.** A missing local database is retried like a missing remote one, and the task shows the error.

**Cost.** Deleting a database no longer removes its continuous replications. They must be cancelled.

**Test.** `TestContinuousReplicationResumesAfterItsLocalDatabaseIsRecreated`.

**Tried by a tester model:** a pull, a push, a local and a relayed replication resume after either database is recreated.
