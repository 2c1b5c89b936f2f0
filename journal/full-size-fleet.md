# The whole fleet at full size

## What ran

Two hubs of 8 cores and 32 GiB, and 100 site machines of 4 cores and 16 GiB, each with 3 depots and 400 tablets: 40,302 `coppice serve` processes and 12,000,432 documents. All were AMD EPYC VMs whose traffic went through user-space tunnels, which with the kernel took about one core of a busy hub. With WAN delay, round trips were 20 ms from a site to its hub, 60 ms to the other hub, and 40 ms between hubs. Tablets reached their depot over loopback. The last column's storms are in [docs/performance.md](../docs/performance.md).

Two runs started only every second site and halved the storm's duration. That keeps the hubs' data and the arrival rate at about a third of the cost. Every figure is one run, each column had other VMs, and one gzip test took 0.9 to 1.6 s on them. The columns therefore show the changes together; the linked entries measure them alone.

| Commit | 600d649 | 219ee94 | fa83d7e, patched | 7613d8a | 0ea8435 | a3dda4c |
|---|---|---|---|---|---|---|
| Sites | 100 | 100 | 50 | 50 | 100 | 100 |
| Load, until both hubs hold everything | 618 s (02e91ea) | 745 s | interrupted | 314 s | 299 s | 258 s |
| Hub disk after it | 15.2 GB | 15.4-17.7 GB | 11.6 GB | 11.9 GB | 11.6 GB | 11.2-11.6 GB |
| Empty depots catch up and tablets start | 56 s | about 50 s | about 14 s | | 34 s | 30 s |
| First sync and offline edits | 515 s | about 445 s | about 99 s | about 105 s | 221 s | 189 s |
| Storm at the hubs: p99 | 0.66 s at 20 ms | | 0.31 s | 0.23 s | 0.22 s | 0.18 s |
| Hub CPU per catch-up in it | 108 ms | | 44 ms | 44 ms | 46 ms | 42 ms |
| Of which compaction | 37% | | 24% | 18% | 16% | |
| Burst: all done | 67 s | 43 s | 9.6 s for 4,000 | 13.4 s for 4,000 | 28 s | 27 s |
| Write p99 in it | 94 ms | 67 ms | 35 ms | 17 ms | 93 ms | 20.3 ms |
| A hub loses power: p99 | 3.9 s | | | 3.6 s, no delay | 1.3 s | 4.4 s, silent |
| Rebuild of a hub | 755 s | | 189 s | | 263 s | 118 s |

## What bent

**The burst.** On 600d649 one hub took 67 s on 5.4 cores and the other 37 s, and the guess was a hidden stall. On 219ee94, with a trace, goroutine dumps and kernel counters, they took 39 and 43 s, and there was none. Of 8 cores the hub had 5.8-6.1, tunnels and kernel about 1, steal 0.1-0.2, and 0.6-1.2 were idle. The disk was 25% busy and no connection was dropped. Slot holders spent half a core blocked, mostly on the block cache's mutexes, and half in `pread`. The 67 s did not recur; a slow VM would explain it, but that is not proven. The remedy was less work: zstd took 23% and compaction 28% ([stored-compression.md](stored-compression.md)).

**Loading and rebuilding.** The first run blamed the disk, which was wrong. The disk was 15-30% busy and up to five cores were idle, while writes stalled for as long as 15 s behind one single-threaded compaction out of level 0. See [compaction-at-scale.md](compaction-at-scale.md). The same kind of disk then took 590 MB/s.

**Merging updates of cold documents** ran at 10,000 a second on 6.5 cores. Point reads were 42%, and each ran twice, for the offer and for the merge: the cache meant to connect them was too small for 150 sessions. It is now four times as large, and blocks are 8 KiB instead of 32. The run on 0ea8435 merged 12,000-20,000 a second on 5.5 cores.

**The link between hubs** was one session among thousands, and compared offers on one goroutine. It merged 6,000 edits a second beside four idle cores, and its backlog took 300 s of the set-up. It now compares in parallel and bypasses the queue (abefd07).

**A race that no test had.** On 12bc931 the parallel parts of one merge adopted the same codebook and unlinked each other's file. The session between the hubs failed every 2 s. That run continued with a mutex patched in; 39e114d is the fix.

**Depots that fail over** have no checkpoint, and each costs about 0.4 s of index scans. They move few bytes, so they kept the priority of short sessions, and tablets waited behind all of them: with only 75 depots, the median just after the failure was 3.4 s. Priority now ends after 8,192 scanned entries (846afab). With 150 depots the surviving hub was busy for 25 s, and the median stayed at 0.5-0.7 s.

**Writes during a burst.** Adapting the number of slots ([sync-scheduling.md](sync-scheduling.md)) seemed to fix them at half size without delay, and cost throughput: 1.3-1.9 cores now stay idle. At full size, writes after the first 1.4 s took at most 27 ms, but those within it took up to 385 ms. In that interval each hub accepts 4,000 TLS connections, outside the slots. With a limit on connection set-up ([connection-burst.md](connection-burst.md)), the slowest write took 44 ms.

## The run on 0ea8435

**Hub CPU** in the LAN storm was 1.5-1.6 cores per hub: merging 20%, compaction 16%, reading records to send 12%, comparing offers 10%, HTTP and handshakes 7%, index scans 5%, frame compression 5%. Point reads, within merging and comparing, were 19%. A storm through the depots still costs the hubs 34 ms of the 46, because both merge every edit.

**Against 305,000 documents.** The same hub VMs, with 8 depots and the same arrival rate, used 63, 28, 46, 40 and 42 ms in five storms of 3 s. The mean gives 1.05×, and the cheapest 1.6×. Each short storm requests a compaction, which was 23% of their profile. The one-machine benchmark needs only 22-24 ms, so the environment seems to matter more than the size. The check after those storms found three documents one generation older on a depot than on the hubs. All three take interactive writes, and the check had started before the hubs stopped writing; the data was deleted before it could be read again. At full size every check waited for the hubs.

**A cold cache** costs 54 ms instead of 46, for a cohort that also pulls 10% more. Both hubs were killed and restarted, and the page cache was dropped. Some depots moved to the hub that was ready first, which refilled part of its block cache. Reads began at 130 MB/s and fell to 27.

**Losing a hub.** The slowest tablet took 4.3 s. The hub served again 9.9 s after its restart, having pulled 119,000 documents. The machine answered with resets meanwhile, so a silent failure was not tested. Its data did not fit the volume on which these machines discard unsynced writes. The rehearsal at a twentieth of the size (9c662e5) used that volume: all replicas verified, and an unreplicated database kept all of the 19,002 writes that it had acknowledged up to the power loss.

**The partition** lasted 33 s, in which each hub made 48,000 edits to the same 16,000 documents. Both counted all new conflicts 3 s after the heal. The depots had been compared with them after 18 s, and every tablet had synced after 36 s. All 40,302 nodes were then read: 156 million documents with every leaf and body, 6.3 million true conflicts summed over the replicas, and no violation.

**The rebuild.** One hub was killed and its data directory deleted, and the sites were shut down. On the same VM, with its peer 40 ms away, it received all 12,000,432 documents in 6.6 GB and served again after 263 s. It used 4-5 cores and wrote 290-400 MB/s. The check of its leaves and bodies had run for one of about two minutes when the machines had to be released, so it has no result. On fa83d7e a replaced machine listed the same leaves as its peer for all 12 million documents, and every body matched the edit graph. That check also reported 2.4 million lost edits, as expected from the 50 sites that had never made theirs. In the rehearsal the machine itself was replaced: 600,000 documents took 12 s and verified, and tablets then synced with the new hub.

## The run on a3dda4c

It used a new seed and no profiler, and closed three gaps of the previous run.

- **A silent failure.** The hub was cut off from the network before it lost power, so tablets got no resets. Each tablet that tried it first waited out the 3 s timeout: p90 4.0 s, p99 4.4 s, slowest 5.2 s. A shorter timeout would lower that, and abandon more healthy hubs on slow links.
- **The rebuild.** The machine was replaced, with the sites shut down. It served after 118 s ([merge-pipeline.md](merge-pipeline.md); it was also another VM). The check started at that moment: all 11,996,735 documents matched the edit graph and the peer's leaves.
- **The three differing documents** did not recur in the small fleet once its check waited for the hubs to stop writing. Its two sites each ran 33 catch-ups a second on 4 cores, with p99s of 1.6-3.6 s, so only its hub CPU is used.

**The hubs differed by 3× in the burst:** 8 s and 12.5 ms per catch-up against 27 s and 35 ms. In the first storm they had used 38 and 45 ms. Between the two, the faster one's median write fell from 2.8 to 1.5 ms and stayed there after a restart, and it also started and wrote the partition's edits 3-4× faster. That suggests its VM and not its state, but it is not proven. It also makes the cold storm, at 34 ms, look cheaper than the warm one, so the previous run's 54 against 46 ms is the better measure of a cold cache.

**The partition** lasted 15 s. One hub had counted all 16,000 new conflicts 6 s after the heal and the other after 12 s, against 3 s before. The first arrived after 3 s; the rest of the delay was not traced.

## Ten times the fleet, on paper

From the run on 0ea8435, except for the rebuild: 400,000 tablets, 3,000 depots and 120 million documents; 667 catch-ups and 20,000 offline edits a second in the storm.

| Resource | Measured | Ten times | Divided by adding hubs? |
|---|---|---|---|
| Serving tablets | 46 - 34 = about 13 ms each, 0.8 cores | 8 cores | Yes, or moved to the depots |
| Network | 0.53 MB each, 0.3 Gbit/s | 2.8 Gbit/s | Yes |
| Depots that fail over | 150 keep the other hub busy for 25 s | 4 minutes | Yes |
| Merging every edit, compacting and feeding depots | 1.1 cores per hub; at most 20,000 edits a second in large batches | 11 cores on every hub | **Only the depots' part** |
| Disk writes in the storm | 35 MB/s | 350 MB/s on every hub, more with one more LSM level | **No** |
| Disk space | 12-15 GB | 120-150 GB on every hub | **No** |
| Memory | 4-6 GiB, plus the data in the page cache | The data no longer fits. At the cold storm's rate, 0.3-1.3 GB/s of reads per hub | **Only the tablets' part** |
| Rebuilding a hub | 118 s | 20 minutes or more | **No** |

The first thing to give way is the merge rate of one hub. The storm would need the highest rate that 8 cores reached, and they reached it with all data in memory and no tablets to serve. Two hubs of 32 cores and 256 GiB, with a disk that sustains 1 GB/s, would carry it at about half load. On the present machines more hubs would serve the tablets, but each would fall behind the others' edits by a minute or more per storm; tablets would see older data, and lose nothing. Next are the burst, which needs 2,600 core-seconds and so about 140 cores at the measured utilization to end in 30 s, and the rebuild, which should start from a backup. Beyond that, hubs would have to hold only their regions' channels, as depots do.
