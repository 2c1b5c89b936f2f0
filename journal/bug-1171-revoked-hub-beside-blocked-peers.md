# Bug 1171: a hub with a revoked token kept serving beside blocked peers

**Found by** `TestTwoHubsDoNotIgnoreAThirdThatHasRevokedTheirKey`, which failed about once in 500 runs on a loaded machine.

**How it showed.** The hub knew that the key of its own token was revoked. It still accepted other credentials, although it could receive no further revocation.

**Cause.** Only a peer's 401 blocked a hub. Peers that had already blocked themselves answered 503, which looks like a restart.
Over 500 traced runs did not repeat the failure. A test that brings one hub back after the other two gives the same reply every time.

**Fix.** A 503 counts as a rejection if the node's own, complete records have revoked its token.

**Test.** `TestHubWithARevokedKeyIsBlockedBesideBlockedPeers`.

A tester model replaced every token on separate processes, with an intact, an empty and a restored second hub, and also revoked the signing key. All servers served again once they had their new tokens.
