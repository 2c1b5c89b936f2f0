# Bug 207: a new password or token still discarded pending revisions

**Found by** a developer model, from a lead of the review of [bug 164](bug-164-password-change-discards-pending-revisions.md). It was shown by a unit test only.

**Symptom.** A stock device's revision that waited for its document was never applied, although its writer had lost no access.

**Cause.** A depot can receive a revocation before the record of the new password or token, and took that state for a removal. A replacement was also
recognized only by its former grants, of which it has none if the grants stay the same.

**Fix.** Only a removal or a final revocation decides by itself. After any other, the revision stays pending, and the next change of `_auth` has it judged again.
A credential's record has the time of its last final revocation.

**Tests.** `TestPendingRevisionWaitsForTheRecordThatFollowsARevocation`, `TestOnlyAFinalRevocationWithdrawsACredential`.

**Cost.** Revisions that were sent with a stolen token also outlast a replacement with the same grants. Revoking the credential first discards them.

**Left.** Behind a hub of 0.3.0 or earlier: [bug 222](bug-222-pending-revisions-behind-earlier-hub.md).
