# Bug 216: a repeated creation over a hidden order was not stored

**Found by** the tester model of the fix of bug 191.

**Symptom.** A former crew created a hidden order again, the dispatcher resolved that, and the crew wrote the same content once more. The reply named the superseded branch.

**Cause.** A repeated request reused the leaf of the first. A hidden state receives no later revision, so that leaf may be superseded.

**Fix.** Each creation over a hidden or dropped document takes a new branch id.

**Test.** `TestRepeatedCreationOverAHiddenDocumentIsAnotherBranch`. **Cost.** A request that is repeated after a lost reply adds a second branch.
