# A soak of one hour

Does anything leak, fail to drain or break a promise only with time? A tester model ran commit a3e647b6 once, on separate processes.

## Method

- **The fleet.** Two hubs on one core each, three depots and 12 tablets, with `revs_limit` 20 and a TCP proxy on each link. Half of the tablets were manual and a third roamed. A third, and one depot, were on demand.
- **The load.** One client on each node read, edited, deleted, resolved, reassigned and imported 4,200 orders, a tenth of the writes with a photo.
- **Overload.** For 70 s of about every 190, six clients wrote in bulk to 9,000 further orders, while 36 more tablets edited and synced at once. Some of those started empty.
- **Faults.** 176 kills, 141 pauses, 151 partitions, 141 slow or breaking links, 51 restores and 23 empty disks. After the first 100 s, one hub, one depot and two tablets were never restarted, so that their resources could be followed.
- **Checks.** The load stopped six times. Every node was then compared with the hubs, and the recorded replies with an unpruned graph of the edits:
  lost edits, false conflicts, stale reads and writes, leaks, the results of syncs, `caught_up`, `pending_edits` and `last_complete`. The current channels were compared between nodes, but not with a model of the routing rules.

Other jobs kept the machine's load average between 100 and 550 from minute 15 on, so no figure here measures speed.

## Results

The clients had 223,000 writes acknowledged, and the overload 1.2 million. The checks covered 421,000 reads, 17,000 results of syncs, 11,700 values of `last_complete` and 484 claims of an upload.
All 1,872 syncs of the overload succeeded, the slowest in 95 s.

| Pause after | The fleet converged in |
|---|---|
| 2 and 11 minutes | 18 and 21 s |
| 21, 33 and 47 minutes | Not within the 2 minutes allowed |
| 59 minutes | 34 s, with every attachment verified, and `coppice check` passing on all 17 nodes of the fleet |

- **At 21 and 33 minutes,** moves that a server had lost with its disk were in the quarantine, as [documented](../docs/recovery.md#what-the-hubs-have-lost). The test released 7 such records from then on.
  At 33, the second hub was also still recovering from a restore, and a depot and some tablets had backlogs. That was not traced; the load average was about 500.
- **At 47 minutes,** only the restored second hub was not ready. It was still copying retained photos: [bug 1313](bug-1313-retained-files-are-copied-one-at-a-time.md). In the last period it kept its disk.
- **The last two checks found no lost edit.** The two before listed 13 revisions that tablets held and the hubs lacked. In all, 621 revisions were lost with the disk of every node that had shown them.
- One read lacked an acknowledged write. That was a former crew's stock push, which a depot [only forwards](../docs/guarantees.md#4-a-node-reads-its-own-writes-and-refuses-stale-ones).

| Minute | 10 | 20 | 30 | 40 | 50 | 59 |
|---|---|---|---|---|---|---|
| Hub: memory, MiB | 657 | 808 | 1,036 | 1,154 | 1,215 | 1,099 |
| Descriptors, at most 217 | 68 | 83 | 143 | 143 | 79 | 62 |
| Disk, MiB | 1,101 | 1,153 | 1,233 | 1,257 | 1,319 | 1,417 |
| Depot: memory | 200 | 180 | 207 | 219 | 209 | 245 |
| Descriptors, at most 96 | 44 | 39 | 51 | 54 | 39 | 50 |
| Disk | 89 | 110 | 133 | 144 | 160 | 177 |
| Tablet: memory | 61 | 68 | 57 | 56 | 59 | 62 |
| Descriptors, at most 45 | 30 | 32 | 29 | 31 | 38 | 31 |
| Disk | 18 | 21 | 23 | 24 | 28 | 26 |

Descriptors and the tablet's memory levelled off. The hub's memory stayed below its caches of 1.25 GiB. The depot's rose slightly, and an hour cannot tell whether that ends.
The servers' disks did not level off, and could not: they keep history for 45 days, and removed photos for 30 or 90.
