# Bug 246: a hub issued tokens with a key that its peer had revoked

**Found by** the tester of the operator's tools.

**Cause.** That key had signed the hub's own token, so the peer refused it and the revocation never arrived.

**Fix.** While the peer's refusal names its current key, the hub refuses to issue, and says to get a token from the peer. A rotation was rejected: the next key may be revoked too.

**Test.** `TestHubDoesNotIssueWithAKeyThatItsPeerHasRevoked`. The reproduction expects that command to succeed; it passes when the peer issues.

**Second fix.** The tester of the fix revoked the current keys of both hubs on one. The other was then refused before it learned of its own key, and still issued tokens.
The refusal of a hub's revoked token now also names up to four revoked keys, those of that hub first (`TestHubDoesNotIssueAfterItsPeerHasRevokedBothSigningKeys`). A peer of 0.3.0 or earlier names none.
