# Bug 186: a test of the credentials' catch-up failed in half of its runs

**Found by** `TestEmptyServerRestartedBeforeItsFirstSyncRefusesRevokedTokens`, after the fix of [bug 46](bug-46-status-claims-too-much.md).

**Cause.** The test's link charges one second for each read, and a frame takes two reads. So each `SendTime` of 20 bytes cost as much as a page of
offers: about 22 of 77 frames, which took the catch-up past the test's 3 minutes. Every answer was right. A real link charges for bytes.

**Attempts.** A read buffer of 128 bytes passed the test, but only by making every such link faster, and three other tests rely on their speed.
Sending fewer send times would save under 25 s, and make `last_complete` older.

**Fix.** The test was wrong. Its link now charges nothing for a `SendTime` and as much as before for every other frame. It runs with and without send times, under the same 3 minutes.
A limit of 4 minutes came first, and a review found it weaker.

**Cost.** None.
