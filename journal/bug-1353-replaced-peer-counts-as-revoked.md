# Bug 1353: a hub never recovered from a peer that had been replaced under its name

**Found by** a tester model with `replaced_hub_never_recovers.py`.

**How it showed.** Hub 1 is lost, revoked and added again, as the manual says. Later hub 2 starts on an empty disk, and answers 503 without end. That took either:

- many records between the revocation and the new credential; the script issues 6,000 credentials;
- or a restore of hub 1 at the same time. Then both hubs answered 503.

**Cause.** Hub 2 got the revocation of the name first, in an earlier page or in the exchange of statements. It then judged its peer by that name, although the peer stated a later token.
That ended the only session that could deliver the new credential's record.

**Fix.** A peer that states a token of its own name is judged by that token alone, as `docs/security.md` says. A revoked hub states a token that the revocation covers.

**Cost.** A revoked hub that has learned of its revocation can issue itself a later token, and its peers now dial it again. They already accepted its connections with such a token. Revoking its keys was meant to end both. A tester model showed that it did not: [bug 1400](bug-1400-revoked-hub-issues-itself-a-token.md).

**Test.** `TestEmptyHubRecoversFromAPeerThatWasReplacedUnderItsName`.
