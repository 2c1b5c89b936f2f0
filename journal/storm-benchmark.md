# The storm benchmark, and the baseline

## The problem

The number that matters is p99 from reconnect to caught up, with every answer right. A benchmark for it must run real processes, be open loop, check every replica, run unchanged on CouchDB and on a hundred machines, and set itself up quickly enough to be run after every change.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does a machine know what a replica should hold? | Record every write and ship the log; derive it from the seed | Derive it. Each document is a base chain plus at most one branch per author, so the expected leaves are the tips of the branches that have arrived. Sites exchange nothing. |
| How is a leaf recognized? | Recompute its revision id with the product's code; match generation and body hash | Match generation and body. The checker then shares no code with the product, and works on CouchDB, whose ids hash Erlang terms. Replicas' ids are compared with each other. |
| When is a tablet checked? | After one more sync, for equality; as the storm left it | As the storm left it. One more sync would hide a catch-up that returned early. The tablet must hold the server's edits and its own, and may hold those of its crew. |
| How do hot documents get hundreds of edits? | One write each; one replicated write with the whole path | At first one replicated write, which `rewrite` still uses; [later](#measuring-the-real-job) one write each. A crew has 5,700 hot edits and 3,000 documents, so real writes would triple the load, and would need a round trip per generation. The stored path is pruned just the same. The cost: the hub's engine holds fewer obsolete versions than it would in production. Offline and interactive edits are ordinary writes. |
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

## Measuring the real job

Three choices above hid what a tablet waits for. An edit rewrote 70% of a body, so no delta could gain. The links were TCP proxies, with no loss, no slow start and no UDP. And the clock started at a call of `Sync`, after any backoff.

| Question | Options | Choice and reason |
|---|---|---|
| Hundreds of real edits per hot document | One replicated write; one ordinary write each | One each, since a node that diffs at write time must see every body. A `_bulk_docs` advances all of a crew's branches by one generation, so its 8,778 edits take 840 requests. The fear of a slow set-up was wrong: 30 tablets are ready in 5 s, and 300 in 35 s. |
| Computing a body | Decode, edit and encode; splice the text | Splice. It keeps member order and number spelling, and any machine can replay any branch from the seed. |
| The link | netem; a TUN device per node and a router in Go | TUN. The test kernels have no netem, and a router can also count bytes, reset flows and silence a hub. |
| Reaching other machines | NAT; packets inside UDP datagrams | UDP. It needs no firewall rules and changes nothing outside the namespaces. Its cost: a bare transfer of 835 KB takes 52 ms between VMs and 1 MB takes 9 ms on one machine, so LAN latency is measured on one. |
| The queue | One round trip; one second | One second, as in the emulation from which the targets came. The shorter one was not measured. |
| The hub's default congestion control | The namespace's sysctl; an attribute of its route | The route. A namespace may only default to an algorithm in the machine's `tcp_allowed_congestion_control`, which here lacks CUBIC. The attribute overrides a listener's choice, so the product must select BBR on the connected socket. |
| Bytes | The product's counters; the link's | The link's, which include TLS and cover UDP. TCP's retransmissions are excluded by sequence number. QUIC's cannot be, so compare transports by their IP bytes. |
| 1,000 writer ids | Forge the version vector; restart a node 1,000 times | Restart one writer for all crews, which takes 130 s and works with any binary. The 109 generations between two of its ordinary edits, and each losing branch, are replicated writes. |

Two mistakes showed in the first results:

- A small storm's roaming tablets seemed 26% cheaper than the others. They were in the smaller crews, hence the scenario `uniform`.
- A continuous link of 0583429 seemed to send its first packet within 2 s of the network's return. Those packets belonged to no new connection. Counting only a SYN or a UDP packet gives 3 to 25 s (median to maximum).

### The releases on the cellular link

Three groups of AMD EPYC VMs, one for each seed, each with two hubs of 4 cores and two 8-core machines for 300 tablets, which arrive at 33 a second. A group ran 0.1.0 (d3e9d77) and 0.2.0 (0583429) alternately, in 10 minutes. Every replica verified. Percentiles are over the 891 tablets that are not new, with the range of the three runs in brackets.

| Hub default | Version | p50, s | p99, s | Bare transfer of the same bytes: p50; p99 | KB: checkpoint; roaming; 500 edits | New tablets: p50 | Hub CPU, ms |
|---|---|---|---|---|---|---|---|
| CUBIC | 0.1.0 | 15.7 (15.2-16.0) | 42.7 (41.0-47.6) | 14.1; 46.8 | 865; 947; 1,235 | 49 s | 64 |
| CUBIC | 0.2.0 | 15.3 (15.1-15.9) | 39.9 (39.9-41.4) | 14.2; 35.7 | 832; 908; 1,169 | 45 s | 81 |
| BBR | 0.1.0 | 9.3 (9.1-9.6) | 18.9 (18.9-20.2) | 7.9; 15.1 | 817; 881; 1,219 | 20 s | 57 |
| BBR | 0.2.0 | 9.5 (9.4-9.6) | 15.8 (15.6-17.7) | 7.8; 14.6 | 813; 882; 1,153 | 21 s | 70 |

The releases' median is within 8-22% of a bare transfer's, so only fewer bytes or another transport can help much. The tail is the larger crews, of up to 6,000 documents. Two sets of 891 bare transfers that differ by 4% in bytes have a p99 of 47 and 36 s, so a CUBIC p99 is good to about a quarter.

### The releases in the other scenarios

One run each. KB are for tablets with a checkpoint, roaming and new, in crews of 3,000 documents, on one machine, with no tablet of 500 edits.

| Scenario | 0.1.0, KB | 0.2.0, KB |
|---|---|---|
| One to three members | 757; 837; 1,854 | 768; 847; 1,832 |
| One member | 691; 766; 1,706 | 705; 776; 1,744 |
| `rewrite` | 599; 665; 1,609 | 612; 678; 1,632 |
| `250B` | 184; 237; 395 | 192; 246; 412 |
| `50KB`, 300 documents | 2,946; 3,176; 4,665 | 2,505; 2,631; 4,723 |
| `aged` | 1,098; 2,303; 15,953 | 1,061; 1,623; 15,907 |
| History of ethereum-lists/chains, 1,268 files | 147; 178; 239 | |
| History of mdn/browser-compat-data, 3,000 files | 698; 763; 1,379 | |

Age costs a catch-up only 1.45×, because a conflict that forks from the real trunk shares its ids with the trunk. It costs a first sync 8.6×.

| Scenario | 0.1.0 | 0.2.0 |
|---|---|---|
| `wan`, 200 tablets on separate machines: p50; p99 | 1.39; 2.30 s | 1.35; 2.11 s |
| `silent-hub`, the same: p99 | 3.2 s | 3.2 s |
| `cellular+uniform+continuous`, 20 tablets: p50; maximum | | 28; 45 s |
| The same with `PUT /_online` | | 30; 44 s |
| `unreliable+uniform`, 20 tablets | | p50 232 s, for 1.6 MB |
| `unreliable-silent+uniform`, 20 tablets | | None caught up in 20 minutes, with a new connection every 48 s |

### The floor

**Bytes.** A crew's 900 changed documents are 2.17 MB, or 571 KB after zstd. The generator's own random choices that survive in them, estimated from its distributions, are the least that any codec could send:

| KB | One to three members | One member |
|---|---|---|
| Entropy of the surviving edits | 38 | 22 |
| Which 900 of 3,000 documents; their leaf ids at 16 B | 0.3; 14.4 | 0.3; 14.4 |
| A session with nothing to send, with TLS (measured) | 5.1 | 5.1 |
| **Floor of the pull** | **58** | **42** |
| The changed comma-separated tokens alone: raw; zstd; bzip2 | 478; 135; 85 | 292; 85; 54 |
| The same for the edits of five tablets of the crew, with zstd | 10 | 6 |
| The same for the tablet's own 30 documents | 3.2 | 2.1 |

The floor needs a codec that knows the generator. A general one stays two to four times above its first row, and the choice of compressor is worth up to 50 KB.

**Round trips.** TCP, TLS and one request take three, and the releases take 5.1. Slow start adds six more for their 800 KB: on packets with a round trip of 1 s they take 10.9 and 11.6 s. Bare transfers on the cellular link, 600 of each size between separate machines, with a 3 KB upload:

| Download | CUBIC: p50; p90; p99, s | BBR: p50; p90; p99, s |
|---|---|---|
| 3 KB | 0.97; 1.98; 2.51 | 0.97; 1.98; 2.49 |
| 60 KB | 1.84; 2.84; 3.81 | 1.80; 2.62; 3.39 |
| 115 KB | 2.50; 3.87; 5.50 | 2.34; 3.21; 4.01 |
| 150 KB | 2.82; 4.74; 6.90 | 2.64; 3.47; 4.22 |
| 230 KB | 3.70; 6.55; 9.76 | 3.32; 4.12; 5.09 |

With BBR, the median is about 1.3 s plus 9 ms per KB. One transfer in ten of 3 KB takes a second longer, which is the initial retransmission timeout. A median six times below the 15.3 s of 0.2.0 therefore needs at most 140 KB on untuned TCP, and a median of 2 s needs 80 KB or a shorter handshake.

**Hub CPU.** On the VMs above, a session with nothing to send costs 4.0 ms in 0.1.0 and 5.2 ms in 0.2.0, which is the floor for one connection per catch-up. A catch-up on otherwise idle hubs costs 21 and 32 ms. Compaction and interactive writes double that. These figures include the kernel's segmentation into 1,500-byte packets, so they exceed those measured on loopback.
