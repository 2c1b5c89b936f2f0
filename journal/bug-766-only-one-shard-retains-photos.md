# Bug 766: only the first shard retains photos for a gateway's first on-demand client

**Found** by a tester model: after the gateway's disk was replaced, 8 of 12 offline edits had lost their photo.

**Cause.** A gateway has a link for each shard, and `noteOnDemandNodes` replaced only the sessions of the first. The other shards learned of the client at their next reconnection.

**Fix.** It replaces the sessions of every shard.

**Test.** `TestEveryShardLearnsOfAGatewaysFirstOnDemandClient`.
