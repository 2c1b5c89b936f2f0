# Storage settings of a tablet

[write-path.md](write-path.md) has the settings of 0.3.0.

## Problem

The design estimated only the hub's cost. In the first storm the hubs were 21% busy, and each tablet spent 450-550 ms of CPU on a catch-up of about 1,000 documents. Its profile: 38% flushes and compactions, 26% block reads (a 16 KiB block decompressed for each 2 KB document, twice: once for the basis, once for the merge).

The tablet had the hub's settings, scaled down to a 1 MiB memtable and a 1 MiB cache. A catch-up writes 2.3 MB, so it flushed three or four times and started a compaction of the whole database while it was still reading.

## Options

`bench/storm -scenario checkpoint -tablets 30 -rate 3 -hub-cores 1`, each variant on 4 cores of an otherwise idle 32-vCPU EPYC VM, tablets on tmpfs, no cgo. Ranges of three runs. "Lazy" is: 8 level-0 tables before a compaction, 16 MiB tables, no read-triggered or tombstone-triggered compactions.

| Variant | Tablet CPU per catch-up, ms | p50, ms | RSS after the storm, MiB |
|---|---|---|---|
| Before: 1 MiB memtable, 16 KiB MinLZ blocks | 442-446 | 383-433 | 30-35 |
| Alone: 4 KiB blocks | 359-395 | 275-309 | 32-35 |
| Alone: 4 KiB blocks, uncompressed | 306-322 | 211-237 | 32-33 |
| Alone: no read- or tombstone-triggered compactions | 407-434 | 329-422 | 32-35 |
| Alone: 8 level-0 tables | 427-460 | 368-516 | 33-34 |
| Alone: 2 MiB memtable | 209-223 | 142-183 | 33-35 |
| Alone: 4 MiB memtable | 185-188 | 128-146 | 39-41 |
| Alone: 8 MiB memtable | 141-157 | 83-113 | 45-46 |
| 2 MiB, 4 KiB MinLZ, lazy (12 tables) | 182-191 | 110-121 | 33-34 |
| **2 MiB, 4 KiB uncompressed, lazy** | **147-159** | **84-102** | **33-36** |
| 4 MiB, 4 KiB uncompressed, lazy | 111-130 | 81-95 | 40-43 |
| The same with `GOGC=300` | 118-132 | 89-97 | 41-47 |
| 4 MiB, 8 KiB MinLZ, lazy, 4 MiB cache | 124-141 | 86-94 | 43-46 |

## First choice

The 2 MiB variant gives two thirds of the CPU back at the same memory. 4 MiB saves another 30 ms, no latency to speak of, and costs 7 MiB of a 30 MiB budget. The price is disk: a tablet's tables are not compressed, about 8 MB instead of 4 for 3,000 documents.

## After stored compression and the idle release

Records are now a third of the size, and [an idle tablet returns its memory](tablet-memory.md), so larger buffers became
affordable. The same scenario, with eight variants at once on the idle machine, which makes every figure higher than
above. CPU includes the release; the latency does not. Ranges of three runs.

| Variant | Tablet CPU per catch-up, ms | p50, ms | RSS after the storm, MiB |
|---|---|---|---|
| Before both (219ee94; 24 runs) | 146-176 | 84-106 | 33-36 |
| With both: 2 MiB memtable, 1 MiB cache, 4 KiB blocks | 136-154 | 77-88 | 26-27 |
| Alone: no release | 93-101 | 66-74 | 44 |
| Alone: 4 MiB cache | 130-144 | 66-77 | 26-27 |
| Alone: 16 MiB document cache | 132-134 | 62-64 | 27 |
| 4 MiB cache, 16 KiB blocks | 129-130 | 66-71 | 26-27 |
| **The same with a 4 MiB memtable** | **112-113** | **57-65** | **27-28** |

On a second, slower machine the chosen variant took 123-138 ms against 153-158, and a document cache on top of it
118-133, too little for its memory. The choice costs a cgo build 1.5 MiB when idle. An app that embeds the library, and so
has no release, keeps up to 7 MiB more.

Received bodies were decompressed and then discarded: 11% of a catch-up, and 2.6 of its 18 MB of allocations. Skipping
that (345b012, reverted) stored a malformed body from a trusted sender. They are now verified in one reused buffer, which
removes the allocations; its gain in time was below the noise.

### Roofline

The parts that a catch-up of 950 documents cannot avoid, from the profile of 40 tablets:

| Part | ms |
|---|---|
| Verify 1,200 compressed bodies | 9 |
| Read each block once | 6 |
| Write the log and the memtable | 5 |
| Receive the frames; merge the trees | 3; 3 |
| Flush, afterwards | 6 |
| Sum | 32 |

The measured cost is 3.5 times that. The rest has no large item: compaction 10 ms, the idle collections 7, seeks 8, and
then decoding, encoding, collections during the catch-up, page faults and scheduling.

## Wrong guesses

- That compaction triggers were the problem. Alone, they change nothing; the memtable size decides how often anything happens at all.
- That a catch-up would cost a tablet about 30 ms. The remaining profile is flat (skip list, system calls, page faults, garbage collection), and a cache miss on this VM costs 450 ns.
- A first pass on a busy machine gave 233 ms and 164 ms for one variant in consecutive runs. Only the idle machine could rank them.
