# Does a sharded fleet scale?

The sharded storm ran on one machine, with at most four gateways and unpinned hubs, and its latency was never measured.

## Questions for many machines

One 32-core machine cannot answer these: a catch-up costs its tablet about as much processor time as all servers, so the tablets compete with them for the machine,
and a killed process keeps its page cache.

1. Does the highest rate at p99 0.5 s double with the servers, when data exceed the block caches and gateway pairs share hubs?
2. With 80 ms between the regions, what is the tablet-to-tablet p99 through four servers, and after a region is lost in a storm?
3. Does every acknowledged write survive when a hub and a gateway lose power under load?

The design proposed 8 gateways and 4 hubs of 4 cores, and 8 machines of 8 cores for tablets. Those tablets could not saturate 32 gateway cores, so the gateways get 2 cores each.

## The benchmark

- **Servers outside the benchmark** (`-fleet`). A machine that loses power would also end the benchmark's process on it, and with that the run. So the servers come from
  `coppice fleet init`, as a user's do, and tablets join their pairs through groups. Starting them from the benchmark, as for plain hubs, was rejected for this reason.
- **Several rates in one storm** (`-steps`). `-find-rate` prepares a new fleet for each rate, which takes minutes at this size.
- **The same background load as two plain hubs.** Each gateway used to take 50 interactive writes a second, and no hub compacted. Now each region takes 50 through a hub, and every server compacts.
- The server's edits first went through the hubs too. A hot document needs up to 840 requests in sequence, each for several shards, so only the initial load does now.

Every run below verified every replica without a violation. Each ran once unless it has two values. All have 12 shards.

## One machine

**Capacity,** at 349090f4, before the work in [shard-cost.md](shard-cost.md). Each server has one core. Both fleets ran side by side on an idle machine, in steps of 5 s.

| Gateways + hubs | Catch-ups a second: p99 in s | CPU per catch-up, ms |
|---|---|---|
| 2 + 2 | 4: 0.44; 7: 0.21; 10: 0.33; **14: 0.36**; 20: 0.97 | 98 + 78 |
| 4 + 4 | 8: 0.32; 14: 0.39; **20: 0.45**; 28: 0.66; 40: 1.78 | 100 + 79 |

That is 1.4 times at p99 0.5 s, against a target of 1.8. A step has 20 to 220 samples, and the steps bound the ratio only between 1.0 and 2.0.
**8 + 8 was not measured:** it needs the whole machine, which was not free for long enough.

**Disk and rebuild,** with 100,000 documents, two gateways, and all processes on six cores (`-scenario unchanged+uniform+rebuild`), seeds 1 and 2:

| | 2 hubs | 4 hubs | Ratio; target 0.55 |
|---|---|---|---|
| Data after the rebuild, MB | 120, 120 | 71, 71 | 0.59 |
| CPU of the rebuild, s | 13.7, 12.2 | 6.6, 5.6 | 0.47 |
| Time until ready, s | 7.9, 7.0 | 6.4, 5.8 | 0.82 |

A hub with 300 documents also takes 5.9 s. That floor is probably the 4.5 s in which a hub awaits witnesses of an old disk; it was not isolated.
The first sizes seemed not to shrink at all, because they included the ballast file of 256 MiB. The benchmark now counts it with the write-ahead logs, and seed 1 has it subtracted.

## Many machines

Virtual machines: gateways of 2 cores, hubs of 4, and machines of 8 cores for tablets. The least round trip is 3 ms, and the tunnels between the machines use their cores.
Servers had `--cache-mib 64`, so their data exceeded the block cache, but not the page cache. The runs took 58 core-hours.

### Capacity

At ee34f1f3, without history. Steps last 4.5 s. The tablets needed 390 ms of CPU per catch-up, twice the estimate, so the larger fleet also got twice their machines: 28 machines in all.
Preparing a fleet took 4 and 5 minutes, of which the initial load took 99 and 116 s. That limited the size to a fortieth of the planned 24 million documents.

| Gateways + hubs | Tablets; documents | Catch-ups a second: p50, p99 in s | CPU per catch-up, ms |
|---|---|---|---|
| 4 + 2 | 1,000; 300,000 | 20: 0.18, 0.53; 28: 0.17, 0.58; **40: 0.19, 0.56**; 56: 0.23, 0.65; 80: 0.33, 0.99 | 89 + 64 |
| 8 + 4 | 2,000; 600,000 | 40: 0.21, 0.58; 56: 0.17, 0.52; **80: 0.20, 0.56**; 112: 0.22, 0.73; 160: 0.31, 1.77 | 91 + 64 |

**No rate met p99 0.5 s,** not even the lowest. The floor does not depend on the rate, and the slow tablets are its probable cause; two plain hubs were not run there for comparison.
At p99 0.6 s or 0.75 s, twice the servers carry twice the rate. At 1 s they carry 1.4 times. The busiest gateway used 1.5 times the CPU of the least busy one, against 1.1 in the smaller fleet.
A hub of either fleet held 300,000 documents in 445 to 448 MiB, and was rebuilt from an empty disk in 13.1 and 12.1 s. Those two rebuilds followed the verification, and were not verified.

### Two regions

At ee34f1f3, without history: 8 gateways and 4 hubs, 80 ms between the regions' servers, and 3 ms from the tablets to either. 8,000 connected tablets and 60 depots have 100 documents in each crew,
and make 400 edits a second. In the storm, all reconnect within 45 s with 10 edits each. A region is lost by dropping all its packets.

| Tablet to tablet, p50; p99 in ms | Within a region | Between regions, through four servers |
|---|---|---|
| The 20 s after the storm | 13; 60 | 64; 332 |
| During the storm | 15; 264 | 487; 913 |

In the quiet period, the p99 over both paths was 71 to 111 ms in most intervals of 2 s, and up to 452 in the others. During a storm each hop between servers waits for a multiple of 250 ms.
So the target of 100 ms within a region holds only outside a storm.

| Loss of a region | Result |
|---|---|
| Mid-storm, for 18 s | Returning tablets have a p99 of about 0.6 s, and up to 1.1 s, against 0.18 s without the fault. Edits of the first 4 s have a p99 of 21 s, and at most 22.8 s |
| Among connected tablets, for 45 s | Edits of the first 4 s have a p99 of 21 to 22 s, and at most 23.1 s. All had arrived before the region returned |

**This misses the 0.5 s of plain hubs by far.** The clients of a gateway have no [standby connection](../docs/failover.md#exceptions), so an idle one notices silence only by its heartbeats.
Standby connections between the gateways of a pair would be the fix. They were not built.

### Power loss

At 1926828b, with history: 8 gateways, 4 hubs, 800 tablets at 20 a second, 240,000 documents, and 50 HTTP writes a second in each region. A power loss discards all unsynced writes.
A hub lost power at 4 s, and a gateway at 5 s, each for 8 s. The gateway lost it again at 16 s, 2 s after its restart. All six servers of the other region lost it at 40 s, as the last tablets synced.

All tablets caught up, with a p99 of 0.72 s and at most 2.1 s. 551 HTTP writes failed while their hub was down, and 3,629 were acknowledged. Without a further sync of the tablets,
all their edits were on both gateways of their pair and in the shards of both regions. So was the latest acknowledged revision of each document that was written over HTTP.

### A failed run

The first run with two regions never converged, and one pair of gateways listed thousands of colliding ids. The script that reset the servers had missed one hub, and deleted its directory while it ran.
That hub supplied the previous run's documents, which have the same ids. The quarantine was right. With about 4,000 refused records each, those gateways used up to both cores,
a quarter of it in `reviewPendingRecords`; that was not examined further.

## Extrapolation to 400,000 tablets

Nothing above 8,000 connected tablets, 160 catch-ups a second or 600,000 documents ran. If the one measured doubling continues:

| Need | Estimate |
|---|---|
| 667 catch-ups a second | 270 server cores at p99 0.6 s, or 190 at 0.75 s: 34 or 24 servers of 8 cores. The hubs were mostly idle, so fewer may do |
| 120 million documents on 12 hubs | 31 GB and a rebuild of 13 minutes each, if data beyond the page cache are no slower |

Not estimated: 20,000 edits a second from connected tablets, and gateways with thousands of channels. The measured ones had at most 220.
