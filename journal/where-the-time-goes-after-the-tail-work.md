# Where the time goes after the work on the tail

## The question that one machine cannot answer

[Manifests](manifests.md), [moving catch-ups between hubs](load-balancing.md) and [larger blocks](cold-edits.md) had run only in small fleets.
Do they meet their targets on hubs that hold 12 million documents, and what breaks first beyond the specified load?

**One of five targets is met.** The slow link has a p99 of 2.72 s, and roaming no longer costs bytes. The two fault storms miss theirs because of a few slow site machines.
A catch-up costs the hubs 61 ms, twice its target, so the burst takes twice as long as it should.

| | 43a70334, 100 sites | 5c3bcd0d | 730b3e16 | Target |
|---|---|---|---|---|
| p99 at 300 ms and 1 Mbit/s, roaming tablets included, s | 3.8 | 11.1 | 2.72 | 2.8 |
| LAN p99, one hub with half its processor time, s | | 5.9 | **1.40** | 1 |
| LAN p99, one hub paused, s | 1.10 | 16.1 | **1.73** | 1.5 |
| 4,000 in one second: all done, s | 78 for 8,000 | 51 | **31** | 15 |
| Hub CPU per catch-up on a LAN, ms | 103 | 89 | **61** | 30 |

Each figure is one run, and each column had other VMs, whose speed differs by up to a factor of two. **The table therefore does not show what any change gained in time.** The bytes are comparable.
At 5c3bcd0d it was the host that took half of a hub's time. [where-the-time-goes.md](where-the-time-goes.md) describes the first column.

## What ran

Commit 730b3e16 without cgo and without history: two hubs of 8 cores and 32 GiB with 11,998,121 documents, and every second site: 50 machines of 4 cores, with 150 depots and 20,000 tablet processes.
All were AMD EPYC VMs, connected through user-space tunnels. Commit ddddebd8 had loaded the hubs, which were then restarted. Their 19 GB were in the page cache.

```sh
bench fleet plan -hubs ADDRESSES -sites 100 -depots 300 -tablets 40000 -depot-cohort -1 -seed 1110
bench fleet storm -cohort N -at START -duration 60s -profile DIRECTORY
bench fleet wait && bench fleet verify -cohort N
```

Each column is one cohort of 4,000 tablets, in the order in which they ran. 4,000 in 60 s is the full fleet's rate. Later cohorts also pull the edits of earlier ones: 920 documents in the first, and 1,150 in the last.
Throughout, the hubs were asked to compact, synced with each other, fed their depots and took 50 writes a second each.

- **Slow link:** a TCP proxy of 300 ms and 1 Mbit/s, without loss, slow start or QUIC. Its latencies exclude the 40 new tablets, which took 15.5 s at the median for 1.8 MB.
- **Half speed:** hub 0 alternated between 10 ms of SIGSTOP and 10 ms of running for the whole storm, as in `throttled-hub`.
- **Paused:** hub 0 got SIGSTOP at second 30 and SIGCONT at 63.

No catch-up failed or stalled. After each storm its tablets and all depots were compared with the edit graph, and their leaves with both hubs': 18 million documents each time, and no violation.
Of the writes sent to the paused hub, 134 failed, the first by a timeout in the TLS handshake. Every acknowledged write was kept.

## The table

| | Slow link | Plain | Half speed | Paused | Burst |
|---|---|---|---|---|---|
| Tablets arrive within, s | 60 | 60 | 60 | 60 | 1 |
| **All done; limit, s** | 80; 66 | 61.6; 60 | 61.3; 60 | 61.5; 60 | **30.8; 2.5** |
| **Median catch-up; limit, s** | 2.04; 1.45 | **0.17; 0.033** | 0.22; 0.033 | 0.27; 0.033 | 11.7; 1.3 |
| Hub CPU per catch-up; limit, ms | 77 | **61; 10** | 72 | 61, without the paused hub's backlog | 74 |
| Mean KB without TLS: with a checkpoint; roaming | 134; 139 | 143; 152 | 152; 154 | 161; 167 | 169; 178 |
| The largest roaming catch-up, KB | 257 | 271 | 293 | 379 | 302 |
| Served by the other region's hub | 0 | 0 | 20 | 1,024 | 114 |
| *Finished at, s: 50%, 90%, last* | | | | | |
| Tablets | 32, 56, 80 | 31, 55, 61.6 | 32, 55, 61.3 | 31, 54, 61.5 | 12, 21.5, 30.8 |
| Sites | 61.6, 68.5, 80 | 59.8, 60.1, 61.6 | 59.7, 60.1, 61.3 | 59.8, 60.5, 61.5 | 22.9, 24.2, 30.8 |
| *One catch-up, s: 50%, 90%, 99%, last* | | | | | |
| The hub's `Hello` has arrived | 1.07, 1.11, 1.16, 1.26 | 0.03, 0.05, 0.09, 0.15 | 0.05, 0.10, 0.19, 0.50 | 0.04, 0.46, 0.53, 0.57 | 0.37, 0.51, 0.72, 2.2 |
| The first page is merged | 1.15, 1.21, 1.32, 1.71 | 0.05, 0.13, 0.38, 1.2 | 0.07, 0.17, 0.42, 1.6 | 0.07, 0.49, 0.67, 1.2 | 12, 20, 22, 24 |
| The pull is durable | 2.01, 2.32, 2.56, 3.2 | 0.18, 0.44, 1.11, 2.4 | 0.22, 0.53, 1.49, 5.3 | 0.28, 0.74, 1.53, 2.9 | 12, 21, 27, 30 |
| The push is durable | 2.04, 2.35, 2.72, 3.4 | 0.18, 0.44, 1.11, 2.4 | 0.22, 0.53, 1.49, 5.3 | 0.28, 0.74, 1.52, 2.9 | 12, 21, 27, 30 |
| **Both, over all tablets** | **2.04, 2.35, 2.72, 3.4** | **0.17, 0.42, 1.16, 3.2** | **0.22, 0.52, 1.40, 5.3** | **0.27, 0.73, 1.73, 3.2** | **12, 21, 27, 30** |
| The roaming ones | 2.32, 2.64, 2.82, 3.4 | 0.20, 0.51, 1.10, 2.4 | 0.23, 0.60, 1.65, 3.6 | 0.27, 0.68, 1.56, 2.9 | 12, 21, 27, 29 |
| Without the slow sites | 2.03, 2.33, 2.65, 3.0 | 0.15, 0.32, 0.58, 1.1 | 0.20, 0.41, 0.75, 1.6 | 0.25, 0.65, 0.97, 2.8 | 11, 20, 23, 25 |
| Slow sites; their share of the slowest 1% | 12; 27 of 39 | 9; 40 of 40 | 7; 38 of 40 | 5; 36 of 40 | 9; 40 of 40 |
| Interactive write on the slower running hub, ms: 50%, 99% | 4, 24 | 2, 7 | 8, 40 | 3, 16 | 4, 21 |
| *A hub's 8 cores until 90% had finished, %* | Mean | Mean | Hub 0 | The running hub | Mean |
| Computing | 31 | 23 | 29 | 35 | 72 |
| Sending: sockets and tunnel | 5 | 2 | 3 | 3 | 7 |
| Waiting for the disk; for the VM's host | 1; 8 | 1; 1 | 1; 4 | 1; 4 | 2; 4 |
| Idle, and why | 55: no tablet waits | 72: the same | 62: stopped for 50 | 57: no tablet waits | 16: kept for writes |
| Its disk: busy, %; written, MB/s | 20; 86 | 15; 66 | 17; 69 | 18; 85 | 29; 152 |
| *The median site, %:* computing; waiting for its host | 17; 5 | 15; 4 | 16; 5 | 17; 4 | 40; 4 |
| *A polled tablet's threads, median, ms:* running; runnable | 265; 82 | 200; 33 | 222; 45 | 245; 45 | 345; 573 |
| **Why the last were last** | More bytes, slow sites, a round trip | Slow sites | Slow sites | Slow sites, and the fault | The hubs' queue, then slow sites |

### How it was measured

Phases, hubs and limits are as in [the earlier table](where-the-time-goes.md#how-it-was-measured); the burst's limit is halved with its size. Hub CPU covers 63 s, and in the burst the time until the last tablet.
There were no execution traces, so a tablet's time is not divided into disk and waiting. Its threads' times are from `schedstat`, and include the polling.

A *slow site* lost over 20% of its processor time in that storm to its host and to waiting for its disk. That threshold was chosen after the run, and the targets apply to all tablets.

## Why the last ones were last

**Slow link.** The slowest 1% pulled 1,690 documents and 173 KB, against 840 and 133 for the median tablet with a checkpoint. A third of them were roaming, against a tenth of all.
Roaming tablets took 0.32 s longer at the median with the same bytes, which is one round trip. No roaming tablet lost its deltas in any of the five storms: of 2,000, the largest moved 379 KB.
At 5c3bcd0d, 89 of 398 had moved 0.6 to 1.8 MB. The run did not count how many sent a manifest, and had no lagging or replaced hub.

**Plain.** Four sites had all of the slowest 40. The two with the most lost 46% of their processor time to their hosts. Those 40 pulled 1,620 documents, and had their first page after 0.38 s of 1.5.

**Half speed.** One site, whose processors waited for its disk for 28% of the time, had 19 of the slowest 40. The median was 0.23 s at the throttled hub and 0.21 at the other.
That hub needed only 2.4 of the 4 cores that it had left, so **this storm hardly tested the redirection.**

**Paused.** One site, which lost 52% to its host, had 27 of the slowest 40. Tablets of the paused hub had a median of 0.63 s, which includes the 0.4 s before they dial the other.
Those that arrived within a second of the pause took up to 2.8 s.

**Burst.** Both hubs were equally busy, and every polled tablet had its first page by second 25. Hub 1 gave 114 tablets to hub 0, and the last that each served finished 2.4 s apart.
The last 5 s belonged to two slow sites.

## The hubs' processor time

Both hubs, in ms per catch-up. Each sample counts for one row, by the names of the functions in its stack. The columns of 43a70334 were classified separately, so small rows may differ in scope.

| | Plain, 43a70334 | Plain | Burst, 43a70334 | Burst |
|---|---|---|---|---|
| Pebble's compactions and flushes; the scan of `_compact` | 29; 2 | 13; 0 | 19; 0 | 12; 0 |
| Reading and encoding the pull, also for depots and the peer | 15 | 12 | 22 | 21 |
| Expanding pushed deltas | 15 | 11 | 15 | 12 |
| Merging and committing | 10 | 8 | 11 | 10 |
| Compressing frames | 9 | 6 | 11 | 8 |
| Garbage collection | 7 | 2.5 | 10 | 5 |
| Go's scheduler | 3 | 1.5 | 2 | 1 |
| Log and fsync | 2 | 1.5 | 1 | 1 |
| Sockets; TLS handshakes, credentials and the device list | 2; 2 | 1; 1 | 2; 2 | 1; 1 |
| The rest | 7 | 2 | 8 | 2 |
| **All samples** | **103** | **60** | **103** | **75** |
| Of all that, reads from Pebble; loading blocks for them | 24; 12 | 15; 11 | 27; 14 | 21; 15 |

Almost every row has fallen, also those whose code has not changed, so much of the difference is probably the VMs and the half of the fleet that was absent.
The scan of `_compact` appears only in the first storm, with 3.5 ms. In the plain storm a hub wrote 19 KB per change, against 28, and 24% of its block reads missed the cache.

Loading took 780 s, in which each hub wrote 300 GB to hold 17. Half of the sites, 90% and all had started after 35, 38 and 41 s, and had made their first syncs and offline edits after 171, 175 and 279 s.

## What stands in the way

1. **Hub CPU, 61 ms against 30.** Expanding, merging, logging and compacting an edit take 33 ms, which alone exceeds the target. [cold-edits.md](cold-edits.md) shows that Pebble's options gain at most 8% of that.
   Building and compressing the pull take another 18. Both need a format that appends deltas and stores them ready to send.
2. **The burst, 31 s against 15.** It needs 298 core-seconds, or 19 s on all 16 cores. So no scheduling can meet the target. At the measured use of 73%, it needs 44 ms per catch-up, and no slow site.
3. **The fault storms, 1.40 s against 1 and 1.73 against 1.5.** The plain storm already has 1.16 s, and the faults add 0.24 and 0.57. Without the slow sites both targets are met, with 0.75 and 0.97 s.
   A tablet computes for 200 ms against a limit of 10, so a site that loses half of its processors delays its 80 tablets. Only a cheaper tablet would remove that.
4. **The slow link has a margin of 3%,** in one run. The roaming tablets by themselves have 2.82 s.

## What breaks

The sites were then replaced by the other 50, of which 49 were ready in time; the last lost 61% to its host, and made its offline edits during the storm. **All their 19,600 tablets reconnected within 10 s, which is 29 times the specified rate. Hub 0 got SIGKILL at second 15, and was started at 45.**
A mistake in the script left this storm without interactive writes and `_compact`. The hubs had 20,000 file descriptors, which allow 14,314 connections of tablets.

| Outcome | Tablets | When, s |
|---|---|---|
| Caught up | 13,429 | |
| The one-shot sync failed: hub 1 closed the connection before it answered | 2,880 | 25 to 29 |
| It failed with 503, `too_many_connections` | 1,117 | 31 |
| It failed: no handshake within the timeout | 278 | |
| Still waiting after 190 s, and cancelled | 1,896 | |

1. **The connection limit.** Hub 1 could not hold both regions, and refused the excess as [documented](../docs/limits.md). One-shot syncs had used up their four passes 10 to 16 s after the kill, so the application must repeat them.
   The hub stayed ready, with at most 6.6 GiB of memory and no write stall.
2. **The queue did not follow the capacity** ([bug 1110](bug-1110-queue-stays-beside-an-idle-hub.md)). Hub 0 served again 11 s after its start, and took 6,300 tablets from hub 1.
   It had finished them at second 134, and was then nearly idle while hub 1 had a queue of 4,900 and ended only 29 sessions a second.

**Nothing was lost.** Every tablet then synced twice with its depot, the first time within 63 s. All 19,600 tablets and 147 depots matched the edit graph, and the leaves of both hubs: 65 million documents, and no violation.
The hubs' own bodies were not verified in this run.
