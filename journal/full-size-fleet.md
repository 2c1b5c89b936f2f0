# The whole fleet at full size

## What ran

Two hubs of 8 cores and 32 GiB, and 100 site machines of 4 cores and 16 GiB, each with 3 depots and 400 tablets: 40,302 `coppice serve` processes and 12,000,432 documents. All were AMD EPYC VMs whose traffic went through user-space tunnels, which took about one core of a busy hub. Round trips were 20 ms from a site to its hub, 60 ms to the other hub, and 40 ms between hubs. Tablets reached their depot over loopback. Commit 600d649 ran everywhere; before the last storm the hubs were restarted on ce5f9e5. The figures of the five storms are in [docs/performance.md](../docs/performance.md). Each ran once.

| Set-up step | Time |
|---|---|
| Load 12 million documents, half on each hub, until both held all (commit 02e91ea) | 618 s |
| 300 empty depots catch up, and 40,000 tablets start | 56 s |
| First sync of 39,600 tablets from their depots | 74 s |
| 1.2 million offline edits; 3.6 million edits at the depots, until both hubs held them | 441 s |

## The rehearsal

At a twentieth of the size (commit ce6f697: 2,000 tablets, 15 depots), with a separate load of 12 million documents into two more hubs, because a twentieth says nothing about a hub's disk.

| Finding | Consequence |
|---|---|
| 12 million documents took 18-20 GB of the 26 GB free, before any edit | The last level got larger blocks and stronger compression. The full run had 15.2 GB after loading, and up to 18.6 GB during the edits and storms. |
| Loading fell from 48,000 to 12,000 documents a second, with the disk saturated at 280 MB/s | 692 s became 618 s. The load moved to the hubs' machines, so that the 400 other cores need not wait for it. |
| A tablet used 520-640 ms of CPU per catch-up | 200-250 ms in the full run; see [tablet-storage.md](tablet-storage.md). |
| Healing a 15 s partition took 13 s | Servers now notice a dead idle link. The full run's hubs agreed after 7 s. |
| A new hub answers 503 from its first contact with a peer until it has caught up, after having been ready | Correct, and the loader retries. |
| `verify` reported servers that differed | The benchmark's fault: it ran while the hubs still took interactive writes. Phases now wait for every machine. The final comparison found none. |

## What bent

Nothing broke: no violation, stalled tablet or failed write on a running hub.

**Merging updates of cold documents.** A hub took the 3.6 million edits at about 11,000 a second on 6.2 cores. Half of the profile was point reads, since the old record was read once to build the basis and again to merge, each time decompressing a 32 KiB block. That is the price of the smaller disk. Commit 6405f6e keeps the record between the two reads; it saved 4-20% in a smaller test, and this phase was not repeated.

**Hub CPU per catch-up** was 108 ms. 37% was compaction, 18% zstd, 15% merging and 8% reading records. The guess was that a storm through the depots would leave the hubs idle. They still used 73 ms: both must merge every edit, and both compact all the time. So serving a tablet costs about 35 ms, and being a replica costs each hub about 36 ms. On ce5f9e5, which throttles compaction harder and has the read above, the first 50 s of a storm cost 99 ms. That is no clean comparison: the hubs had just restarted with empty block caches, and the last cohort pulls 12% more than the first.

**The burst** took 67 s against a target of 30. One hub was done after 37 s; the other, which used more CPU for the same work in every phase, took the 67. That one used 5.4 of its 8 cores over the first 51 s, a third of that in zstd. What held it below 8 was not established: the scheduler leaves one processor free, and the tunnels need about one. Memory stayed bounded, at 4.3 GiB against 3.2 GiB in the ordinary storm. Interactive writes rose to 94 ms at p99. Reaching 30 s needs at most 60 ms per catch-up on 16 fully used cores; storing bodies compressed ([wire-compression.md](wire-compression.md)) is the largest step left.

**A cold cache hardly matters.** With the hubs' page cache dropped just before the storm, a catch-up cost 112 ms instead of 108. A crew's changed records are adjacent, so they take few reads. The block cache was not dropped.

**Losing a hub.** The power went 73 s into the storm. The other hub took all tablets, and the 150 depots too, none with a checkpoint there. Tablets that arrived from 66 to 90 s had p50 1.8 s and p99 4.3 s; later ones 0.7 s and 1.5 s. The hub served again 10 s after its restart, which it spent catching up. Its data did not fit the volume on which these machines discard unsynced writes, so this tested failover and recovery, not fsync.

**The partition.** Each hub made 48,000 edits to the same 16,000 documents while the regions were separated. Both hubs counted all 16,000 new conflicts 7 s after the heal. Every tablet then synced twice with its depot, and all 40,302 nodes were read: 156 million documents with every leaf and body, 6.3 million true conflicts summed over the replicas, identical revisions everywhere and no violation. That took 167 s.

**The rebuild.** An empty third hub, with one peer 40 ms away, refused clients for 755 s and received 8.6 GB; its document and conflict counts then equalled the peer's. Its bodies were not checked, and no hub was actually removed: it ran beside the partition and the final check, to save time. The first half took 217 s and the second 538 s. Like the load, it is bound by compaction and the disk, not by the link. It also showed a bug: progress read 98% at half way, because the total counted only the documents requested so far. That is fixed. In the rehearsal a real replacement of 600,000 documents took 25 s.

## Ten times the fleet, on paper

400,000 tablets, 3,000 depots and 120 million documents; 667 catch-ups and 20,000 offline edits a second in the storm.

| Resource | Measured | Ten times | Divided by adding hubs? |
|---|---|---|---|
| Serving tablets | 35 ms each, 2.3 cores | 23 cores | Yes, or moved to the depots |
| Network | 0.8 MB each, 0.4 Gbit/s | 4.3 Gbit/s | Yes |
| Depot connections | 150 depots per hub | 1,500 per hub | Yes |
| Merging every edit | 2,000 a second; a hub can do about 11,000 on 6.2 cores | 20,000 a second: 11 cores on every hub | **No** |
| Disk writes while merging | 200-280 MB/s at 11,000 edits a second | 360-510 MB/s on every hub, more with one more LSM level | **No** |
| Disk space | 17 GB | 170 GB on every hub | **No** |
| Memory | 3.3 GiB, plus 17 GB of page cache | The data no longer fits; the 30% that changed would take 50 GB | **No** |
| Rebuilding a hub | 13 minutes | More than two hours | **No** |

The first thing to give way is the merge rate of one hub, through its disk. Two hubs of 32 cores with a disk that sustains 1 GB/s would carry the storm. On the present machines, eight hubs would serve the tablets, but each would fall behind the others' edits by about 100 s per storm; tablets would see older data, and lose nothing. The next is the rebuild, which would take hours through the sync protocol, so a hub should be replaced from a backup and catch up from there. Beyond that, the serial step of a commit caps one database at about 70,000 documents a second, and hubs would have to hold only their regions' channels, as depots do.
