# The processor cost of shards

A sharded fleet cost 3.3 times the CPU of two hubs for each catch-up ([shards.md](shards.md)), against a target of 1.5. Nothing had been profiled.

## Method

`bench storm -loopback -documents 1000 -hub-cores 0 -profile DIRECTORY`, with `-shards 12`. Both fleets take 50 interactive writes a second in each region, and every server compacts.
A local patch confined all processes to six otherwise idle cores during the storm, and read the servers' counters. The other cores had a load average of 70 to 350, and the same
tablets' CPU varied by 20% between runs. So a difference below 10% is noise, and the counters and the profiles are the better evidence. Every run verified without a violation.

## The first guess was wrong

The wake-ups and whole-feed scans of a gateway's links were 3% of its profile: a busy gateway already scanned only every 250 ms. The profiles showed other causes.

- **Standby syncs.** Gateways were believed to have no standby, but each link has one. It counted the changes of all shards toward its next sync, a hub behind gateways never
  considered itself busy, and each sync pushed states that the gateway had. So during a storm most changes crossed from hub to gateway twice, the second time with dense compression.
- **Hubs did not batch,** for the same reason: no session arrives there. Each interactive write made its own page, checkpoint and fsync on three servers.
- **Empty pages sustained themselves.** A link with an unacknowledged page sent another after each commit of any shard, which then was unacknowledged in turn.
- **Work for each channel, on each page.** The storm's gateways have a few channels, and hid it. With 4,300 it was 40% of a gateway's profile and 30% of a hub's.

## Each change

Cumulative, one run each: 2 gateways, 2 hubs, 60 tablets at 12 a second.

| Change | CPU per catch-up, ms | Its own evidence |
|---|---|---|
| Before | 260 | 74 standby syncs; 11,338 commits |
| A link counts its shard's share of the changes | 232 | 29 standby syncs |
| A busy gateway starts no standby sync | 228 | 33 in this run, which the runs below do not repeat: 1 to 4. It postpones that work, and does not remove it |
| The links of a gateway scan at the same instants | 215 | No drop in fsyncs is visible beside the noise |
| The pages of a shard use zstd | 208 | Dense encoding and decoding fell from 1.09 to 0.69 s of the profile |
| An empty page also waits behind an unacknowledged one | 208 | The hubs' commits fell from 5,060 to 3,919. In the simulation, 200 writes to one shard caused 290 commits on the hub of another, and now at most 20 |
| A standby sync of a shard gets offers | 228 | None here, where it no longer runs. In the simulation, 260 offers take 2.6 KB, about 18 KB less than the states |
| `Heartbeat.IsBusy` makes the hubs busy, and all delayed scans of a shard are aligned | 183 | Commits fell from 9,907 to 7,089, and write calls from 19,984 to 15,366 |

With 4,300 further, idle channels on each gateway and 6 tablets a second:

| Change | Profile, s |
|---|---|
| A checkpoint keeps its positions in a sorted slice, not a map that each page sorts | Gateways' acknowledging and receiving: 5.3 to 1.3 |
| A scope that equals the grants uses their set, in `ReadDeltas` and `Scan` | Hubs' reading and scanning: 3.7 to 0.5 |

These two took the CPU per catch-up from 436 to 318 ms. They are the only changes that an unsharded fleet runs, and give the same results there.

**What it costs.** While a gateway is busy, each of the three hops between the regions may wait for the next multiple of 250 ms; two hubs have one such hop.
A write at a hub then also takes up to 250 ms longer to confirm, as on two hubs. After a storm, or a failover during one, a gateway compares the storm's changes with its standby hub.

## Result

80 tablets at 16 a second, seeds 1 to 3, alternating. CPU per catch-up in ms, over all servers:

| Fleet | Before | After |
|---|---|---|
| Two hubs | 66, 69, 72 | 64, 74, 67 |
| 4 gateways and 4 hubs | 204, 211, 219 | 177, 184, 189 |
| Ratio of the means | 3.1 | **2.7** |
| The sharded fleet's fsyncs | 4,708, 3,902, 4,411 | 2,920, 3,003, 2,637 |

**The target of 1.5 is missed.** The profiles of these runs have 63 ms for two hubs, and 98 ms more with shards:

| Cause | Additional ms |
|---|---|
| The fixed cost of pages: fsync, system calls, scheduling, acknowledgements and scans. 48 links and 12 pairs of replicas each send up to four pages a second in each direction | 42 |
| Expanding and merging each change on four servers instead of two | 24 |
| Compaction, which runs throughout on eight servers instead of two | 16 |
| Reading, encoding and decoding for two more hops, and for roaming tablets, which get no hint (441 KB against 118) | 8 |
| HTTP forwarding, garbage collection and the rest | 9 |

The first row should depend on time, not on catch-ups, and each gateway had only 4 of those a second, against 33 in the design. That rate was not measured. The second row alone makes the ratio 1.4.

## The fault test

`TestPromisesUnderFaults -sharded` ran three times with these changes. The first run, at a load average of 340, exceeded the 3 minutes of a round in `SyncFleet`, so it never waited for convergence.
It kept no record, and the cause is inferred: that function syncs each node and shard in turn, and took 62 s at a load average of 130. The other two runs had no violation.
A run without the changes failed in another way, which was not diagnosed: a tablet still held a document outside its channels at the end of the wait for convergence.

## Rejected without a measurement

- **Storing long checkpoints only every 10 s.** A checkpoint's high watermark is what detects that a restore has undone a removal, so a stale one could leave a document missing.
- **Watching by shard, and letting `Combine` ignore idle shards.** It needs a new rule for the watermark, to save at most those 3%. A gateway that is not busy still wakes every link at each commit; that case was not profiled.
