# Bug 197: `WaitUntilReady` returned while listings failed with `ErrNotReady`

**Found by** the tester model of the embedded API. The fix of [bug 32](bug-32-recovery-without-documents.md) caused it.

**Cause.** The call read only the verdict, and not whether unrecovered documents refuse listings. So the documented retry loop spun.

**Fix.** It waits for both.

**Test.** `TestDeferredDocumentsStayRefusedAfterARecovery`.

**Cost.** None. No attempt failed.
