# Stock clients and attachments: finding the worst gap

**Problem.** Which path through the CouchDB API is furthest from what the client, the link or the disk allows?

The benchmarks are in `test/interop/timing_test.go`. Everything here ran on loopback, on 6 to 8 cores of a 32-core EPYC
that was busy with other work (load 25 to 77), so wall times are noisy and CPU times are the better guide.

## Documents

10,000 work orders, default client settings, one run each.

| Client | Server | Pulled/s | Pushed/s | Server CPU |
|---|---|---|---|---|
| PouchDB | Coppice | 1,775 | 1,472 | 4.7 s |
| PouchDB | CouchDB | 988 | 766 | 40.6 s |
| CouchDB's replicator | Coppice | 1,085 | 1,449 | 1.0 s |
| CouchDB's replicator | CouchDB | 1,371 | 1,187 | 12.8 s |
| Coppice | CouchDB | 8,830 | 6,526 | 13.8 s |

The stock clients are the limit. During PouchDB's sync, Coppice used a fifth of one core and its profile had no peak.

**CouchDB's replicator appeared slower against Coppice, which was a measurement error.** It sleeps for a random 0 to 5 s before
each replication (`startup_jitter`): replicating an empty database took 0.4 to 5.0 s, and 0.04 s with the setting at 1. The first
guess, the order of the changes feed, showed no effect. The delay also inflated Coppice's advantage in every other replication
timed on CouchDB, so the benchmarks now disable it. Medians of three runs on an idle machine, with the servers on 8 cores:

| Client | Server | Pulled/s | Pushed/s | Server CPU |
|---|---|---|---|---|
| CouchDB's replicator | Coppice | 6,643 | 8,109 | 1.7 s |
| CouchDB's replicator | CouchDB | 5,477 | 5,417 | 10.0 s |
| Coppice | CouchDB | 14,601 | 12,097 | 8.4 s |

## Attachments

One core's limits: TCP 1,420 MB/s, SHA-256 1,300, MD5 590. The disk gave 246 to 967 MB/s, depending on other writers.
For 1 GiB, Coppice downloaded at 1,060 to 1,210 MB/s, but took an upload at 196 to 217 and a native pull at 128 to 162.
Receiving was the worst gap. Peak memory was 32 MiB on the source and 36 MiB on the target.

Seconds for 1 GiB, three alternating runs. Each row includes those above it.

| Change | Upload, disk | Upload, tmpfs | Native pull, disk | Native pull, tmpfs | Receiver's CPU, tmpfs |
|---|---|---|---|---|---|
| Before | 4.9-5.2 | not run | 6.6-7.3 | not run | not run |
| Start writeback every 2 MiB | 4.4-4.9 | 5.4-5.7 | 4.2-7.3 | 4.8-6.5 | 6.2-7.3 |
| MD5 in a second goroutine | 4.1-5.3 | 4.2-4.7 | 6.2-7.4 | 5.2-6.3 | 6.6-7.6 |
| SHA-256 while receiving | 4.6-4.9 (two runs) | 4.0-5.7 | 6.2-7.1 (two runs) | 4.3-7.9 | 6.7-9.9 |
| Reuse the buffers of chunks | 4.7-5.2 (two runs) | 3.9-4.7 | 4.5-5.2 (two runs) | 3.1-3.5 | 3.1-3.6 |

- **Reusing buffers halved the receiver's CPU.** It was not among the guesses; a profile showed 37% in the garbage collector.
  Each chunk was a new allocation, and a heap of a few MiB was collected hundreds of times per GiB.
- **Parallel MD5 gains about 20%** on tmpfs, and nothing measurable on the contended disk. It costs about 1 MiB per large upload.
- **Early writeback** gained up to 15% on uploads, which is at the edge of the noise.
- **Wrong guess: the read-back at commit.** Hashing while receiving gained nothing, because the file is still cached and the
  hash costs the same. Commit 645095a has it; it was removed.

Receiving is still at 205 to 350 MB/s: above a gigabit link, but a quarter of loopback. An upload's profile is 36% MD5, 31% system
calls and 21% SHA-256. Moving SHA-256 to a third goroutine would leave MD5 as the limit; that was not built.

## CouchDB with large attachments

At 32 MiB it stored 33 MB/s, served 41 and replicated 10. At 1 GiB its replicator failed with `kaboom`, some 20 minutes into
the benchmark, so the comparison uses 32 MiB. The Snappy in its conda-forge build also damages repetitive text: the id `long-id` × 200
came back garbled, and intact with `file_compression = none`, which the tests therefore set.
