# The storm benchmark, and the baseline

## The problem

The number that matters is p99 from reconnect to caught up, with every answer right. A benchmark for it must run real processes, be open loop, check every replica, run unchanged on CouchDB and on a hundred machines, and set itself up quickly enough to be run after every change.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does a machine know what a replica should hold? | Record every write and ship the log; derive it from the seed | Derive it. Each document is a base chain plus at most one branch per author, so the expected leaves are the tips of the branches that have arrived. Sites exchange nothing. |
| How is a leaf recognized? | Recompute its revision id with the product's code; match generation and body hash | Match generation and body. The checker then shares no code with the product, and works on CouchDB, whose ids hash Erlang terms. Replicas' ids are compared with each other. |
| When is a tablet checked? | After one more sync, for equality; as the storm left it | As the storm left it. One more sync would hide a catch-up that returned early. The tablet must hold the server's edits and its own, and may hold those of its crew. |
| How do hot documents get hundreds of edits? | One write each; one replicated write with the whole path | One replicated write. A crew has 5,700 hot edits and 3,000 documents, so real writes would triple the load, and would need a round trip per generation. The stored path is pruned just the same. The cost: the hub's engine holds fewer obsolete versions than it would in production. Offline and interactive edits are ordinary writes. |
| Bodies | Real words only; a synthetic vocabulary | 30,000 words with Zipf frequency. Streamed zstd gets 3.64×, just below the 3.82× of the earlier research, whose vocabulary was small. A body takes 10 µs to generate. |
| CouchDB's tablets | A CouchDB process each; the protocol emulated in memory | Emulated. Its replicator would add its own latency and 70 MiB per tablet, and the comparison is about the hub. It favours CouchDB. |
| Counting round trips | A causal clock in the proxy; a 1 s round trip | The long round trip. A causal clock would count every acknowledgement sent during a stream as a dependency. |
| Several storms from one set-up | Rounds of edits; cohorts | Five cohorts, on many machines only. Rounds would need a sync of everything between them, which costs as much as the set-up. |

The checker's first catch was in the benchmark: the emulated CouchDB tablet, when it had no checkpoint, offered a document's base revision in place of its edit, and the run reported 148 lost edits.

## The baseline: commit db8c4d3

The first commit on which the whole system ran. A shared 32-vCPU AMD EPYC VM, with other work on its other 16 cores; two hubs of 4 cores, and 8 cores for all tablets; one disk for all; one run each.

| | Coppice, `lan` | CouchDB, `lan` | CouchDB, `lan` at 2/s | CouchDB, `checkpoint` |
|---|---|---|---|---|
| Tablets, arrivals per second | 1,000, 33 | 100, 33 | 50, 2 | 100, 33 |
| p50 / p99 | 25.9 s / 43.4 s | 11.7 s / 25.1 s | 2.1 s / 7.2 s | 6.8 s / 13.3 s |
| Catch-ups completed per second | 14.0 | 3.7 | 1.8 | 6.5 |
| Hub CPU per catch-up | 123 ms | 2,016 ms | 3,933 ms | 1,043 ms |
| Tablet CPU per catch-up | 545 ms | emulated | emulated | emulated |
| Down / up per catch-up | 0.77 / 0.05 MB | 3.04 / 0.17 MB | 3.19 / 0.17 MB | 2.98 / 0.17 MB |
| Interactive write p99 | 3.1 s | 2.8 s | 0.22 s | |
| Hub peak RSS; tablet RSS | 1,130 MiB; 40 MiB | 501 MiB | 280 MiB | 534 MiB |
| False conflicts, over all replicas | 0 | 151 | 118 | 142 |
| Other violations | 0 | 0 | 0 | 0 |

Neither system sustained the rate, so those latencies only measure the length of the queue, which is ten times as long for Coppice.

- **The wrong guess:** the design estimated only the hub's cost. The hubs were 21% busy. The tablets saturated their 8 cores and wrote 500 MB/s; a third of their profile was Pebble's flushes and compactions, and a quarter point reads that decompress a block each.
- CouchDB costs more here than the 480-620 ms of the earlier research. A catch-up pulls about 1,200 revisions instead of 900, because of conflicts and the crew's edits; the hubs replicate to each other; and at a low rate the figure includes Erlang's busy-waiting, compaction and the interactive writes. The `checkpoint` scenario at saturation is CouchDB's best figure, and the one to divide by.

## What did not work: scaling on a shared machine

The highest arrival rate with p99 within 0.5 s, by `-find-rate`, at commit 02f4eb7, on 16 cores of a machine whose load average was 55-80:

| Hubs × cores | 1 × 1 | 1 × 2 | 1 × 4 | 2 × 1 | 4 × 1 |
|---|---|---|---|---|---|
| Held, and did not, per second | 20, 24 | 12, 14 | 10, 12 | 24, 29 | 20, 24 |

These measure the other jobs, not the hubs. A tablet's catch-up costs three times the hub's, so a saturated hub core needs three more for its tablets, and p99 of 100 to 400 samples is decided by the worst few.

## Against the baseline

Commit db8c4d3 has the tag `baseline`. An idle 32-vCPU VM, `-tablets 400 -scenario lan -site-directory /dev/shm`, three alternating runs; the last column is a later run with 600 tablets.

| | Baseline | a6cf7f7 | ec988bc |
|---|---|---|---|
| p99, ms | 1,599, 739, 745 | 187, 179, 184 | 165, 197, 177 |
| Hub CPU per catch-up, ms | 88, 88, 86 | 105, 102, 107 | 58, 61, 59 |
| Tablet CPU per catch-up, ms | 558, 503, 503 | 129, 128, 133 | 124, 136, 133 |
| Write p99, ms | 82, 15, 12 | 9, 9, 10 | 9, 10, 8 |

The latency came from the [tablet's storage settings](tablet-storage.md). The hub first got worse, and then better, through [compaction](storage-tuning.md).
