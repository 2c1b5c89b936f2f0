# A hub's CPU per catch-up, with deltas

## Problem

The target is half of what 0.1.0 takes, and never more than it. With deltas and plain records, a catch-up took 76 ms against 31-38. A profile had 28 ms of compaction and 17 ms of compression.

**Both targets are missed.** The changes below reach 41 ms against 32-35. [sending-cost.md](sending-cost.md) continues from there.

Figures are from an otherwise idle 32-vCPU EPYC VM, without cgo, unless stated. Its speed drifts by 20%, so compare within a row.

```sh
go run ./bench storm -scenario lan -tablets 150 -hub-cores 4 -rate 20 -site-directory /dev/shm -baseline COPPICE_0_1_0
```

| At 8d1f622 | 0.1.0 | Now |
|---|---|---|
| Hub CPU, ms; three alternating runs | 35.4, 31.8, 33.5 | 40.8, 40.5, 41.2 |
| The same with 400 tablets at 33 a second; one run | 28.1 | 44.4 |
| KB | 813 | 147 |
| p50; p99, ms | 51-60; 102-125 | 100-103; 204-246 |
| Tablet CPU, ms; mean RSS, MiB | 88-97; 25-26 | 177-188; 39-40 |
| Hub RSS, MiB | 915-938 | 1,261-1,330 |

The larger storm's ratio is worse, and it was not profiled.

## What each change gained

| Change | Measured by | Before | After |
|---|---|---|---|
| Pause inside a step of a requested compaction (608226d) | Hub CPU, one run | 76 ms | 61 ms |
| Tokens and batched updates in `lzp` (465210c) | Compression in the hub's profile | 17-18 ms | 6.3 ms |
| Throttle the compaction that a requested flush starts (8d1f622) | Hub CPU, three runs; 0.1.0 took 32-36 beside both | 54-61 ms | 41 ms |
| A tablet merges a delta without reading its record again (3198527) | Tablet CPU in `checkpoint` | 186 ms | 167-171 ms |

### Compaction

The throttle paused after each step. But one table of level 0 overlaps the whole last level of a small database, so the first step rewrote everything, for 2 s, and the storm ended before its pause. Pebble lets a scheduler block a running compaction, so the pauses now follow slices of 20 ms. A flush ends that pacing, and it does not start while level 0 is deep: writes never wait for it.

That left compaction at 15-20 ms in most runs. A request flushes when the log is a twentieth of the tables' size, but compressed, the same data was too little for a rewrite. The request ended, and Pebble rewrote the base level unthrottled, because level 0 now had two tables. The request now includes that compaction.

**This gain is work that is postponed, not removed.** Over a long storm, only the smaller share counts: 3% of a core instead of at least 6%, which is 1 ms per catch-up at 33 a second and hub. 0.1.0 spends 8-12 ms of its figure on compaction. In `checkpoint`, which has none, the result is 28 ms against 17.

A wrong guess: that the compaction in the profiles was that of the storm. A profile runs a second longer, and an idle store compacts at full speed. A log of Pebble's events showed both causes.

### Compression

The first `lzp` coded a flag for every predicted byte and two adaptive nibbles for every other: 620,000 model updates for 387 KB. The inputs below were captured from storms. Times are the best of several runs on a busy machine; rows without one are computed sizes.

| Bytes | Orders | One member | 250 B bodies | Chains | MDN | Encode; decode the orders, ms |
|---|---|---|---|---|---|---|
| Flags and nibbles (3df8ce4) | 83,895 | 58,948 | 11,086 | 17,398 | 6,271 | 11-14; 18-22 |
| Flags; bytes from tables that are updated in batches | 85,640 | 61,140 | 12,102 | 18,528 | 6,535 | |
| The same, with one flag for a run that has always matched | 85,351 | 60,959 | 12,096 | 18,500 | 6,530 | |
| A match symbol and a length, order 1 | 89,703 | 64,338 | 12,903 | 19,385 | 6,733 | |
| Also the class of the byte before | 86,544 | 62,769 | 13,490 | 21,184 | 7,403 | 6; 17 |
| **Also separate contexts for the structure, and tuning** | **84,056** | **60,759** | **12,005** | **20,234** | **7,210** | **4; 13** |

Skipping runs left 200,000 of 326,000 flags, since most belong to weak predictions inside words. A match symbol has no flags at all, and leaves 210,000 tokens. Coding one only counts it; a table is rebuilt after 2, 4, up to 512 symbols, four lanes at a time.

The price is slower learning, 1 to 3 KB on small inputs. Starting a context from a similar one, or from a parent that learns from all of them, recovered none of that. Keeping the update counters apart from the tables gained no time. zstd would save the hub another 2 ms, and make a catch-up 185 KB instead of 147.

## Roofline

One profile, in ms per catch-up. It includes 53 pushed edits on average, each merged by both hubs. The floors are estimates for this design.

| | Profile | Floor | 0.1.0 |
|---|---|---|---|
| Scan, read and encode 1,040 entries | 7.4 | 4 | 3.2-4.4 |
| Compress | 6.3 | 4 | 0: stored compressed |
| Read and decompress uploads | 1.9 | 1 | 1.0-1.7 |
| Read the old records and expand deltas | 4.7 | 3 | 0 |
| Verify, merge, stamp and commit | 7.2 | 5 | about 4-6 |
| Sessions, log, interactive writes, runtime | about 10 | 8 | about 12 |
| Requested compaction | 3 | 1 | 8-12 |

The floor is about 26 ms, so this design cannot reach half of 0.1.0. The rest of the profile is flat: no function has more than 5%. Closing the gap needs less to read and compress per tablet, such as records that keep their changed ranges ready to send.

## What did not pay

| Idea | Result |
|---|---|
| Profile-guided optimization | Hub 50-57 ms against 54-61, tablet 176-192 against 192-201. About 5%, for a binary profile that ages with the code |
| Tablet: 4 KiB blocks | 172-176 ms against 167-171 |
| Tablet: the same, uncompressed | 139-141 ms, for twice the disk |
| Tablet: only level 0 uncompressed (5d364d4, removed by 947874e) | 159-160 ms. But Pebble moves a table that overlaps nothing, so it stayed uncompressed after `_compact` |
| Smaller or cheaper blocks in the last level | Not built: at most 2 ms, and the disk is already 39% above 0.1.0 |
| Whole records between hubs | Not built: the merge reads the old record anyway, so it saves about 0.5 ms of expansion |

## Other costs

| Single runs, or both of two | 0.1.0 | Now |
|---|---|---|
| First sync: hub CPU, ms, on a disturbed machine; KB | 19; 1,946 | 92, of which 51 are zstd; 2,192 |
| `rewrite`: hub CPU, ms; KB | 14; 614 | 34; 451 |
| Disk per document, B | 877 | 1,217 |
| Full replication, thousands a second | 158, 169 | 80, 99 |
| `_bulk_docs` | 111, 114 | 93, 117 |
| GET, Zipf | 139, 139 | 123, 129 |
| PUT of new documents; of updates | 30, 38; 29, 31 | 27, 28; 23, 26 |

A first sync and a full replication now compress every body as they send it. One goroutine reads and compresses in turn, which probably bounds the replication.

These checks also found that resolving 2,000 siblings took 77 s instead of 0.05. Each deletion extended all earlier tombstones below their fork, and shortened them again (fixed by c925b3d).

Compressing the frames of a bulk transfer concurrently made a replication inside one node slower: 35,000 documents a second against 47,000-55,000
(0.1.0: 87,000-96,000; two alternating runs on a busy machine; "Compress the frames of a bulk transfer concurrently", then reverted). That case compresses
nothing, so it measured only the smaller segments and the copy. Its profile has the sender reading records on one goroutine for 1.3 s of 2.1, so the read
is what must become concurrent.
