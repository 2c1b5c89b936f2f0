# Bug 198: a tablet refused to create an id that its first sync had deferred

**Found by** the tester model of the embedded API. The fix of [bug 32](bug-32-recovery-without-documents.md) caused it.

**Cause.** Every write of an unrecovered id was refused, although a creation on a tablet never fails with `ErrNotReady`.

**Fix.** A tablet accepts the creation, which later becomes a conflict, and serves what it has stored since. A server still answers 503, since its client can fail over.

**Test.** `TestOnlyATabletCreatesAnUnrecoveredDocument`. It replaces an assertion of `TestDeferredDocumentsStayRefusedAfterARecovery` that contradicted the promise.

**Cost.** None. No attempt failed.
