# Bug 142: after an upgrade, a depot denied a valid user its rights or its login

**Found by** the tester model of the routing and credential fixes. The fix of [bug 53](bug-53-grant-change-restores-password.md) caused it.

**Symptom.** After a restore under 0.3.0 and a later upgrade, the depot answered 404 or 401 where the hub answered 200, even after `user set`.

**Cause.** A depot keeps a lost version of a user as a leaf for good. The merge took every record of an older hub for a withdrawal, and only a recorded loss voided such a leaf.
The report of a loss also compared times, so it missed a lost version that was older than the hub's, as after two restores.

**Fix.** Of two older hubs' versions the later wins, as before, unless a signed revocation proves that the earlier withdrew access. An upgraded hub asks each depot for one report,
which lists revisions. The hub's rewrite is dated just after what it replaces, so that it does not outrank a peer's later change.

**Tests.** `TestConflictOfOlderHubsChangesOnlyByAProvenWithdrawal`, `TestUpgradedHubSupersedesAVersionThatAnEarlierRestoreLost`, `TestDepotThatMissesTwoRestoresFollowsTheUsersOfItsHub`.

**Cost.** One report from each depot after the upgrade.

**Second fix.** Users that a restore lost before the upgrade stayed on the depots, because they might have been a peer's. With the rule of
[bug 199](bug-199-restored-hub-removes-user-of-peer.md), the hub removes them once each peer has delivered.

**Left.** If both older hubs withdrew access concurrently, the later change still wins whole. A hub without peers that holds the key of another name, as after
a renaming, voids nothing: that hub may still connect to it (`TestRenamedHubSupersedesAVersionThatWasLostBeforeItsUpgrade`).
