# Bug 247: `_replicate` copies no hidden edit that a restored hub refuses (open)

**Found by** the tester of the operator's tools.

**Symptom.** An order was assigned, edited and reassigned after the backup, which lacks the key of its attestation. The hub refuses the edit, and the manual's remedy copies nothing.

**Cause.** Only a link offers hidden documents.

**Why it is open.** No fix was tried. Offering the refused ids in an ad hoc push looks possible. `coppice discard` exports the edit, and `import` stores it on the hub.

**Test.** `TestAdHocPushCopiesAHiddenEditThatARestoredHubRefuses`, which is expected to fail.
