# Bug 90: a continuous `_replicate` was replaced silently, or resumed after it was cancelled

**Found by** the tester models of the clients and of the known limits.

**Replaced.** The id of a replication omits credentials, so that a new password replaces the old. But a credential selects the documents, and a second one ended the first
replication. A request under another user or credential name now gets 409. Adding the name to the id would have changed the ids that clients have stored,
and broken a cancellation without credentials. Test: `TestContinuousReplicationIsNotReplacedByAnotherCredential`. Cost: to change the name, cancel first.

**Resumed.** A block-level restore keeps the identity of the directory, so a replication that was cancelled after the snapshot ran again. The evidence must be outside that disk.
A stored request now has a nonce, a cancellation writes a local document with it to each remote endpoint, and a replication that finds it when it resumes is suspended.
Suspending it whenever the target has seen a later state of the source was rejected: CouchDB and an idle target give no such evidence.

A cancellation on a clone of the volume would suspend the original at its next start. So a running replication deletes its marker, within 5 minutes.

**Tests.** `TestBlockRestoreDoesNotResumeACancelledReplication`, `TestCancellationOnACloneDoesNotSuspendTheRunningOriginal`.

**Cost.** A cancellation waits up to 3 s for each remote endpoint, and leaves a local document there. One more request at each start, and every 5 minutes.

**An unreachable server, and requests of 0.3.0.** The write that deletes a request now also stores its markers, which the node retries for 30 days, across restarts.
A request without a nonce derives one from its id and the directory's, which every snapshot shares. Tests: `TestCancellationReachesATargetThatWasDown`,
`TestPendingCancellationSurvivesARestart`, `TestBlockRestoreKeepsTheCancellationOfARequestWithoutANonce`. Cost: the credential stays stored until then, with a request every 5 minutes.

**Left.** If the server refuses the marker, or the snapshot returns before it is reachable again, nothing outside the lost disk has changed. Neither has it if both databases are local.
The node then has the inputs of a plain restart, so no fix is possible while replications resume after one.
`TestBlockRestoreKeepsACancellationThatTheTargetMissed` and `TestBlockRestoreKeepsACancellationBetweenLocalDatabases` are expected to fail.
