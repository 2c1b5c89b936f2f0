# Bug 1373: a reader that alternates with a sharded hub never reaches the end

**Found by** a tester model. RxDB clients that chose between a sharded hub and a depot for each request sent ten times as many requests as with a gateway.

**How it shows.** With 30 orders and no writes, each of 24 requests that alternate between a sharded hub and a gateway or depot returns all 30.
With `limit=10`, each returns ten rows from the start of the feed. [Compatibility](../docs/compatibility.md) promises that a client without session affinity reads each server's feed once.
Two sharded hubs, or a gateway and a depot, reach the end.

**Cause.** `SplitShards` restarts every shard for another server's token and discards it. `Codec.Parse` likewise discards a sharded token.

**Open; no code was tried.** Each token would have to carry the other. The restart is also what now replaces a lagging server's older row,
so both sides need rewinds like those of [bug 940](bug-940-feed-after-a-lagging-depot.md), with one translation for each shard.

**Test.** `TestReaderThatAlternatesBetweenAShardedHubAndAGatewayReachesTheEnd` is expected to fail.
