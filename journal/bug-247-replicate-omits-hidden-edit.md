# Bug 247: `_replicate` copies no hidden edit that a restored hub refuses

**Found by** the tester model of the operator's tools.

**Symptom.** An order was assigned, edited and reassigned after the backup, which lacks the key of its attestation. The hub refuses the edit, and the manual's remedy copies nothing.

**Cause.** Only a link offers hidden documents.

**Fix.** A one-shot push without filters to a hub runs a second session, for the hidden documents that the node's link lists as refused.
Offering every hidden document was rejected on paper: a copy of a database would gain documents that its source does not show.

**Test.** `TestAdHocPushCopiesAHiddenEditThatARestoredHubRefuses`.

**Cost.** One more connection in such a push.
