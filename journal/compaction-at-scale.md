# Compaction at 12 million documents

**Problem.** Loading a hub took 618 s, with stalls of 15 s, and compaction cost about 40 ms per catch-up. The disk was blamed,
but was only 15 to 25% busy. Profiles showed one multi-gigabyte compaction of level 0 at a time, while level 0 sat at its limit
and every point read visited all of its sublevels.

## The shape of the tree

A model at a quarter of the size: `bench/storage -documents 3000000` with incompressible 540-byte bodies, in memory, on 8 cores of
a shared machine, with the memtable, tables and cache divided by four. Sizes below are the full ones. Each row is one run, so
compare bytes before rates. 900,000 updates follow the load.

| Memtable, base level (MiB) | Other changes | Stalls | Debt after the load | Compacted per document, per update | Updates per second |
|---|---|---|---|---|---|
| 64, 512 | None | 4 | 3.3 GB | 3.2, 10.2 KB | 37,000 |
| 64, 512 | A, 4 KiB blocks | 5 | 4.3 GB | 2.7, 10.3 KB | 26,000 |
| 256, 2,048 | A, 4 KiB blocks | 0 | 3.5 GB | 2.2, 8.0 KB | 30,000 |
| 64, 2,048 | A, B, 4 KiB blocks, level 0 threshold of 16 | 0 | 1.9 GB | 4.8, 11.3 KB | 29,000 |
| 128, 1,024 | A, B, C | 0 | gone in 1.6 s | 6.5, 8.5 KB | 45,000 |
| 64, 128 | A, B, C, level multiplier 6 | 0 | gone in 0.8 s | 5.2, 10.4 KB | 46,000 |
| **128, 256** | **A, B, C, level multiplier 6** | 0 | gone in 1.2 s | 5.2, 7.2 KB | 55,000 |

- A: no compactions triggered by reads or tombstones, and MinLZ level 1 throughout. Neither trigger had fired in the first
  row, so turning them off has no measured gain.
- B: flushes split into small tables, tables that do not double with each level, and up to six compactions at once instead of two.
- C: 8 KiB blocks, and [huge pages](huge-pages.md), which were removed later.

**Wrong guesses.** A deep level 0 and a large base level should rewrite less. But Pebble spends the depth on compactions within
level 0, and point reads are over half of an update's cost and grow with that depth. Each flush spans all keys, so every second
one rewrites the whole base level, and a small one is cheaper. The first four rows also look better than they are, because they
end with debt; the benchmark now waits until compaction is idle.

**Cost.** The larger memtable doubles the recycled logs, to about 0.5 GB, and the log that a restart replays. That time was not measured.

At full size, with a 64 MiB memtable and together with [stored compression](stored-compression.md), each hub then took its 6
million documents in 125 to 150 s, bound by CPU, and compaction cost 12 of 44 ms per catch-up.

## Requested compaction

Pebble flushes a memtable that has any key in the requested range. Under load every step therefore flushed, and every second
flush rewrote the base level, outside the throttle. A step now names a single key of the table that it means, and ignores tables
newer than the request, so it ends under any load. The longest pause rose from 30 s to 2 minutes, because a step through four
levels can take seconds. Neither change was measured alone.

## Blocks, for records that are compressed already

600,000 documents behind a cache that most reads miss, on a shared machine; two to five runs of each read.

| Blocks | Bytes per document | The same without a codebook | Catch-up reads | Read by id | Requested compaction |
|---|---|---|---|---|---|
| 8 KiB | 910 | 1,522 | 2.1-3.2 ms | 38-46 µs | 7.7-10.4 CPU-s |
| 16 KiB | 897 | | 2.4-2.6 ms | 37-47 µs | 8.3 |
| 32 KiB | 883 | | 1.9-2.4 ms | 33-42 µs | 7.4 |
| **16 KiB; last level 32 KiB, with MinLZ level 2 where samples gain 7%** | 877 | 1,213 | 2.0-2.2 ms | 37-38 µs | 8.1-9.2 |

Small blocks were expected to make a cold read by id cheap, and were on main for a while (`da46a52`). They did not: a block that
shrinks by less than 25% is stored as it is, and then its size hardly matters. They also missed the disk target of 1,250 B for
documents without a codebook. With no block compression at all, a document took 990 B.

## Restarts

A start flushes the log, and even the few keys of an idle hub span the base level. Every second restart therefore rewrote that level: 59 MB were read
with 30 unfinished uploads, against 0.3 MB with 3. If level 0 has under 256 KiB in fewer than 8 sublevels at the start, compactions now wait for the
next flush or request, and both cases read 0.3 MB. A higher threshold would have deepened level 0 under load too.
