# Bug 188: a stalled deletion blocked every write without a timeout

**Found by** the third tester model of the operator's tools. The fix of [bug 181](bug-181-stalled-deletion.md) caused it.

**Symptom.** With one `unlink` that did not return, a depot's writes hung after 30 MB. `/_up` stayed 200, and no client failed over.

**Cause.** A flush waited for deletions without a limit.

**Fix.** A flush that waits for deletions for 20 s fails the engine, as every other stalled operation does. A deletion that blocks nothing may take any time.

**Test.** `TestDeletionThatBlocksWritesFailsTheEngine`.

**Attempts.** The first fix restarted the timeout at each completed deletion. Its tester model showed that at 15 s for each, a write still blocked for over 90 s.

**Cost.** A disk that slow fails over.
