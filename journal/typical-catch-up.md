# The typical catch-up after the bug fixes

## Problem

At full size a catch-up costs the hubs 103 ms against a target of 30, and sending the pull 24 to 33 of them ([where-the-time-goes.md](where-the-time-goes.md)).
Many fixes had landed since that profile. The question was whether they had added waste, and what else sending and the tablet could spare.

**They added little, and the targets are still missed.** Four small changes save the hubs about 5%, and a tablet 1 to 3 MiB of its peak.
A fifth saves a tablet a third of its decoding. No byte or round trip was saved.

## Method

Builds without cgo, from f43f6a5e, on a 32-vCPU EPYC VM with a load average of 200 to 350. Profiles are `perf record -e cpu-clock -F 1999 -g`, which inflates context switches.
Single changes ran beside their parent, at the same time and on the same cores. Equal work then differs by up to 5%, so counts are given where they exist. Every run verified every leaf.

**A small fleet can show the profile of the full size.** With memtables of 2 MiB and tables of 1 MiB, by a build overlay, 90,000 documents lie in several levels.
`lan+small-cache+staggered -writes 0 -compact=false -tablets 80` then costs the hubs 119 ms, and is called *deep* below.

## Result

`checkpoint+uniform -tablets 30 -rate 5 -hub-cores 2`, alternating on eight reserved cores, with three seeds that nothing was tuned on.

| | Before | After | Target |
|---|---|---|---|
| Hubs, ms | 44.3, 44.3, 41.0 | 42.3, 41.3, 39.3 | 12 |
| Tablet, ms | 202, 199, 179 | 185, 198, 186 | 70 |
| Its peak RSS, MiB: median; highest | 53.3-53.7; 57.8-58.0 | 52.5-52.7; 55.2-56.3 | 56 |
| p50, ms | 126, 111, 102 | 110, 113, 104 | |

The tablet's gain in time is within the noise of these runs. They precede the [prefetch](#prefetching-the-tables-of-lzp).

| Change | Counted | Time, beside its parent |
|---|---|---|
| `serve` frees the flags of the other commands, which every collection marked | Live objects of a new node: 11,000 to 7,000 | Tablet: 200 to 198 ms; 255 to 233 |
| `NeedsWholeIDs` remembers that it found no local document. It had scanned for each session, page and acknowledgement between servers | One scan while a database is open | Not timed alone. It had 1.5 of the hubs' 102 ms in a profile of `lan` |
| The histogram of `lzp` grows by 768 rows, not 512 | Calculated: 0.8 MB allocated for a push of 647 rows instead of 1.7, and 2.5 for a pull of 1,216 instead of 3.3 | Tablet: 225 to 219; 249 to 240. Hubs: 47.0 to 47.2; 45.8 to 43.5 |
| The idle release ignores what its own flush allocated. That had caused a second release, with two more collections | Tablets with a second release: 17 of 18 to 7 of 18. Mean RSS is unchanged | Tablet: 216 to 202; 209 to 215; 214 to 202; 227 to 256 |

The other costs that fixes added are the price of their guarantees. In a storm of 5 arrivals a second, the hubs spend 1.8 ms on growing the ballast, which ends at its full size,
1.1 on the copy marker, which is replaced at most once a second, and 0.9 on the second fsync of the log.

## Prefetching the tables of `lzp`

The first guess was that its loops were slow. But alone, on the same busy machine, it decodes 381 KB in 6.2 ms, and in a storm a pull took 20. Three quarters of those samples were on table lookups.
The merges between two segments evict the 400 KB of tables, and each lookup depends on the last, so the misses are served one at a time. The decoder now reads the tables in order before a segment, for 0.3 ms per catch-up.
It skips that if they have more cache lines than the segment has bytes, so its time stays linear in untrusted input.

| Go's profiles of 60 tablets, then three times 40 | Before | After |
|---|---|---|
| Decoding, ms | 21; 10, 12, 18 | 12; 6, 11, 13 |
| The same, as a fraction of the unchanged `ExpandDeltas` | 0.38; 0.29, 0.22, 0.33 | 0.23; 0.17, 0.24, 0.21 |
| The whole tablet, ms | 222; 259, 224, 266 | 217; 251, 203, 280 |

The first pair is of a prototype with a fixed threshold. The busy machine probably inflates the gain, since other processes also evict the last-level cache. No idle machine and no ARM processor was measured.

## What failed

| Idea | Result |
|---|---|
| One last-in-first-out pool of weak pointers for the compressors of `lzp` (88cbfaf2). With 24 processors, a `sync.Pool` had built about 5 MB for each of a hub's first catch-ups | Hubs: 45.8 to 47.0 ms; 46.2 to 45.8. The pool is full after a few dozen catch-ups |
| Blocks of 2 KiB on a tablet, so that a read allocates one record and not two | Tablet: 198 to 197 ms; 233 to 252 |
| The encoder clears its whole histogram; it also prefetches that and its positions | Compressing took 3.7 and 3.5 times as long as encoding the entries, against 3.2. It runs all segments in one go |

## What stands in the way

Milliseconds of both hubs per catch-up.

| | `checkpoint+uniform+small-cache` | Deep |
|---|---|---|
| Scan the feed | 1.0 | 1.6 |
| Read the records | 2.0 | 8.3 |
| Encode the entries | 2.5 | 3.1 |
| Compress | 10.0 | 7.5 |
| Expand and merge the push, on both hubs | 15.5 | 35 |
| Compaction | | 12.5 |
| Garbage collection, in the background | under 0.7 | 5.8 |
| Go's monitor thread and scheduler | 14.1 | 9.9 |
| All, by the kernel's count | 69 | 119 |

- **If sending cost nothing, the deep hubs would still take 95 ms,** and the small ones over 50. Eighty times CouchDB's rate needs about 8.
- **Reading the pull is loading blocks:** 2 MB of whole records, which are decompressed to yield 0.4 MB of deltas. Only a stored column of deltas avoids that, and it changes every write.
- **A crew cannot share its pulls** without more bytes, as [sending-cost.md](sending-cost.md) measured. That was not tried again.
- **A hub's collector** already lets the heap double, caches included. A higher percent would trade gigabytes for at most 7 of 103 ms. It was not tried, since only a full-size heap can show the gain.
- **A tablet** allocates about 31 MB and collects six to eight times, a fifth of its time with sweeping and scavenging. Of its live 15 MB, 8 are two memtables, one of which Pebble keeps only for reuse,
  with no setting to free it. More headroom would exceed 56 MiB. The rest is as flat as in [catch-up-cpu.md](catch-up-cpu.md): of 274 ms, reading records takes 21, decoding 23 before the prefetch, patching 19, and merging and committing 55.
- **The cellular median is bytes.** A catch-up has 154 KB on a LAN and 172 there, as before the fixes. Two round trips and the 150 KB of the download take 1.8 s without any loss or header, against the target of 1.7.
  The text is compressed to within 5% of the best model tried ([delta-compression.md](delta-compression.md)), and shorter ids could lose an edit ([abbreviated-ancestors.md](abbreviated-ancestors.md)).
