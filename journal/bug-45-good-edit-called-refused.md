# Bug 45: a good edit was reported as refused

**Found by** the tester models of sync and of the app interfaces.

**Symptom.** `refused` listed allowed edits after a broken connection, during a pause, and after their correction. It also listed those that waited for space on the server.

**Cause.** The immediate retry of a document that needs attestations was stored as a refusal, which a resumed round skipped. Every reason but a transfer counted as a refusal, whichever state it concerned.

**Fix.** That retry stays in transfer. A pause, a search and a full server are pending. So is a document that has changed since the server's answer, which a depot tells its clients too.

**Test.** `TestInterruptedRetryIsNoRefusal`, `TestCorrectedEditIsPending`, `TestCorrectedEditIsPendingBehindACutOffDepot`, `TestEditForAFullHubIsPending`, `TestUploadToAnotherHubReplacesTheDeferralOfAFullOne` and `TestPausedTabletUploadsAnEditWhoseAttachmentItLacks`.

**Cost.** A refused document that is edited again can be discarded only after the next sync.

The helper `push` of the security tests took the first acknowledgement for the refusal. It now answers the retry, and the expected reasons are unchanged.

**In `refused_count`.** The tester model of the fixes of sync found the bug again beyond each list. Edits that waited for a full hub counted as refused beside one real refusal, and so did
corrected edits beyond the 8 KiB of a notice. An acknowledgement and a notice now count the pending documents apart, under one more capability. With an older server,
unlisted documents count as refused only if no listed one is pending. Tests: `TestContinuousLinkRetriesUnlistedDeferrals`, `TestCorrectedEditsBehindACutOffDepotAreNotRefused`.
