# Tuning Pebble for a hub

All figures come from `bench/storage` on a few cores of a loaded 32-vCPU machine, without cgo unless stated. They are single
runs unless a range is given, and differences below 15% in time are noise. [tablet-storage.md](tablet-storage.md) covers tablets, and
[compaction-at-scale.md](compaction-at-scale.md) the later tuning for compressed records.

## Compression of the last level

**Problem.** The target is 1,224 B per document, 0.7 times CouchDB's. The first version took 1,384 B. But a storm reads mostly
from the last level, so a slower codec is paid for in every catch-up. At 90,000 documents, on 2 cores:

| Codec, block size | B per document | Catch-up from the page cache, median | Manual compaction |
|---|---|---|---|
| MinLZ level 1, 16 KiB | 1,384 | 4.8 ms | 3.1 CPU-s |
| MinLZ level 1, 64 KiB | 1,251 | 4.3 ms | 3.0 |
| **MinLZ level 2, 32 KiB** | **1,178** | 5.8 ms | 3.9 |
| MinLZ level 2, 64 KiB | 1,105 | 5.0 ms | 4.1 |
| zstd level 1, 16 KiB | 1,027 | 9.2 ms | 8.4 |
| zstd level 1, 32 KiB | 949 | 7.7 ms | 7.2 |

The choice is the smallest block that meets the target without zstd, because a read by id decompresses whole blocks. Without
cgo, Pebble creates a zstd decoder for every block. At 2.4 million documents the result was 1,199 B. Upper levels keep the
fastest codec: they are rewritten often and hold about a tenth of the data.

## Write amplification: no gain

Updates land in every partition, so each compaction rewrites much more than it adds: 7.1 to 7.6 KB per update at 900,000
documents, including the debt that loading left. The attempt was to collect more in level 0 first (threshold 16 instead of 4,
a base level of 256 MiB, no compactions triggered by reads or tombstones). Three alternating runs:

| | Kept | Attempt |
|---|---|---|
| Compacted per created document | 1.2 to 1.8 KB | 0.7 to 1.0 KB |
| Compacted per update, afterwards | 7.1 to 7.6 KB | 7.3 to 8.0 KB |
| CPU per create | 87 to 103 µs | 89 to 91 µs |
| CPU per read and update | 345 to 378 µs | 309 to 366 µs |

The first pair of runs looked like a 12% gain, and the next two showed none. Bulk loading therefore still slows with size:
66,000 documents a second at 300,000 and 39,000 at 2.4 million, on 6 cores. Value separation would avoid the rewrites, but it
gives up the adjacency that the storm needs, and was not built.

## Manual compaction

The storm requests a compaction every second, and the first version took 41% of a hub's CPU.

| Cause | Change |
|---|---|
| Blob collection scanned every pointer | An index of the documents that have attachments |
| Each call forced a flush and rewrote every range with any newer data | Skip a range until its newer data exceeds 5% |
| A fixed 50% duty cycle | Pause in proportion to the requests during the step, up to 15 times its length |

These changes were not measured one at a time. With 200 writes a second, write p99 during compaction was 7.7 ms at 2.4 million
documents and 7.8 ms at 300,000 (with cgo). One run at 900,000 gave 40 ms, while the debt from loading was still being compacted. The
cost is that a compaction under steady load takes up to 16 times as long.

Together they made the storm worse, not better: 102-107 ms of hub CPU per catch-up against the baseline's 86-88 (400 tablets, three
alternating runs), 45% of it compaction. A 300 MB database has few, large steps, and each call began without a pause, so the benchmark
simply got nine compactions done instead of two. The pause now carries over between calls and covers the flush. That change alone took
the figure from 126 to 76 ms on a busy machine (one run each), and compaction's share to 18%.

## Disk use under steady editing

`-phases steady` edits 3,000 documents 1,200 times each on the depot profile, with `revs_limit` 100 and no manual compaction.
That is 3.6 million edits and about 7 GB of bodies. Peak size of the directory:

| Edits per document | 100 | 300 | 500 | 700 | 800 | 900 | 1,000 | 1,100 | 1,200 |
|---|---|---|---|---|---|---|---|---|---|
| MB | 100 | 120 | 136 | 151 | 160 | 154 | 162 | 168 | 158 |

It levels off near 160 MB, at about the point where the fingerprints reach their 16 MiB budget. Live documents are about 11 MB.
The rest is sized by the profile: recycled logs, and garbage in level 0 and the 64 MiB base level.

## With and without cgo

With cgo, Pebble allocates its cache outside the Go heap. At 2.4 million documents, a catch-up from the page cache took 5.5 to
6.3 ms of CPU with cgo and 6.6 to 7.2 ms without, in three alternating runs. Nothing else differed beyond noise, at 300,000 documents:

| | No cgo | cgo |
|---|---|---|
| Bulk create, with about 9 µs to generate each body | 66,000/s, 80 µs | 61,000/s, 78 µs |
| Bulk compare and merge | 87,000/s, 59 µs | 74,000/s, 62 µs |
| 64 writers of single documents | 26,700/s | 22,100/s |
| Tablet: compare, merge and sync 900 documents | 47 to 58 ms | 41 to 46 ms |
