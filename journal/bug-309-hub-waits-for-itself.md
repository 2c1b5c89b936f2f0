# Bug 309: a hub that listed itself as a peer never recovered

**Found by** the tester model of the operator's tools.

**Symptom.** Two hubs with one `peers` list answered 503 for good after both were restored.

**Cause.** Incomplete hubs wait for the data of every source, and the session with the hub's own address is always refused.

**Fix.** That refusal excuses the source, unless another hub has answered at the same address. The status still shows it as `last_error`.

**Test.** `TestHubsThatListThemselvesAsPeersRecover`.
