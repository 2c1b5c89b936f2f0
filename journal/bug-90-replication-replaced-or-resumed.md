# Bug 90: a continuous `_replicate` was replaced silently, or resumed after it was cancelled

**Found by** the testers of the clients and of the known limits.

**Replaced.** The id of a replication omits credentials, so that a new password replaces the old. But a credential selects the documents, and a second one ended the first
replication. A request under another user or credential name now gets 409. Adding the name to the id would have changed the ids that clients have stored,
and broken a cancellation without credentials. Test: `TestContinuousReplicationIsNotReplacedByAnotherCredential`. Cost: to change the name, cancel first.

**Open.** A block-level restore keeps the identity of the directory, so a replication that was cancelled after the snapshot runs again.
`TestBlockRestoreDoesNotResumeACancelledReplication` is expected to fail. Untried: suspend it when the target has seen a later state of the source. If the target has seen
nothing since the snapshot, no evidence exists.
