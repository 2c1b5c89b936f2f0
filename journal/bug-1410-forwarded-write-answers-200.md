# Bug 1410: a sharded hub answered 200 to a refused write

**Found** by a developer model, while testing the fix of bug 1331. A write with `Expect: 100-continue`, which curl sends with a large body, got 200 if another hub held its shard. So did a conflict: the client saw success, and only the body had the error.

**Cause.** The hub forwarded the header. `ReverseProxy` passed on the replica's 100, which the hub's response took as its status, and it ignored the final one.

**Fix.** The hub removes the header. Its own server sends 100 when the body is first read.

**Test.** `TestShardedHubKeepsTheStatusOfAWriteThatExpectsContinue`.
