# Edits of documents that are not in memory

## Problem

At full size such edits take 58 of the 103 ms that a catch-up costs the hubs, or 550 µs each on each hub ([where-the-time-goes.md](where-the-time-goes.md)).
The target is 30 ms for everything. **Pebble's options do not reach it: the change that was kept gains 3%, and the best other one 8%.**

## The model

```sh
bench storage -directory D -documents 378000 -budget-divisor 32 -phases 'load|compact|record'
bench storage -directory D -documents 378000 -budget-divisor 32 -phases replay # on a copy of D, beside a link to D-pushes
```

The caches, memtables and tables are a 32nd of a hub's, so 378,000 documents have the four levels of 12 million. `replay` expands and merges 7,132 pushes of 53
deltas with uneven popularity, checks each digest, and reads a pull for every second push. CPU time is that of the second half, and includes the compactions that remain at its end.

All runs are without cgo, on tmpfs, three or four at once on 8 cores or on a loaded machine. The unchanged build took 386 to 441 µs in five groups, so compare CPU time only within a group.
Compacted bytes repeat within 1%. The model is cheaper than the fleet, which wrote 28 KB per edit instead of 18: it has no file system to speak of, short histories, and no `_compact`. Its edits rewrite 70% of a body.

| Per edit, over both halves | µs | Floor of this layout, estimated |
|---|---|---|
| Read the pointer | 35 | 10: one block |
| Read the record. Decompressing its block is half | 52 | 35: one block |
| Apply the delta | 19 | 12 |
| Merge, stamp and commit | 46 | 35 |
| Flush | 10 | 10 |
| Compact: 14 KB, or 9 rewrites. Compression is half | 125 | 60: 3 rewrites in the last level, 1 above it |
| **The edit** | **287** | **160** |
| Its share of the pulls | 53 | |

Even the floor is 17 ms per catch-up, for 53 edits on two hubs.

## What was tried

Commit d0b852cd selects each variant by an environment variable. *Depth* is the number of flushes that level 0 collects, *base* the limit of the next level in memtables, and *ratio* the level multiplier.
Disk is that of the tables at the end, which varies with the phase of level 0.

| Variant | CPU, µs; unchanged in the same group | Compaction, µs | Compacted, KB | Disk, MB |
|---|---|---|---|---|
| Unchanged: depth 2, base 2, ratio 6 | | 120-127 | 14.1 | 603 |
| **Blocks of 31.5 KiB in all levels,** instead of 16, and 32 in the last | **396, 381, 393; 409, 386, 412** | 114-116 | 13.8 | 603 |
| Only 512 bytes less per block | 398; 386 | 123 | 14.2 | 602 |
| Depth 12, base 6, ratio 8 | 355, 377; 386, 412 | 89-94 | 10.2 | 585 |
| Depth 16, base 8, ratio 10 | 378 | 81 | 8.7 | 622 |
| Depth 10, base 24, ratio 10: two levels | 408 | 113 | 11.1 | 574 |
| Depth 6, base 4, ratio 8 | 391 | 124 | 13.2 | 560 |
| Ratio 10 | 424 | 152 | 15.8 | 542 |
| Twice the memtable, depth 4, base 4, ratio 12 | 394; 441 | 101 | 11.1 | 606 |
| Blocks of 8 and 16 KiB, MinLZ level 1 throughout | 414; 441 | 120 | 15.0 | 688 |
| No compression above the last level | 454; 467 | | 21.1 | 605 |
| No table statistics, so that tombstones count as small | 436; 467 | | 13.4 | about 750 |
| Value separation, up to 16 blob files deep | 376 | 90 | 5.7, without blob files | about 740 |
| Blocks of 4 KiB for pointers and feeds, through `AllocatorSizeClasses` | 397; 409 | 121 | 13.7 | 604 |
| Pointers by `Get`, which stops at the first level that has the key | 396; 409 | 124 | 14.1 | 604 |

**Kept: the blocks.** Their gain in the total is near the noise, but compaction fell by 3 to 7% in each group. A damaged block of an upper level now holds as many records as one of the last level.

**Not kept: the deep level 0,** which is commit 947ef5fe. It gains 8%, and a load of 756,000 documents compacted 5.3 KB each instead of 8.5, for 143 µs instead of 163 (one run).
At full size it needs no more disk. But level 0 then holds up to 0.8 GB instead of 0.13, so by calculation the disk use of a hub with 0.5 to 11 GB levels off 0.4 to 1.3 GB higher.
A hub that already has four levels keeps them, with larger limits. Compactions also come in bursts that are four times as large, whose effect on a storm's tail was not measured.

## Wrong guesses

- **A scheduler could deepen level 0 only in a large store,** by withholding its grants. Pebble picks automatic compactions before requested ones, so each step of `_compact` would have to open the gate.
- **Small blocks would make pointers cheap.** Their blocks are not compressed anyway. The time is spread over opening a table, its filter and its index in each level.
- **`Get` would halve those reads.** It saved 4 µs, and gives up the snapshot that a pointer shares with its record.
- **Value separation would remove the compactions.** It removed 28%: the nine keys of an edit remain, and values are still rewritten to collect garbage. The salvage does not read blob files either.
- **A record is read twice.** The merge finds it in the document cache, and loads it in 2 µs.

## What stands in the way

No row of the first table can be removed, and the options only trade rewrites for disk or for reads.
Going below the floor needs a format in which an edit appends its delta without reading the record, and has fewer than nine keys: a record, three feed entries, a tombstone for each, and the pointer.

One small repetition is left: the expansion derives a revision id, and the stamper derives it again, for 6 µs.
