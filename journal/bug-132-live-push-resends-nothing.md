# Bug 132: live stock pushes resent nothing after a restore

**Found by** the tester model of clients and connectors.

**Symptom.** The restored hub had none of the acknowledged orders, even after PouchDB had pushed a later one.

**Cause.** An idle push sends no request, and PouchDB silently creates a checkpoint that it finds missing.

**Fix.** A push that starts reads the missing checkpoint twice before it writes one, and a push that continues reads it once. The server answers that write with 412, and PouchDB starts again from the beginning.
Recognizing the session id was rejected, since the backup may precede the session.

**Tests.** `TestPouchDBPushThatOutlivesItsCheckpointMustRestart`, `TestLivePouchDBPushResendsLostWritesAfterItsNextWrite`.

**Cost.** A push whose first checkpoint follows a restart of the server also starts again once.

**Left.** An idle push of PouchDB or CouchDB resends nothing until its next write or restart, since the server never hears from it. It holds no request open, so no answer can reach it; in a `sync`, a failure of the pull
restarts only the pull, or ends both for good. The writes stay on the device. `TestIdlePouchDBPushResendsLostWrites` is expected to fail.

A prototype failed the pull of a live `sync` of PouchDB 9.0.0: after 503 only the pull restarted, and after 401 both directions ended. Neither resent anything.
A pulled revision does wake the push, so a `sync` resends at the next change in its channels. The server could invent such a revision, but every app would
store and see that document, and a push without a pull would still not get it. That was not built.

**Checked, and the fail-safe.** In PouchDB 9.0.0, `replicate` listens only to `src.changes`, so nothing from the target wakes an idle push.
A server now acknowledges a push once a connected second server has it; see bug 131. The case remains only if every server that had the write has lost it.
