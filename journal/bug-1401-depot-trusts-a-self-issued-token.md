# Bug 1401: a depot syncs with a revoked hub that has issued itself a token

**Found by** a tester model while it tested [bug 1400](bug-1400-revoked-hub-issues-itself-a-token.md), in a simulated fleet. It was not run on separate processes.

**How it shows.** As in that bug, and the operator of the revoked hub also overrides its refusal of credentials. A depot that still lists it takes its orders and its new admin.

**Cause.** A depot judges an upstream only by the token that it states, and that statement is not signed.

**Fix.** None. The rule of bug 1400 would stop every depot of an only hub that has revoked its own token and key: a depot could learn the new key only from that hub.
The server would have to state the signed record of its key, so that the depot can check the identity key that has signed it.

**Test.** `TestDepotTakesNothingFromARevokedHubWithASelfIssuedToken` is expected to fail.
