# Bug 246: a hub issued tokens with a key that its peer had revoked

**Found by** the tester model of the operator's tools.

**Cause.** That key had signed the hub's own token, so the peer refused it and the revocation never arrived.

**Fix.** While the peer's refusal names its current key, the hub refuses to issue, and says to get a token from the peer. A rotation was rejected: the next key may be revoked too.

**Test.** `TestHubDoesNotIssueWithAKeyThatItsPeerHasRevoked`. It passed without the check in the endpoint, which `TestIssueFailsOnAHubWhoseKeyItsPeerHasRevoked` covers.

**The first reproduction** expects `credential issue` to succeed on that hub, so it now ends with a setup error. It passes when the peer issues. A developer model who did not write the fix checked whether a right fix could satisfy it.
With only the current key revoked, one could: the hub would sign with its next key, which the peer already has. 0.3.0 passed that case in one run, because the revocation still reached the hub.
With both keys revoked, no token of that hub can be valid, and 0.3.0 issued invalid ones. So the refusal is safe in both cases, and in the first it costs the operator a command on the other hub.

**Second fix.** The tester model of the fix revoked the current keys of both hubs on one. The other was then refused before it learned of its own key, and still issued tokens.
The refusal of a hub's revoked token now also names up to four revoked keys, those of that hub first (`TestHubDoesNotIssueAfterItsPeerHasRevokedBothSigningKeys`). A peer of 0.3.0 or earlier names none.
