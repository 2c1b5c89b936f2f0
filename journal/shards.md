# Shards behind gateways: milestone 1

Every hub stores and merges everything, so a third hub adds nothing. The design partitions storage by document id and serving by channel.
This entry covers the first slice, with a static map. It is off unless a configuration has `[shards]`.

```sh
coppice cluster --hubs 4 --gateways 4 --shards 12 --depots 2
coppice fleet init fleet --database orders --shards 12 --hub east=h1:5984 --hub west=h2:5984 --list nodes.csv   # columns: region, gateway
bench storm -loopback -shards 12 -hubs 4 -gateways 4
```

## Where things are

| Place | Job |
|---|---|
| `shard` | Ids to shards, shards to hub pairs, the names `orders$7`. No I/O |
| `store/shard.go` | A shard's commit refuses other ids. `Handle.WithShard` restricts the feed, refetches and merges |
| `node/link_set.go` | The links of one database: one for each shard on a gateway, otherwise one |
| `node/gateway` | `Combine`: readiness, backfill, uploaded sequence and the two-hub watermark of all links. No I/O |
| `shardrouter`, `httpapi/shards.go` | Requests by id, forwarded within the region; 421, 501 and 503 |
| `config/shards.go`, `cluster/shards.go`, `cli/fleet_shards.go`, `bench/harness/shards.go` | The static map and its writers |

Tests on real processes are in `test/security/sharded_fleet_test.go`, which has the fixture of `fleet init`, and `test/e2e/shards_test.go`.

## Decisions

Only the chosen option of each was built. The others were rejected by reading the code.

- **The shard is a property of `store.Handle`.** The prototype passed it to `replicate`, which filtered after a scan. But the upload backlog scans too, and
  `Follower.TakePage` bypasses that scan. With the handle, `replicate` changes in seven lines, and a link cannot merge another shard's removal.
- **A gateway is the role depot with a shard map.** Protocol, credential and stored role say depot, so no rule about depots needs a second case. Only the configuration
  says `gateway`. The map selects a hub's cache sizes. `isHub` still tests the profile, which stays right, so role and profile were not separated.
- **Each link keeps its own readiness machine, ledger and replica tracker,** and `Combine` takes their results. One machine with a source for each shard would
  treat them as interchangeable. The gates share a mutex, and only the last one to catch up stores the completion: otherwise a restart would forget the missing shards.
- **A pending record's id is rehashed until it falls into its document's shard.** Putting a hash of the document into every record id is simpler to read, but changes
  unsharded fleets. Decoding the body in each scan is slow, and a deleted record has none. A forwarded record's earlier answer costs a gateway one lookup for each shard.
- **The queue of unconfirmed removals is per shard.** It belongs to one upstream epoch, so twelve links would have reset it for each other.
- **Design documents and local documents hash to shard 0** from the start, because stored data depends on the function.
- **All hubs are peers for `_auth`,** and a gateway pulls it from every hub. The design has one writing pair; the mesh needed one line, and is quadratic in hubs.
- **A forwarded request keeps the logical name,** and carries the caller's grants in a header that only a hub or administrator may send. It is never forwarded twice.
  A replica that neither reads nor answers for 10 s gives 503. The other region is not tried, so that a region reads its own writes.

## Wrong guesses

- An empty gateway with both replicas of a shard down answered **404** for that shard's documents. A depot that reaches no upstream serves by design, and the prototype had not tried this.
  Now an empty gateway starts in recovery. `TestEmptyGatewayAwaitsEveryShard` failed before that change.
- A tablet kept a reassigned order after its late edit, in about one run in three under load. This looked like a fault of the shard links, but **tablet, depot, depot and two plain hubs
  do the same** without this work (5 of 6 runs at 64ee9c15). The edit is not lost. `updateStub` clears the refetch marker on a stale removal, although the marker's `announced`
  vector, the forwarded edit, is not covered. Keeping the marker in that case passed 16 of 16 runs. It was not simulated, and may retry forever, so it is not part of this change.
  Every depot of a sharded fleet is behind such a relay. Once it is fixed, add `f.waitForLeaves(f.tablet1, id)` to `TestLateEditFollowsAMoveToAnotherGatewayPair`.

## Measurements

`bench storm -loopback -tablets 80 -documents 1000 -hub-cores 0 -rate 20`, with seeds 1 to 3. Every run verified without a violation, in the sharded ones also the shards of both regions.
The 32 cores had a load average of 100 to 230, so **latency is unmeasured**: p99 ranged from 0.14 to 3.5 s on plain hubs, and from 0.44 to 2.0 s with shards.

| Fleet | CPU per catch-up in ms, gateways + hubs | In all |
|---|---|---|
| Two hubs, before this work | | 44.5, 53.8, 51.5 |
| Two hubs, after it, alternating | | 48.0, 49.8, 51.6 |
| 4 gateways, 4 hubs, 12 shards | 83 + 59, 95 + 71, 103 + 78 | 141, 166, 182 |
| The same with 2 shards, seed 1 | 65 + 35 | 100 |
| 12 shards, through 4 depots, seed 1 | 73 + 85 | 158 |
| 12 shards, a gateway killed halfway, seed 1 | 100 + 75 | 175 |

Plain hubs are unchanged within the noise. Twelve shards cost about 3.3 times as much, against a target of 1.5 and the tuned prototype's 2. The comparison is
biased against shards: each of four gateways compacts and takes 50 interactive writes a second, which doubles that load. Going from 12 shards to 2 saves 41 ms,
which suggests that the wake-ups of area 1 come first; nothing was profiled. A roaming catch-up takes 448 KB against 170 KB on plain hubs, because gateways give no hints.

## Remaining work

### 1. Gateway links and cost (`node`, `replicate`, `store`)

- The profiles, the changes and the remaining cost are in [shard-cost.md](shard-cost.md).
- Roaming hints between the gateways of a pair. Shard links record none.
- Gateways hold every attachment, and refuse `on_demand`: eviction and reports read `groups[0]` of the first link. They also keep forks, and no `manual` link is allowed.
- A subscription change ends every session and link. A token's grants are limited to 256 KiB, which bounds a gateway's channels.
- Still per database, where they should be per shard: the `ReplicaID` shown to clients, which is the first link's, and the document count in a link's Hello, which is the whole gateway's.
- `SyncStatus.addShard` and the relay's union of refusals are outside `Combine`. The union, discards and token renewal have no sharded test.

### 2. One database for clients (`shardrouter`, `httpapi`)

Done; see shards-http.md and feed-positions.md.

### 3. Map, moves and faults (`shard`, `auth`, `cli`, `test`)

- The map, moves, gateway assignment, conversion, backups and the manual are in [shard-map.md](shard-map.md).
- A fleet has one sharded database. Only gateways return lost revocations to restored hubs; depots reach no hub.
- The fault tests, and what they do not cover, are in [shard-faults.md](shard-faults.md).
- Capacity, latency between regions and power loss are measured in [shard-scaling.md](shard-scaling.md).
