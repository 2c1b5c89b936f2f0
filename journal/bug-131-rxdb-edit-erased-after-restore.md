# Bug 131: after a restore, RxDB overwrites the last copy of an acknowledged edit

**Found by** the tester of clients and connectors.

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
