# Bug 231: a pending handover blocked a forwarded edit

**Found by** the tester model of the fix of bug 14, which caused it.

**Symptom.** A roaming stock device pushed an edit and a handover to a depot. The hub refused both, and the depot's sync failed.

**Cause.** Once the depot had applied the edit, its own history admitted the handover. A depot may add no channel to a document that it could never read.

**Fix.** A pending revision adds no channel to a document that the node only forwards. It stays pending.

**Test.** `TestPendingHandoverBlocksNoForwardedEdit`. **Cost.** None.

The next tester model sent the handover in a later request. Once the upstream has removed the document, that is pending too: `TestLaterHandoverFailsNoUploadOfAHiddenDocument`.
It is applied if the upstream answers that the depot may forward it. A hub of 0.3.0 gives no such answer.

**Left.** Before the removal, the depot accepts the handover, and the hub refuses the document until the device itself syncs with a hub. The depot cannot tell then whether the hub
has the document, and a refusal would lose the handover of an order that the device has created. `TestLaterHandoverFailsNoUploadOfAVisibleDocument` is expected to fail.

**Tried.** The hub accepted any depot's transfer that shares a revision, with its new channels unconfirmed. That test passed, but the handover never moved the order, even after the device had synced with the hub.
`TestReaderGainsNoWriteAccessToAHandedOverOrderThroughADepot` failed too. The stall is safer.
