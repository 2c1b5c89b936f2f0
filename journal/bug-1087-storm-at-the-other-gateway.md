# Bug 1087: a test's storm could reach the other gateway

**Found by** a tester model. `TestHubBatchesItsPagesOnlyWhileAGatewayIsBusy` counted about 416 commits instead of at most 100. It failed in 10 of 36 runs at 2cf57e8c, and in none of 36 before.

**Cause.** Since that commit, a one-shot sync begins with the server of the continuous session. Presumably the test's tablet had sometimes failed over while the gateways started, so its storm made the other region busy. That failover was not observed directly.

**Fix.** The test restarts the tablet with the first gateway as its only upstream. Its limits and assertions are unchanged.

**Test.** That test then passed 72 of 72 runs.
