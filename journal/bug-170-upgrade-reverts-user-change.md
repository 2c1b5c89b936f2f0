# Bug 170: an upgraded hub reverted its peer's changes of users

**Found by** the second tester model of the operator's tools. The fix of [bug 142](bug-142-upgraded-depot-denies-user.md) caused it.

**Symptom.** A hub started after its upgrade while its peer was absent. A replaced password and a withdrawn grant returned, and an added grant was lost.

**Cause.** The hub took each unknown version in a depot's report for one that an earlier restore had lost, and voided it.

**Fix.** Without a recorded loss, a hub that holds another hub's key voids nothing.

**Test.** `TestUpgradedHubKeepsAUserChangeOfItsAbsentPeer`.

**Cost.** A version that was lost before the upgrade is no longer voided if both hubs lost it, or if the only hub was renamed.
[Bug 199](bug-199-restored-hub-removes-user-of-peer.md) has the general rule, which voids the former again.
