# Bug 1401: a depot syncs with a revoked hub that has issued itself a token

**Found by** a tester model while it tested [bug 1400](bug-1400-revoked-hub-issues-itself-a-token.md), in a simulated fleet. It shows on separate processes too.

**How it shows.** As in that bug, and the operator of the revoked hub also overrides its refusal of credentials. A depot that still lists it takes its orders and its new admin.

**Cause.** A depot judged an upstream only by the token that it states. So it was also enough for the revoked hub to remove its link, and state none. A new name got past its peer too.

**Fix.** A server also states the ids of its identity key and of the one that signed its token's key. It is *vouched for* if the client has that signing key, or trusts one of those identity keys.
Any other server is refused if a trusted hub has revoked its name, that of its token, or the one that its URL last had. That holds on every link to the own fleet.

The rule of bug 1400 alone would stop every depot of an only hub that has revoked its own name and keys. No trusted hub has signed that revocation, so it does not count.
The signer of the token's key lets a depot accept a replaced hub from which alone it can learn the new credential.

**Limits.** The statement is still not signed, so a modified hub or a handmade token can name a trusted key. A revoked hub also passes with a new name at a URL that the depot has never used,
or once the fleet has issued its name again: it then equals a new hub whose issuer the depot does not know yet. The manual therefore still says to remove it from the links.

**Tests.** `TestDepotTakesNothingFromARevokedHubWithASelfIssuedToken`, `TestDepotSyncsWithAHubThatWasReplacedUnderItsName` and `TestDepotSyncsWithTheOnlyHubThatHasRevokedItsOwnName`.

A tester model then ran five random sequences of replaced hubs, gateways, depots and keys on separate processes, rolling upgrades from 0.5.0 and a conversion to shards. No server stayed refused.
