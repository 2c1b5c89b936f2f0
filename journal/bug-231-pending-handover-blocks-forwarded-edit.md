# Bug 231: a pending handover blocked a forwarded edit

**Found by** the tester of the fix of bug 14, which caused it.

**Symptom.** A roaming stock device pushed an edit and a handover to a depot. The hub refused both, and the depot's sync failed.

**Cause.** Once the depot had applied the edit, its own history admitted the handover. A depot may add no channel to a document that it could never read.

**Fix.** A pending revision adds no channel to a document that the node only forwards. It stays pending.

**Test.** `TestPendingHandoverBlocksNoForwardedEdit`. **Cost.** None.
