# Bug 174: a depot kept a removal that its hub had lost

**Found by** the second tester model of the operator's tools. The fix of [bug 53](bug-53-grant-change-restores-password.md) caused it.

**Symptom.** A user that was set again on the restored hub got 401 on a depot that had been offline, also after another `user set`.

**Cause.** A removal prevails over a concurrent version, and the depot's report omitted removals, so the hub never voided it.

**Fix.** The report lists removals. The hub voids one only if the user is still active after the removal's signed revocation, which takes a later password.

**Test.** `TestUserOfARestoredHubSupersedesALostRemoval`.

**Cost.** One more entry in that report for each removed user.
