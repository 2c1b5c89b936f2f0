# Bug 644: a tablet requested a deleted order in every round, for ever

**Found by** seed 140000206 of `-unreliable`, whose task always had one pending change. The first guess was a stale estimate of the rest of the feed.

**Cause.** A tablet moved an order to a mistyped channel, and deleted it. The hub merged the deletion and skipped the request. The tablet kept the request,
because it continued the current assignment. So it took the order for one outside its subscription, and asked for a removal that never came.

**Fix.** `Pull` ends a request by the rule with which a server skips it, once that server covers the tree. `TestPullEndsAMistypedRequestWhoseDeletionTheServerHasMerged`.
