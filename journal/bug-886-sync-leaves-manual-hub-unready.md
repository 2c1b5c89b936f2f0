# Bug 886: a successful sync takes a manual hub out of service

A tester model found it with `successful_sync_leaves_hub_unready.py`. After 200 with `caught_up`, every read had 503.

**Cause.** The last peer's Hello began a recovery, which forgets earlier deliveries, and a manual link repeats no pull.

**Fix.** A sync of a manual link visits its peers again if the database still refuses, and fails if that does not help.

**Test.** `TestManualHubServesAfterASyncInWhichItsLastPeerHasTheFirstDocument`.
