# Receiving, merging and committing

## Problem

With deltas and plain records, a tablet spent twice the CPU of 0.1.0 on a catch-up, and waited for two fsyncs if it had offline edits. It
peaked at 59 MiB. PUT ran at 0.8 times the rate of 0.1.0, a document took 1,217 B of disk against 877, and an aged catch-up moved 1.54 times a young one's bytes.

Storm figures are from `bench storm -scenario checkpoint+uniform -loopback -hub-cores 0 -site-directory /dev/shm` with 30 or 40 tablets and cgo, on an otherwise
idle 32-vCPU EPYC VM. The variants of one table ran at once, on 4 or 8 cores each; ranges are three runs. Its speed drifts by 20%, so compare within a table.

## Result

At f9173ae without cgo, in three runs that alternate with 0.1.0. **A tablet's CPU and latency remain well above those of 0.1.0.**

| | 0.1.0 | Now |
|---|---|---|
| Tablet CPU per catch-up, ms | 80-88 | 134-144 |
| p50, ms | 50-54 | 93-97 |
| Import of 100,000 documents, s | 1.6-1.8 | 1.5-1.7 |

## A tablet's roofline

Milliseconds per catch-up of 1,060 documents, from the profiles of 50 and 100 tablets on a busy machine. The floors are estimates for this design.

| | Before | Later | Floor |
|---|---|---|---|
| Decompress the pull | 24 | 17 | 10 |
| Look up ids, and read the old records and pointers | 45 | 29 | 10 |
| Apply the patches; stamp | 8; 9 | 8; 6 | 5; 4 |
| Merge the trees, encode, and fill the log and the memtable | 34 | 35 | 15 |
| Garbage collection, the idle release and the rest | 69 | 56 | 10 |
| Flush; compaction | 14; 46 | 7; 0 | 5; 8 on average |

No function has more than 7%. A record is three times as large as in 0.1.0, and is copied about ten times between the old table and the new one, mostly into
pages that the idle release has returned: a catch-up takes 3,500 page faults. **So this design stays at about 1.6 times the CPU of 0.1.0.** Only writing the
patch instead of the record would change that, and every reader, the salvage and the backup would then have to apply patches. That was not built.

## A tablet's settings

| Blocks | Cache, MiB | Flushes per compaction | GC percent | CPU, ms | p50, ms | RSS, MiB |
|---|---|---|---|---|---|---|
| Before: 16 KiB, MinLZ (c4ffcd0) | 4 | 3 | 200 | 202-218 | 99-109 | 42 |
| 16 KiB, MinLZ | 4 | 5 | 100 | 146-166 | 99-113 | 47 |
| 4 KiB, MinLZ | 1 | 3 | 100 | 210-224 | 100-116 | 42-43 |
| 4 KiB, MinLZ | 1 | 5 | 100 | 151-164 | 103-112 | 42-43 |
| 4 KiB, MinLZ | 1 | 5 | 200 | 140-150 | 90-101 | 42-43 |
| **4 KiB, uncompressed** | **1** | **5** | **100** | **133-153** | **90-104** | **42** |
| 4 KiB, uncompressed | 1 | 5 | 200 | 125-138 | 84-94 | 42 |

The first row's executable was a copy, which maps 3 to 5 MiB less than one that was just linked.

- **The later compaction is 55 ms, and is mostly postponed work.** The benchmark's tablets had all had three flushes, so each compacted. Over many catch-ups it saves about a sixth of the rewritten bytes.
- **Records arrive in the sender's order,** which is random on the tablet. Small blocks therefore replace the cache, whose freed blocks glibc kept in one arena per thread: 8 MiB.
- **No compression** gains 7-12%. The price is disk: 50,000 orders take 122 MiB instead of 54.
- **The small cache broke larger stores,** which only a run with other documents showed. With 100,000 of 250 B, a catch-up took 1.0 s of CPU instead of 0.3, and a listing 3.5 s instead of 0.2: a table's filter exceeded a shard of the cache. Only level 0 now has filters, and both are as before, also with 300,000.
- **The smaller heap costs 6-10% of the CPU and the latency,** and saves 3 MiB at the peak. It was chosen because the first sync then meets the limit.

With 300 real files per crew (ethereum-lists/chains) there is no gain: 69 ms before and 77 after, in one run on a busy machine. Fixed costs dominate there.

Peak RSS in MiB with 3,000 documents; idle in parentheses. With cgo the executable was just linked, and is 28.7 MiB of each figure.

| | First sync | Sixth catch-up |
|---|---|---|
| 0.1.0 with cgo, a copy | 42 (28) | 65 (57) |
| Before, with cgo; without | 49 (39); 49 (38) | 67 (58); 70 (40) |
| After, with cgo; without | 45-48 (39); 49 (42) | **56** (46); **54** (39) |

**A catch-up still exceeds 48 MiB while it runs.** Pebble keeps two memtables of 4 MiB, and smaller ones would put a log rotation, with its fsyncs, into every catch-up.

`mallopt` was removed (adc9f12) and restored (7d46992). After three pairs of 7 MB documents a cgo build idles at 72-82 MiB without it, and at 43-51 with it.
The only design that avoids glibc's retention is to split large records, and the call is a documented setting of libc.

## One fsync

With `strace` delaying each fsync by 200 ms, a catch-up with 30 offline edits waited for 1.9 of them, and now waits for 1.0. There were three causes:

1. The push scanned the feed as soon as the conflicts were merged, which needs an fsync. It now gives the pull the time of one fsync to finish. On a slow link that delay is hidden behind the pull.
2. An fsync that no caller waits for started after 50 ms. It now waits as long as an fsync takes, up to 250 ms.
3. Measuring the fingerprints used a scan that waits for durability. Only a test under the race detector showed this, in one run of five.

The first estimate of an fsync was the last one's duration, and gained nothing: that fsync had stored one small edit. It is now a decaying maximum.

After a restart, Pebble's memtables begin at 256 KiB and double. A large first catch-up therefore still rotates the log, and waits for those fsyncs. Pebble has no option for it.

## Smaller changes, each alone

| Change | Measured by | Before | After |
|---|---|---|---|
| Canonicalize a compact body by permuting its members (6284bd2) | µs per id: in the profile of `_bulk_docs`, then in a microbenchmark | 18 | 6 |
| | Share of a hub's expanding and merging | 11% | 3% |
| No branch on an unused slot of the diff's table (af1c26e) | Stamping 900 orders; the same for `rewrite`, ms | 7.6-8.9; 14-20 | 6.0-6.3; 11-12 |
| One copy of a record less, and buffers that grow in fewer steps (4772f1c, 7b334d7) | Not measured alone | | |
| No lookup for a self-contained entry (6be6913) | Not measured alone; it was 0.8 s per 100,000 replicated documents | | |
| Record a pruned revision once, not for each tombstone (f9173ae) | Resolving 2,000 branches below the pruned trunk, median of 25, ms; 0.1.0 took 71 | 106 | 76 |
| Each dense segment goes to the receiver at once | p50, ms | 97-103 | 95-105 |

[removed-optimizations.md](removed-optimizations.md) had replaced an own canonical form with `jsontext`, at 14% of `_bulk_docs`. The new one is smaller in scope:
it only moves members, and leaves escapes, whitespace and names beyond U+FFFF to `jsontext`, which a fuzzer takes as the reference. A body with a `\u` escape gains nothing.

A hub's receiving side remains a quarter of its profile. Half of that is Pebble's seeks and memtable, and the rest is flat.

## PUT

PUT was level with 0.1.0 on tmpfs, and slower only on a disk. With plain records a group commit had outgrown the 32 KiB up to which
[the log is zero-filled](log-zero-fill.md), so each fsync appended. Thousands a second, three runs:

| | Updates | New documents |
|---|---|---|
| 0.1.0 | 23, 27, 29 | 29, 37, 39 |
| Limit of 32 KiB | 21, 22, 21 | 21, 30, 30 |
| **192 KiB, in steps of up to 1 MiB** | **24, 26, 22** | **32, 35, 32** |
| On tmpfs: 0.1.0; 32 KiB | 28-30; 26-33 | 36-42; 32-43 |

The gain applies only until Pebble has logs to recycle, and meanwhile each block is written twice.

## Disk

`bench api` and a `lan` storm of 150 tablets, with cgo. The cold read is `bench storage` on a busy machine, the median of six.

| Last level | B per document | Hub CPU per catch-up, ms | Cold read of a catch-up with cgo; without, ms |
|---|---|---|---|
| 0.1.0 | 884 | 55, 41, 42 | |
| MinLZ, 32 KiB | 1,217 | 63, 50, 50 | 8.1; 8.2 |
| MinLZ, 64 KiB | 1,140 | 65, 50, 51 | |
| zstd, 32 KiB | 956 | 63, 51, 54 | 8.3; 13.4 |

Only zstd comes within 15% of 0.1.0. Its C decoder is nearly free, but without cgo Pebble creates a decoder for each block. So a cgo build uses zstd,
and **a build without cgo keeps MinLZ and misses the limit,** in favour of hub CPU. Each reads the other's tables.

## An aged catch-up

The 4,500 removals were cut into seven segments by the size of their ids, although they travel as hashes. As one list of 32-bit hashes, their differences take
three bytes instead of four, and the tablet scans its ids once. One catch-up in 300 then has a false match, which costs a request.

| KB, seeds 1 to 3 | Young | Aged, before | Aged, after |
|---|---|---|---|
| | 130, 130, 131 | 202, 194, 198 | 199, 190, 189 |
| Against young | | 1.52 | **1.48**; 1.53 at worst |

The rest is 14 KB of removals, 17 KB of sketches, and the bodies and tombstones of ten wide documents, which still get no deltas. Two designs were left on paper:

- *Skip a removal that the receiver has had.* A cursor does not prove that: the entry may have been replaced before it was scanned. The base does, but a wrong base must cost only bytes.
- *Deltas for wide documents.* Three weeks replace nearly all of a hot document's body, so they would save little besides the sketches.

## What did not pay

| Idea | Result |
|---|---|
| Four processors for a tablet (433b7dd, reverted by f8f3abb) | p50 94-99 ms against 95-105, for 189-202 ms of CPU against 147-156 and 3 MiB at the peak |
| Expand the parts of a segment concurrently | Not built: the merges already occupy the second processor |
| Take the stamps from the patch instead of a diff | Not built: at most 5 ms, and coarser stamps for the next receiver |
| Pool the expanded transfers | Not built: a state that becomes wide is cached, and aliases them |

A wrong guess: that block decompression, the largest item of the first profile, set the latency. Removing it left p50 almost unchanged, since the three stages and the collector share two processors.
