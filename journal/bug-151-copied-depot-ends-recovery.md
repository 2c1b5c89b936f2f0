# Bug 151: a copied depot ended a restored tablet's recovery

**Found by** the tester model of the fix of bug 34. The depot knew that it was a copy and denied no document, but the tablet that completed from it did.

**Cause, fix and cost** are those of [bug 150](bug-150-incomplete-depot-ends-recovery.md).

**Test.** `TestCopiedServerEndsNoRecovery`.
