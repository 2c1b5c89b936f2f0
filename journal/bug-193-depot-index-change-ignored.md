# Bug 193: a depot reported an index change as uploaded that the hub had ignored

**Found by** the tester model of the fixes to stock clients.

**Symptom.** After `DELETE /{db}/_index/...`, or `POST` with `channels`, on a depot, the depot and the hub differed for good, and every sync succeeded.

**Cause.** The fix of bug 76 ignores the index definitions of every sender without the grant, but only a tablet refused to write them.

**Fix.** A depot with a subscription refuses them too. One that reads every channel may have the grant, so it accepts them, and the hub's refusal reaches it.

**Tests.** `TestDepotRefusesAnIndexChangeThatTheHubWouldIgnore`.

**Cost.** A depot that may write every channel but holds only some can no longer change the fleet's indexes: it does not know its write grants.
