# Bug 131: after a restore, RxDB overwrites the last copy of an acknowledged edit

**Found by** the tester model of clients and connectors.

**Symptom.** The device's copy reverts to the backup's body, and the edit is not sent again.

**Cause.** RxDB keeps no revision tree. It takes every row of the feed for the newest state, and sends only what was changed locally since its last push.

**Open.** No response makes it send a document again: its push asks the server nothing until the next local change.
A prototype rewrote the server's responses to RxDB 17.6.0:

| Response after the loss | After a sync | After one more edit of the document |
|---|---|---|
| Unchanged | The edit is lost | The new edit is kept |
| The feed omits the older row | The device keeps the edit, and differs from the server without a sign | Both edits are lost: the default handler settles the conflict for the server |
| The same, and `_all_docs` omits the body | The same | The write has no `_rev` and gets a conflict, with the same result |
| The row is a tombstone | The document is deleted, and nothing is sent | |

Accepting the write without `_rev` would overwrite concurrent edits, because the server cannot tell which documents it has lost. A document that is never edited again is never sent,
so a fix needs a change in RxDB or in the app.

**Test.** `TestRxDBKeepsAnEditThatTheServerHasLost` is expected to fail.

**A fail-safe that was not built** (reasoning only), also for bug 132: acknowledge a stock client's write only once a connected second server has it. If that server survives, it returns the
edit to the restored one anyway, so the wait protects only the writes of the last replication delay. With one hub, which is the case of both tests, it protects nothing.
Every stock write would pay a round trip between servers, which at a depot is its slow uplink.

## The fail-safe, checked and built

The source of RxDB 17.6.0 confirms the cause. The push handler of `replication-couchdb` runs only for local writes, and reads the server's state only for those. `persistFromMaster` overwrites
each document that equals its last known server state, and compares no revision heights of the server.

The argument against the fail-safe was wrong, though. "Only the writes of the last replication delay" are all that a fleet with two connected servers loses with one disk, and RxDB has no other copy.

**Fix.** `Node.WaitForSecondCopy` delays the response to a `_bulk_docs` with `new_edits=false` or a `_deleted` member, until a connected peer or upstream has acknowledged those documents' sequences.
After 2 s it answers, and waits no more until that sequence is acknowledged, so a slow uplink costs one timeout and not one for each batch.
It reads the documents' own sequences, because a sender delays a page that has only its peer's changes.

**Cost.** Between two hubs on one machine, a request with one document took 2 to 7 ms. Just after a burst of new sessions it took 250 ms, which is the scan interval of a busy node.
At a depot it adds a round trip of the uplink, which was not measured.

**Tests.** `TestServerWaitsForTheSecondCopyOfAWrite`, `TestSlowUpstreamDelaysOnlyOneWriteUntilItHasCaughtUp`, `TestAcknowledgedWriteOfAReplicatorIsOnASecondServer`.

**No fix** remains for a write that only one server had: with one hub, during a partition, or when all are restored. Refusing such writes would end offline operation, and no response makes RxDB resend.
