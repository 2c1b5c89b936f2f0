# Bug 1400: a hub synced with a revoked peer that had issued itself a token

**Found by** a tester model with `revoked_hub_issues_itself_a_token.py`, in the fix of bug 1353. No release has that fix.

**How it showed.** A hub's credential, identity key and signing keys are revoked, but it stays in its peer's link. Its operator runs `key rotate` and `credential issue` on it, and installs that token.
The peer then dialed it, and took its orders.

**Cause.** The peer judged it by the stated token alone. The token was later than the revocation, and a key that the peer has never seen is not revoked.

**Fix.** The token replaces the check of the name only if the hub knows its key, or started on an empty disk and has not caught up, as in bug 1353.

**Cost.** A hub that has a peer's revocation, but neither its new credential nor the key of that, refuses the peer until it gets one of them. An empty hub can still trust a revoked peer, as it does before any revocation arrives.

**Test.** `TestPeerTakesNothingFromARevokedHubWithASelfIssuedToken`.

A tester model restored a hub from a backup that had the revocation of its peer, but not the rotated key of that peer's new token. It recovered, with and without a depot.
