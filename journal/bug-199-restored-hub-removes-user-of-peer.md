# Bug 199: a restored hub removed a user that its absent peer still held

**Found by** the tester model of the operator's tools, from the lead of [bug 170](bug-170-upgrade-reverts-user-change.md).

**Symptom.** A hub was restored and overridden while its peer was down. After the peer's return, a user that it had created got 401 everywhere.

**Cause.** The hub took each unknown version in a depot's report for a lost one. That follows only once every peer has delivered, and a recovery also ends
by an override, or by one complete peer of several.

**Fix.** The hub stores the unknown versions, and decides them when each configured peer has delivered `_auth` since the link started, or when the link is removed.
The same rule now applies after an upgrade. Undoing a removal when the peer returns was rejected: its signed revocations are final on older nodes.

**Tests.** `TestRestoredHubSupersedesNoUserBeforeEveryPeerHasDelivered`. `TestUpgradedHubSupersedesAVersionThatAnEarlierRestoreLost` required a single hub to keep a user
that only a depot had; it now requires the removal, and `TestUpgradedHubKeepsAUserChangeOfItsAbsentPeer` has the earlier assertion, with a real peer.

**Cost.** While a configured peer stays away, depots keep the users that the restored hub lacks.

**Left.** A hub does not wait for one that is missing from its `peers`.
