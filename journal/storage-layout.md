# Storage layout: records clustered by partition

**Problem.** A catch-up reads about 900 changed documents of one crew. Ids are random, so keyed by id each one is in a
different block. The baseline research estimated 32 to 67 ms for that, against a hub budget of about 17 ms for everything.

**Design.** A record's key is (hash of its current channels, sequence). The changes of a crew since any checkpoint are
then one contiguous range. A pointer maps the id to that key, and each feed entry repeats it, so a sync never reads pointers.

## Comparison

Commit `20c7b5e` has both layouts (`keyRecordsByID`); `76b9144` removed the loser. Command:
`bench/storage -documents 150000`, no cgo, 6 cores of a 32-vCPU machine whose load average was 50 to 70. Three alternating
runs, with ranges. CPU is that of the whole process, so it includes background compaction and, for writes, about 9 µs to
generate each body.

| | By partition (kept) | By id |
|---|---|---|
| Catch-up from the page cache, median latency | 4.9 to 6.7 ms | 12.8 to 14.5 ms |
| The same, p99 | 8 to 9 ms | 68 to 75 ms |
| The same, CPU | 5.8 to 6.8 ms | 23 to 25 ms |
| Catch-up from the block cache, CPU | 1.3 to 1.5 ms | 7.7 to 7.8 ms |
| Create, CPU per document | 68 to 74 µs | 74 to 80 µs |
| Read and update | 154 to 235 µs | 228 to 259 µs |
| Reassign to another crew | 148 to 196 µs | 205 to 223 µs |
| Read by id, uniform | 31 to 33 µs | 30 to 36 µs |
| Manual compaction after editing 30% | 7.6 to 9.9 CPU-s | 25 to 27 CPU-s |
| Disk per document | 1,184 to 1,187 B | 1,195 to 1,196 B |

The p99 is the honest cold figure for the layout by id: the whole data set fits the block cache, so after a few crews
every block has been loaded by another crew. At 12 million documents that never happens.

**Wrong guess: clustering would cost something on writes.** It did not. A new record lands at the end of its partition, so
memtable searches are short, and compactions mostly append. An update writes one more tombstone, but `SingleDelete` makes it
vanish with its value. A reassignment is an ordinary update, since every update moves the record anyway.

**What it does cost.** A read by id is two seeks. The variant by id also read the pointer, for authorization, so the table
does not show that cost; a layout without pointers would save one seek of two. A reader of the whole feed, such as another
hub, visits the partitions in random order.

## Later changes, each alone

| Change | Before | After |
|---|---|---|
| Try `Next` before a seek: a step advances one level, a seek visits all | 2.7 ms median, warm | 1.7 ms |
| Cache hot documents by id (`document_cache.go`), Zipf reads | 26.5 µs CPU | 13.9 µs |
| The same, uniform reads, where it only costs | 37.5 µs | 40.8 µs |

These are single runs at 300,000 documents, before compaction. The two binaries differed in both changes, but each
workload uses only one of them.

At full size, a hub that merged updates of cold documents read each record twice: for the basis, and for the merge. The first
read now fills the cache. With the blocks already cached this gained nothing measurable. With 900,000 documents behind a 256 MiB
cache, comparing and then updating cost 252 to 271 µs instead of 281 to 321 µs, in three alternating runs.

A tablet has no document cache, and an `OfferIndex` does not fill one, so there the merge still reads the record again, usually from the
block cache. That was 4% of 30 tablets' profiles in one storm, and was left; [tablet-storage.md](tablet-storage.md) has the cache's price.

## Against the budget

The budget for scan and reads was 1.5 ms. It is about met from the block cache and missed by a factor of 4 from the page cache, which
is the usual case in a storm: 1.8 MB must be read, checksummed, decompressed and given memory in the cache.
Decompression is half of that time, and the scan a tenth.

The cost does not grow with the database. At 2.4 million documents, compacted, a catch-up took 5.7 to 7.2 ms of CPU from the
page cache and 0.8 to 1.7 ms from the block cache, in five runs. A uniform read by id rose to 106 µs, since most then
decompress two 32 KiB blocks. Reads from a cold page cache were not measured here.
