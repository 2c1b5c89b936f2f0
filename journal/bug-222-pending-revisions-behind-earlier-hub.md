# Bug 222: behind a hub of 0.3.0, a depot misjudges pending revisions

**Found by** the tester model of the fix of [bug 207](bug-207-early-revocation-discards-pending-revisions.md).

**Symptom.** A replacement with the same grants discards a stock client's pending revision. A revocation, a new credential and a change of its grants let the revoked token's pending revision be applied.

**Cause.** That hub's records lack `ValidSince`, so the depot infers a replacement from former grants.

**Why it is open.** That hub overwrites the record of a final revocation, so a revocation and a new credential can leave the same records as a replacement. A depot that was offline meanwhile
cannot tell them apart. Discarding in every such case would lose the revisions of each change of grants, and keeping them would apply those of each revoked token.

**Avoiding it.** Upgrade the hubs before the depots.

**Test.** `TestRecordsOfAnEarlierHubTellAReplacementFromARevocation`, expected to fail.

**Closed in 0.5.0,** which does not sync with that hub. The test is gone.
