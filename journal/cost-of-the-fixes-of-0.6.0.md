# What the fixes of 0.6.0 cost

Commit dc4ce88c ran alternately with 5c3bcd0d (0.5.0), with seeds 1 to 3, on otherwise idle VMs of 32 cores. Both versions used the benchmark of dc4ce88c.
[docs/performance.md](../docs/performance.md) has the commands and ranges. No run of Coppice had a violation.

| Median of three runs | 0.5.0 | dc4ce88c |
|---|---|---|
| `cellular`: p50; p99, s | 2.96; 4.37 | 2.16; 3.77 |
| `cellular`: hub CPU; tablet CPU, ms | 65; 327 | 68; 281 |
| `lan`: p50; p99, ms | 141; 323 | 136; 287 |
| `lan`: hub CPU; tablet CPU, ms | 42; 268 | 41; 217 |
| `checkpoint+uniform`: KB; hub CPU; tablet CPU, ms | 227; 27; 181 | 154; 28; 188 |
| Set-up of those `lan` and `cellular` storms, six runs: load; first syncs and edits, s | 3.1; 11.4 | 4.9; 14.4 |
| `_revs_diff`; `_bulk_get`; `_changes`, thousands a second | 1,564; 1,110; 1,813 | 844; 702; 1,495 |
| `_find` on 16 connections, a second | 6,083 | 3,719 |
| Scan that matches a day; everything, thousand documents a second | 702; 240 | 580; 150 |

No median of the catch-up is worse than the range of 0.5.0. The set-up and the bulk reads are slower.

## The release

cac3f2af then alternated with 0.5.0 in the same way. Every run verified its answers. One `lan` run of cac3f2af took 62 s to start its fleet.

| Seeds 1, 2, 3 | 0.5.0 | cac3f2af |
|---|---|---|
| `cellular`: p99, s | 4.42, 4.71, 4.36 | 3.11, 3.31, 3.25 |
| `cellular`: hub CPU, ms | 70, 76, 62 | 82, 70, 70 |
| `lan`: p99, ms | 309, 278, 272 | 267, 269, 295 |
| `lan`: hub CPU, ms | 41, 43, 38 | 40, 43, 44 |

## The last 78 commits

The first three `cellular` runs had a p99 of 3.2, 4.0 and 3.8 s, where earlier commits had 3.1-3.3 s, and one roaming tablet took 5.7 s. That looked like a regression, so dc4ce88c also alternated with a3e647b6.
It was none: with 200 tablets and random loss, p99 is the second slowest tablet.

| Seeds 1, 2, 3 | a3e647b6 | dc4ce88c |
|---|---|---|
| p50, s | 2.13, 2.21, 2.15 | 2.16, 2.17, 2.20 |
| p99, s | 3.43, 3.22, 3.83 | 3.01, 3.21, 3.44 |
| KB with a checkpoint | 173, 175, 176 | 174, 176, 176 |
| Hub CPU, ms | 74, 72, 73 | 70, 75, 69 |

## Large query results

A scan that matches everything had slowed since [the earlier figures](performance-history.md#queries) of 209-235 thousand documents a second. The cause is commit 1279c7ec, the fix of [bug 1281](bug-1281-stalled-queries-hold-memory.md).
Alternating with its parent, in `bench api -phases scan`, it reads 126, 135 and 75 thousand a second, against 195, 192 and 205; the VM waited for its host in the run of 75.
A page now has 256 KiB instead of 2 MiB, and each starts its parallel readers again. That bounds the memory of stalled responses, so it stays.

Two small changes did not help. In `bench api`, the scan read 127-145 thousand documents a second before them (three runs):

| Change | Reason | Thousand documents a second |
|---|---|---|
| A busy server has 32 MiB of heap headroom also without sync sessions | With cgo, a profile showed 37% of the time in the collector, against 8% in 0.5.0 | 130-143, in six runs |
| That, and the rows of a batch are allocated at once | `readCandidates` itself made about a tenth of the scan's allocations | 130-145, in three runs |

The guess was wrong because it came from a build with cgo, whose live heap is 4 MiB. The timed builds have none, so their memtables are in the heap. Neither change was kept, or timed with cgo.

## `_changes`

The feed looked up the request's `User-Agent` for each row, which took 9% of its handler's time. It now does so once. In `bench api -phases changes -duration 4s`, three runs listed 1,739-1,823 thousand rows a second, and the two of its parent between them 1,606-1,609.

## `aged` does not stall

With 10 tablets, beside eleven other storms, `aged` had not ended within 150 s. Its set-up is slower, and its catch-up is faster. These six runs, with seeds 1 to 3, ran at the same time on five cores each, and had no violation.

| | 0.5.0 | 675dc8f0 |
|---|---|---|
| Ageing, in which one tablet restarts and writes for each writer id, s | 92-93 | 115 |
| Load; first syncs and edits, s | 7.7-8.1; 7.8-8.2 | 7.8-8.3; 11.0-11.5 |
| Catch-up p50, ms | 854-960 | 412-632 |
| Hub CPU, ms | 177-194 | 103-119 |
| KB with a checkpoint; of a first sync | 316-325; 4,268-4,298 | 207-216; 3,207-3,351 |

## The slower load

The load of a `lan` storm with 200 tablets took 4.4-5.1 s in three runs. That of 0.5.0 took 3.0 and 4.8 s; its third run printed nothing within 60 s, which was not examined.
In one hub's profile, `_bulk_docs` takes no more time than before, 5.2-5.9 s against 5.4-7.6. The sync with its peer takes 5.1-5.6 s against 1.9-2.4, of which `Handle.Merge` has 2.9-3.3 against 1.0-1.5.

## Open

- Why the sync between hubs costs more during a load, and why the ageing is slower, was not identified.
- With `slow-disk` and `starve`, tablet to tablet p99 was 0.77 and 0.45 s, against 0.50-0.53 and 0.18-0.25 s [earlier](performance-history.md#failover). Each ran once, and both meet the target.
