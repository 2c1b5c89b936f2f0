# Bug 209: one lost photo on a depot stopped every new tablet of 0.2.0 and 0.3.0

**Found by** the third tester model of the operator's tools. The fix of [bug 150](bug-150-incomplete-depot-ends-recovery.md) caused it.

**Cause.** The depot told every client that it was incomplete, and only a tablet of this version serves in spite of that when it is new.

**Fix.** The server does not tell an empty tablet of an earlier release.

**Test.** `TestNewTabletOfAnEarlierReleaseIsNotToldOfAnIncompleteServer`.

**Cost.** None. Such a tablet whose first session is interrupted is no longer empty, and still waits for a complete server: the server cannot tell it from a restored one.
`TestInterruptedNewTabletOfAnEarlierReleaseIsNotToldOfAnIncompleteServer` shows it in the handshake, and is expected to fail.
