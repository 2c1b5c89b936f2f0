# Bug 1331: large grants get 503 from a sharded region with several hubs

**Found** by a tester model. A credential that reads and writes 5,000 channels, 230 KB of the permitted 256 KiB, got `shard_unavailable` for every request that needed another hub. With 2,000 channels, or on plain hubs, it was served.

**Cause.** The grants travel in base64 in the header `X-Coppice-Shard-Scope`, and a hub accepts 256 KiB of headers. That leaves about 190 KiB.

**Fix.** A scope of over 64 KiB precedes the body, and the header has its length. Compression or a higher limit would only move the bound, because groups unite grants of any size. A replica that resolved the caller's name itself would need the same records as the forwarding hub.

On real processes, such a caller also wrote with gzip, copied documents, and followed a feed for 70 s.

**Cost.** A proxy between hubs must pass the body of such a caller's `GET`.

**Test.** `TestShardedHubServesTheLargestGrants`.

A tester model sent a scope in the header and before the body, as a tablet, a user, a depot and without a credential. Each request got 400, 401 or 403.
