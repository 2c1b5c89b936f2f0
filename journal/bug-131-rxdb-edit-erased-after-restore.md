# Bug 131: after a restore, RxDB overwrites the last copy of an acknowledged edit

**Found by** the tester of clients and connectors.

**Symptom.** The device's copy reverts to the backup's body, and the edit is not sent again.

**Cause.** RxDB keeps no revision tree. It takes every row of the feed for the newest state, and sends only what was changed locally since its last push.

**Open.** No response makes it send a document again: its push asks the server nothing until the next local change.
Resuming the feed at the end of the backup, instead of its start, would keep the device's copy until then. But that push would meet the older body as a conflict, which RxDB's default handler
settles for the server, and other clients would miss entries that the lost ones had replaced. So it was not built. Refusing the pull would keep the copy too, but only until the app resets the replication, whose push then loses the same conflict.
RxDB finds that conflict on the device, from `_all_docs`, so the server never receives the lost body. A fix needs a change in RxDB or in the app.

**Test.** `TestRxDBKeepsAnEditThatTheServerHasLost` is expected to fail.
