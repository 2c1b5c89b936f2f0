# Bug 831: a hub got revocations from only one of its upstreams

**Found by** a tester model: `hub_takes_revocations_from_one_upstream.py`.

**Symptom.** With its two upstreams cut off from each other, the node accepted a token that one had revoked, and reported no lag.

**Cause.** Only a depot gave each upstream of `_auth` a session of its own, and hub is the default role.

**Fix.** Every role does.

**Test.** `TestHubGetsRevocationsFromEveryUpstream`.
