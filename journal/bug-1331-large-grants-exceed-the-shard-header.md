# Bug 1331: large grants get 503 from a sharded region with several hubs

**Found** by a tester model. A credential that reads and writes 5,000 channels, 230 KB of the permitted 256 KiB, got `shard_unavailable` for every request that needed another hub. With 2,000 channels, or on plain hubs, it was served.

**Cause.** The grants travel in base64 in the header `X-Coppice-Shard-Scope`, and a hub accepts 256 KiB of headers. That leaves about 190 KiB.

**Open.** Compression or a higher limit only moves the bound, because groups unite grants of any size. The replica would have to resolve the caller's name itself, and then needs the same records as the forwarding hub.

**Test.** `TestShardedHubServesTheLargestGrants` is expected to fail.
