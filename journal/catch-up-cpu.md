# Processor time of a catch-up in 0.5.0

## Problem

The targets are 12 ms on the hubs in `checkpoint`, 20 in `lan`, 40 for a first sync, and 70 ms on a tablet that stays under 56 MiB.
[hub-cpu.md](hub-cpu.md), [sending-cost.md](sending-cost.md) and [write-path.md](write-path.md) have the earlier attempts.

**All four are missed.** A tablet takes 12 to 18% less and peaks 2 to 3 MiB lower. The hubs take as long as before.

## Method

The machine, a 32-vCPU EPYC VM, had a load average of 70 to 450, and consecutive runs of one executable differed by 20%. So two variants ran at once on the same eight cores:

```sh
bench storm -binary COPPICE -scenario checkpoint+uniform -tablets 30 -rate 4 -hub-cores 2
```

Three at once at 8 a second overloaded the cores, and those runs were useless. Smaller changes were judged by `perf record -e cpu-clock -F 2000 -g`, limited to the storm's
period, with unchanged functions as the reference: they agreed within 7%. Every run verified every leaf. Peak RSS is `VmHWM` of the storm alone, as the mean and the maximum of the tablets.

## Result

Builds with cgo, with and without the first five changes below. Both have the abbreviated ancestors.

| Three pairs | Before | After |
|---|---|---|
| Tablet, ms | 191, 191, 202 | 169, 160, 166 |
| Tablet's peak RSS, MiB | 57-58; at most 62 | 55; at most 58 |
| Hubs, ms | 33.3, 37.3, 36.3 | 36.7, 36.0, 37.7 |
| One pair of `new`: tablet; hubs, ms | 264; 77 | 200; 71 |
| The same: peak RSS, MiB | 48; at most 50 | 51; at most 53 |

Without cgo, as released, a tablet exceeded 56 MiB at the peak of a catch-up, and did before: its memtables are on the heap, which grew by half. In two pairs, the change of
the collector and the release took it from 180 and 154 ms to 167 and 135, and its peak from 61 MiB (at most 65) to 61-62 (at most 69). Growth by a quarter gave 57 MiB against 60, for 179 ms against 158, and was [kept only later](tablet-memory.md#fourth-round-the-peak-of-a-catch-up).

Three alternating runs with `-tablets 60 -rate 15` gave a tablet 232, 250 and 195 ms before, and 178, 172 and 173 after. The hubs took 33.8, 37.3 and 33.2 ms, and then 33.0, 31.0 and 34.7.
The machine's load changed during them, so the pairs are the better measure of the gain.

## What each change gained

Tablet's milliseconds in the profile, of about 200.

| Change | Part | Before | After |
|---|---|---|---|
| `lzp`'s decoder has slots of one byte, and keeps neighbors apart from indexes. The format is unchanged | Receiving and decoding | 31 | 19-21 |
| A block's pointers are read in id order, and its records in descending key order | Those reads | 22 | 17 |
| An expanded transfer is decoded once | `mergeTransfer` | 7.8 | 6.5-6.8 |
| A commit's batch is sized once | Filling it, under the commit lock | 3.9 | 2.0 |
| The idle release runs on one processor | Go's scheduler | 12-14 | 4-5 |
| In the same commit: no collection until the heap has grown by 10 MiB | Marking; scavenging | 19; 3.1 | 16-18; 1.9 |
| Only a hub runs the starvation probe, which had just been added | An idle tablet, in 10 s | 105 | 4.5 |

- The decoder gains only 10% with a warm cache (5.5 to 5.0 ms). Its tables had about the size of the second-level cache, which the merge shares.
  The same split seemed to slow the encoder, which then touches two cache lines for each byte, so it keeps its layout.
- `runtime.GC` calls `Gosched` after each span that it sweeps. Each call woke the other processor.
- The embedded library gains from the first four only. An idle hub still spends 1% of a core on the probe.

## What failed

| Idea | Result |
|---|---|
| Records in **ascending** order | 25 ms against 16 unsorted. Before a forward seek Pebble tries four steps, and on a tablet those load two more blocks |
| `GOGC=400` | 156 ms against 177, but a peak of 61 MiB |
| No idle release | 167 ms against 158-177, at 57 MiB when idle instead of 48 |
| One processor for a tablet throughout | 4 to 10% less, and one processor for reads during a catch-up too. Its gain was probably that of the release |
| Try a replacement of the same length first when searching for an anchor | No change: 0.55 s against 0.51 in the profile of `BenchmarkCatchUp` |
| Insertion sort for the members of a canonical body | 10% of the canonical form, or 0.3 ms |
| A timer slack of 300 µs, which slows the runtime's monitor thread | 1.1 ms less on the hubs and 1.7 on a tablet. The p50 of that one run was 430 ms against 176 |
| Huge pages for Pebble's memtables (`glibc.malloc.hugetlb=1`) | No gain in two overloaded runs |
| Profile-guided optimization | Within the noise in two runs, and four minutes of processor time for a cold build |

## Why the hubs stay where they are

Milliseconds of both hubs per catch-up, one profile each.

| | `checkpoint` | `staggered+small-cache` | `lan` | `new` |
|---|---|---|---|---|
| Scan the feed; read the records | 1.9; 4.1 | 0.6; 1.2 | 1.0; 1.8 | under 1; 7.6 |
| Encode the entries | 2.3 | 1.7 | 2.4 | 3.2 |
| Compress | 6.3 | 5.1 | 7.0 | 48 |
| Receive the push, expand and merge it, on both hubs | 12.0 | 10.4 | 14.3 | 1.3 |
| Log and fsync | 2.2 | 1.3 | 4.1 | |
| TLS and HTTP, with the interactive writes of `lan` | 1.2 | 1.6 | 6.1 | 6.0 |
| Go's monitor thread and scheduler | 4.5 | 3.2 | 5.3 | 3.7 |
| All | 39 | 32 | 53 | 80 |

No function of `checkpoint` has more than 1.3 ms of its own, apart from the kernel's context switch.

- **A delta column was not built.** Of the 4.1 ms of reading, half is a walk over replaced records in the memtable, which only a benchmark's hub has for a whole crew.
  From tables, as in a fleet, reading takes 1.2 ms and a share of 1.0 for zstd. The column could save at most that and 0.8 ms of parsing stamps, less what each write would add.
- **If the pull cost nothing, `checkpoint` would still take 23 ms.** Thirty edits take about 200 µs each on each hub: a cold pointer, a block of 32 KiB, the revision id, the merge, stamps and nine keys.
  No step has more than a sixth of that, so shipping merged records to the peer would leave its reads and its commit.
- **A first sync is zstd** at its fastest level, on 7 MB. Only stored or cached compressed batches would halve it; see [sending-cost.md](sending-cost.md).

A tablet's remainder is as flat: reading 21, patching 15 (of which about 7 derive revision ids, which saves bytes), merging 10, stamps 5, commits 16, `lzp` 20, flush and log 16, and the runtime about 40.
Reusing the expansion's pointer in the merge would save 4, and was not built: it needs a proof that no commit came between them.

## A second look, without cgo

It sought whole pieces of work to skip or share, and **kept no change to a catch-up's CPU.** The VM has no instruction counters, and its load average was 85 to 340.

**Profile-guided optimization gains nothing.** The profile was that of two hubs and 30 tablets in `checkpoint`. The cold build took six minutes of processor time.
With a `default.pgo`, CI would pay that for each target and each set of build flags. Milliseconds, with both variants running at once:

| | Hubs | With PGO | Tablet | With PGO |
|---|---|---|---|---|
| `checkpoint` | 59.3, 56.3 | 59.7, 53.7 | 265, 245 | 272, 245 |
| `lan`, 5 arrivals a second | 139 | 142 | 247 | 247 |

**A tablet,** in percent of one `perf` profile. Page faults, which are 8% in all, are counted where they occur. The tool inflates the cost of context switches.

| Piece | % | Why it stays |
|---|---|---|
| Commit: stamps, sorting, memtable | 13 | Without stamps (3.6), the next edit of a pulled document could travel whole |
| Garbage collection | 10 | It trades against the memory limit. A catch-up allocates about 28 MB: 5.5 for Pebble's blocks, and at most 2.4 at any other site |
| Flush and log | 10 | Without the idle flush, a later catch-up would do the same work |
| Read pointers and records, the former twice | 14 | The second read (2) needs a proof that no commit came between them |
| Patch | 9 | A third derives revision ids, which saves bytes |
| `lzp` | 8 | It saves a quarter of the bytes |
| Go's monitor thread and scheduler | 8 | See the timer slack above |

Dropping the first three and the last entirely would leave 59%, where the target needs about 40%. The record file of its own, which reached 26-30 ms outside the product, is the only design known to get there.

**The hubs at full size** (12 million documents, 8,000 tablets in 120 s, compaction throughout) take 103 ms, and their profile is not that of a small storm.

| Piece | % |
|---|---|
| Compaction and flushes | 31 |
| Expand pushed edits, on both hubs: four fifths are cold reads of a pointer and a record | 15 |
| Read and encode the pull | 12 |
| Merge and commit | 10 |
| Compress frames | 8 |
| Marking by the collector | 5 |
| Go's scheduler | 3 |

Across those pieces, loading Pebble's blocks takes 21%. Compaction alone costs more than the target of 20 ms. So what stands in the way is the storage layout: a small edit
rewrites a record of 2 KB in each level, and reads blocks of 16 to 32 KiB on both hubs. Separate value files, or pointers in small blocks, would change the stored files, and were not tried.

## QUIC stays

`cellular+checkpoint+uniform`, 80 tablets, three pairs. The other variant never dials QUIC.

| | QUIC | TCP alone |
|---|---|---|
| p50, s | 2.26, 2.27, 2.37 | 2.75, 2.76, 2.97 |
| Slowest of 80, s | 3.16, 3.15, 5.35 | 3.99, 4.60, 5.35 |
| Hubs, ms | 55, 59, 55 | 38, 42, 40 |
| Tablet, ms | 235, 241, 232 | 209, 220, 215 |
| KB | 173 | 153 |

It costs the hubs 16 ms, twice the earlier estimate: 8 in `quic-go` and its system calls, and most of the rest in waking up for about 100 acknowledgements. It saves half a second of the median, and more of the tail in two of three runs.
