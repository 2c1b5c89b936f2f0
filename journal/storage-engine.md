# Storage engine: Pebble against bbolt

**Problem.** The baseline research found that bbolt read and opened faster and that Pebble wrote faster, on random keys. Our
layout is not random ([storage-layout.md](storage-layout.md)), and a tablet's needs differ from a hub's, so either could win.

Commit `a4f7323` adds `bench/engines`, which runs our five keys per document on both engines, without revision trees;
`76b9144` removed it. bbolt 1.5.1 had sorted keys, `Batch` as its group commit, no freelist sync and 90% page fill. No cgo,
6 cores of a heavily loaded 32-vCPU machine, ext4, three alternating runs. CPU includes about 9 µs to generate each body.

| Hub: 300,000 documents | Pebble 2.1.7 | bbolt |
|---|---|---|
| Create, 16 writers, batches of 300 | 54,000 to 60,000/s | 6,800 to 8,800/s |
| Update | 30,000 to 37,000/s | 4,500 to 5,400/s |
| 64 writers of single documents | 27,000 to 46,000/s | 1,100 to 1,300/s |
| Bytes written per single document | 5.9 to 7.2 KB | 69 to 75 KB |
| Catch-up reads, first time | 3.4 to 5.5 ms | 0.8 to 1.1 ms |
| Catch-up reads, repeated | 1.3 to 1.6 ms | 0.5 to 0.9 ms |
| Disk per document, uncompacted | 1,822 to 1,864 B | 3,742 to 3,807 B |

| Tablet: 3,000 documents | Pebble | bbolt |
|---|---|---|
| Create, CPU per document | 54 to 65 µs | 80 to 106 µs |
| Update 900, CPU per document | 67 to 111 µs | 111 to 142 µs |
| Bytes written per update | 3.8 to 4.0 KB | 10.5 KB |

**Decision: Pebble everywhere.** bbolt reads a catch-up about 3 to 4 ms faster, because it maps uncompressed pages. But each
document dirties pages in five places of the tree, each with its own path to the root, so it misses the write targets several
times over, and its disk use is three times the target of 1,224 B. A wrong guess was that bbolt would win on tablets: a
catch-up there is mostly writes. Pebble also has the crashable and error-injecting file systems that the simulation needs.

**What Pebble costs.** Background compaction, a larger binary, and no error handling that an embedded library can use: see
[storage-failures.md](storage-failures.md). Its default compaction scheduler ticks every 100 ms, so `scheduler.go` replaces it
with one that sleeps.
