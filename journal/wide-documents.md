# Documents with thousands of branches

Figures are from `go run ./bench/wide`, over HTTP on real processes, with 2 KB bodies and `revs_limit` 100. They were
taken on 8 cores of a 32-core machine that was saturated by other work, with a shared disk on which an ordinary
durable write took 2 to 4 ms. Compare ratios, not absolute times; `docs/performance.md` has the current figures.

## The problem

The first store (commit 4c88751) kept a document in one record. At 2,000 branches that is 4 MB of bodies and 3.4 MB
of paths, read, decoded, encoded and logged for every edit. The same code, with only the layout switched, in three
alternating runs of 2,000 siblings:

| | One record | One key per leaf, and a cached state |
|---|---|---|
| Add all, one request each | 58, 59, 68 s | 6.2, 8.6, 9.2 s |
| One edit | 51, 54, 76 ms | 2.1, 2.3, 5.1 ms |
| One edit, against an ordinary document | 5.9 to 18.7× | 1.12 to 1.29× |
| One more branch, against an ordinary document | 11 to 21× | 0.94 to 1.25× |
| Read the winner | 10 to 18 ms | 0.1 to 0.4 ms |
| Sync after one edit | 87 to 125 ms | 9 to 13 ms |
| p99 of writes to another document meanwhile | 44 to 53 ms | 6 to 21 ms |
| First edit after a restart | 115 to 191 ms | 34 to 46 ms |
| Replicate to an empty node | 0.24 to 0.32 s | 0.20 to 0.30 s |
| Resolve all | 0.09 to 0.10 s | 0.07 to 0.11 s |

The single record was no better than CouchDB at an edit. The parts gain nothing for whole-document operations, and cost
nothing there. They cost memory: the cache holds up to half the block cache's size, and always the most recent state.

## What makes an edit independent of the branch count

- **Keys.** Above 16 leaves or 128 summary entries, each leaf, body and summary entry has its own key. A delta log with
  periodic snapshots was the first plan; keys per part need no snapshot, so no edit pays for the whole document. Bodies
  are apart from leaves, so that loading a state does not read them. A document never becomes narrow again.
- **An additive digest**, a heap for the winner and counts per channel. In memory an edit takes 4 to 5 µs with one
  branch, 8 to 14 µs with 2,000 and 9 to 17 µs with 20,000 (`BenchmarkWideState`).
- **An index of ancestors**, to tell whether an arriving revision is already interior. It is built at the first lookup
  that needs it. As a Go map this took 48 to 53 ms for 2,000 disjoint paths and 850 to 1,350 ms for 20,000, and showed
  as one 786 ms edit. A presized open-addressing table (9bfd6bb) takes 26 to 35 ms and 265 to 450 ms, with equal edit
  times. That pause remains, once per load of the state and once each time its ancestors grow by half.

## Sync after one edit

A list of 2,000 leaves and their writers is about 56 KB. Digests of 128 buckets were the first plan, and fail on paper:
an edit touches two buckets of 16 leaves, and the sender cannot tell which of those leaves the receiver holds, so it must
send 32 bodies and paths or spend another round trip.

The basis is instead an invertible Bloom lookup table of 96 cells, 1,161 bytes. The sender subtracts its own and lists the
exact differences. The upper half of a leaf's key depends only on its id, so the sender also recognizes the receiver's
replaced leaf on the new leaf's path, and cuts the path there. A whole one-shot replication after one edit, HTTP upgrade
included, moves the body plus 2.5 to 2.8 KB, at 2,000 and at 20,000 branches. CouchDB moved the body plus 198 KB.

A hot document changes between sending its sketch and receiving the reply, and rejecting such a reply would starve it. The
state keeps an undo log of at least 1,024 element changes, from which it reconstructs what the sender compared against.
`TestDelayedTransferEqualsWholeMerge` checks that the result equals a merge of the sender's whole state.

The cost: beyond about 50 differences the table cannot be listed, and the receiver spends one more round trip to send its
leaf list. A tablet that was away for three weeks from a document with two resolved conflicts a day took that route,
until [aged-history.md](aged-history.md).

About one benchmark run in eleven moved the body plus 77 KB after one edit. That run was not traced, but its frequency
matches a collision of two keys in all three tables, which also forces the leaf list. Failures per million random
differences, for the same 96 cells (3 million trials at 4 keys, otherwise 100,000):

| Tables × cells | 4 keys | 10 | 30 | 50 | 60 | 70 |
|---|---|---|---|---|---|---|
| 3 × 32, the first choice | 195 | 1,520 | 14,090 | 44,510 | 76,480 | 261,530 |
| 4 × 24 | 17 | 190 | 1,220 | 3,880 | 12,260 | 417,390 |
| **6 × 16** | 0 | 0 | 60 | 8,680 | 743,070 | 999,990 |

Six tables give up the range above 50 for small differences, which every continuous session has.

## All shapes

| 2,000 branches | Siblings | Trunk | Disjoint |
|---|---|---|---|
| One edit against an ordinary document, injected / made by 2,000 replicas | 1.07 / 1.15× | 1.24 / 1.18× | 1.13 / 1.18× |
| One more branch, likewise | 1.04 / 1.05× | 1.10 / 1.12× | 1.10 / 1.04× |
| Replicate to an empty node, likewise | 0.27 / 0.31 s | 0.20 / 0.27 s | 0.20 / 0.30 s |
| Resolve all, likewise | 0.09 / 0.09 s | 0.07 / 0.10 s | 0.08 / 0.10 s |

| 20,000 injected branches | Siblings | Disjoint, two runs |
|---|---|---|
| One edit; one more branch, against an ordinary document | 1.26×; 0.88× | 1.16 to 1.22×; 1.11 to 1.15× |
| Replicate to an empty node | 2.2 s | 3.1 and 5.0 s |
| The same against 2,000 branches | 7 to 11× | 15.3× both times |
| Resolve all | 0.82 s | 1.0 and 1.3 s |
| First edit after a restart | 0.31 s | 0.54 s (1.08 s with the map) |

CouchDB 3.3.1 on the same cores, one run, with a time limit on adding:

| | Siblings | Trunk | Disjoint |
|---|---|---|---|
| Branches added | 2,000 in 45 s | 1,072 in 150 s | 384 in 60 s |
| Coppice, 2,000 | 4.8 to 9.2 s | 9.9 s | 5.8 to 6.0 s |
| One edit | 25 ms | 245 ms | 273 ms |
| Replicate to an empty database | 16.6 s | Failed after 94 s | 15.6 s |
| Resolve all | 2.7 s | 44 s | 4.5 s |

For siblings, CouchDB's best shape, adding was 5 to 9× faster and replicating 55 to 82×, short of the targets of 20× and
100×. Adding is 2,000 sequential fsyncs, each request costing what an ordinary write does, so it follows the disk.

## Copies, and the targets' own shape

The targets' CouchDB figures come from five-edit branches that fork at generations 801 to 894 of 900. The benchmark had no
such shape, and compared siblings, which cost CouchDB half as much. It is now `recent`.

A profile of a replication over time showed page faults nearly throughout: each step copied the 7 MB state into a new
buffer. Replication in seconds, in alternating runs on 4 shared cores:

| Change alone | Branches | Before | After |
|---|---|---|---|
| Size the batch once (b76a258) | 2,000 siblings | 0.160-0.194 | 0.143-0.192 |
| No copy into the frame's buffer (2627f9e) | 2,000 siblings | 0.143-0.192 | 0.118-0.167 |
| Size a large frame's buffers once; data in memory | 2,000 disjoint | 0.157-0.201 | 0.117-0.149 |
| | 20,000 disjoint | 1.57-1.69 | 0.88-1.26 |

Bodies above 4 MiB are staged, and the state used to be sent twice. The first transfer now has no paths, and is of a kind
that can never be merged (63aba47), so a receiver that has already staged every body asks again. That cut 20,000 disjoint
branches from 81 to 47 MB. It was expected to cut the time too, but even with the first two changes above that only went
from 2.34-2.41 to 2.26-2.79 s.

An idle 32-vCPU machine, 8 cores for the servers, with [the zero-filled log](log-zero-fill.md). Three runs; the four
CouchDB runs (one for siblings) ran at once, each with its client on its own 8 cores and a shared disk.

| 2,000 branches | Siblings | Recent | Trunk | Disjoint |
|---|---|---|---|---|
| Add, s | 1.66-1.78 | 1.67-1.91 | 1.82-2.12 | 1.82-1.86 |
| CouchDB | 18.0, **10-11×** | 38.7-40.0, 20-24× | | |
| Replicate, s | 0.09-0.12 | 0.10-0.14 | 0.11-0.12 | 0.13-0.16 |
| CouchDB | 15.9, 137-173× | 30.3-32.1, 215-327× | | |

20× for siblings is 0.45 ms per request, less than an HTTP round trip and an fsync on this machine. On 4 shared cores,
20,000 disjoint branches replicate in 0.91-1.02 s, 5 to 8 times as long as 2,000; adding takes 6 to 9 times and resolving
7 to 13 times as long.

## Writes to other documents

Sequential edits of one ordinary document, over the twelve runs on the idle machine:

| Beside | p50, ms | p99, ms |
|---|---|---|
| Four clients editing a document each | 0.93-1.13 | 1.9-2.7 |
| Four clients editing the wide document | 0.99-1.17 | 1.8-2.3 |
| Four clients editing the four branches of a hot document | 1.42-1.62 | 2.4-3.0 |
| The arrival of the whole wide document | 1.0-3.2 | 13-26, the slowest write |

A narrow document logs all its leaves at each edit, which is the likely cause of the third row. With `-origins edited`,
where 2,000 replicas make the branches, one run of `recent` gave similar figures.

## What is still slow

- **`?conflicts=true` sorts every leaf:** 1.5 to 2.1 ms at 2,000 and 14 to 20 ms at 20,000.
- **A whole-document merge is one batch**, and other commits wait while it is applied: up to 26 ms at 2,000 branches,
  and 84 to 148 ms at 20,000.
- **Each leaf repeats the trunk** in memory and on disk, so `revs_limit` 1,000 makes a wide document's paths ten times larger.
