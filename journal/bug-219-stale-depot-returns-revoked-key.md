# Bug 219: a stale depot returned a revoked signing key

**Found by** the tester model of the second fix of [bug 54](bug-54-revocations-that-do-not-hold.md), which had caused it.

**Symptom.** A hub returned to a volume snapshot. A depot reported the revocation of a later key, and then one that had been offline returned that key. The hub accepted its tokens.

**Cause.** The first depot omitted the revoked key, which had signed its own revocation. The hub could not verify that revocation, and forgot it.

**Fix.** A depot sends the keys, also revoked ones, with each page of revocations. The hub verifies the page with them, and publishes them only after the last.
It also records each revocation whose signer it lacks, as from a depot of 0.3.0, and publishes no returned key until it holds all of those.

**Tests.** `TestStaleDepotMakesNoRevokedTokenValid` checks after every page. `TestUnverifiedCutoffsAreBounded`.

**Cost.** The keys that the hub lacks are repeated in each page, and none is returned if they exceed 256. A revocation that stays unverifiable keeps the returned keys unused until the
operator repeats it, and over 4,096 of them do so for good. Their tokens must then be issued again.

**Left,** as part of bug 54. If the stale depot reports first, the hub accepts what that depot accepts until another reports, as it does for the keys of its snapshot.
That lasts if the revocation's signer is outside the chain, or if only depots of 0.3.0 hold that signer. Believing such a revocation would let any depot revoke the returned keys.
`TestStaleDepotThatReportsFirstMakesNoRevokedTokenValid` is expected to fail.
