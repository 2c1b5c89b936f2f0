# Performance of 0.1.0 and 0.2.0

These are past runs, with the targets of their time; several targets have since been withdrawn. [docs/performance.md](../docs/performance.md) has the
current figures. Ranges cover three runs, a single figure is a single run, and a **bold** result missed its target.

The storms below used the earlier benchmark, in which a TCP proxy modelled the links without loss or slow start, and byte counts excluded TLS. They are not
comparable with those of [the present one](storm-benchmark.md), and their commands need the `bench` of their version.

## 0.2.0: links that keep resetting

Tablet processes catch up with two hubs through a proxy with a round trip of 500 ms, which resets every connection after 5 to 20 s. One tablet in twenty brings 500 edits. `oversized` adds photos, 7 MB bodies and a document with 2,000 branches. These ran on a shared 32-vCPU machine.

```sh
go run ./bench storm -scenario SCENARIO -tablets COUNT -hub-cores 0 -timeout 25m -compact=false -writes 5
```

| Scenario, tablets | Caught up and verified | Median | Slowest | TCP payload each | Version 0.1.0 |
|---|---|---|---|---|---|
| `unreliable` (64 kbit/s), 40 | All | 144 s | 306 s | 1.2 MB | 28 after 15 minutes and 4.1 MB each |
| The same, 300, with compaction and 50 writes a second | All | 157 s | 532 s, a new tablet | 1.1 MB | |
| `oversized` (500 kbit/s), 20 | All | 426-441 s | 1,089-1,109 s, with 30 MB of a colleague's photos | 37 MB | None after 25 minutes and 79 MB each |

After `oversized`, a tablet has **84-87 MiB** of RSS; after `unreliable`, 39-40 MiB.

## 0.2.0: clean links, against 0.1.0

Commits d3e9d77 and 2efc54d ran alternately on a 32-vCPU AMD EPYC VM, as root and without cgo, with two hubs of 4 cores and 33 arrivals a second.

```sh
go run ./bench storm -site-directory /dev/shm -tablets 500    # WAN: -scenario wan -tablets 200
taskset -c 24-31 go run ./bench api -server-cores 16-23 -duration 2s
taskset -c 8-15 go run ./bench wide -server-cores 0-7 -shapes siblings
```

| | Version 0.1.0 | Version 0.2.0 |
|---|---|---|
| LAN storm: p50; p99 | 50-71 ms; 93-161 ms | 56-80 ms; 103-157 ms |
| LAN storm: hub CPU per catch-up | 21-28 ms | 24-33 ms |
| WAN storm: p50; p99 | 0.88-0.89 s; 1.43-1.45 s | 0.89 s; 1.45-1.46 s |
| WAN storm: hub CPU per catch-up | 23-32 ms | 32-35 ms |
| KB down + up, without TLS | 547 + 45 | 556 + 51 |
| Tablet RSS after a catch-up (target 48 MiB) | 25-26 MiB | 32-33 MiB |
| Durable PUT of new documents, per second | 30,700-36,200 | 25,600-31,900 |
| GET, Zipf, per second | 134,000-184,000 | **126,000-162,000** |
| `_bulk_docs`, documents per second | 64,000-119,000 | **89,000-113,000** |
| Full replication, documents per second | 84,000-165,000 | 127,000-172,000 |
| 2,000 siblings: add; replicate; resolve | 1.5-2.3 s; 0.10-0.14 s; 41-42 ms | 1.7-2.0 s; 0.14-0.15 s; **54-62 ms** |

The bold medians are more than 15% worse than those of 0.1.0, although the HTTP ranges overlap. [The journal](removed-optimizations.md) gives the cost of each optimization that 0.1.0 had and 0.2.0 does not.

## 0.1.0: the storm at full size

Two hubs of 8 cores with 12 million documents, 300 depots and 40,000 tablets, each its own process, on 102 AMD EPYC VMs. In each storm 8,000 tablets reconnect, within 120 s unless stated, while the hubs compact, sync with each other and take writes. TLS and device credentials are on. A round trip takes about 3 ms in the first row. In the others a site is 20 ms from its hub and 60 ms from the other, and the hubs are 40 ms apart. The commands are those of [`bench fleet`](../docs/benchmarks.md#many-machines), one cohort per row; later cohorts also pull the earlier ones' edits.

| Storm | p50 | p99 | Target | Hub CPU per catch-up | Down / up | Write p99 | Hub RSS |
|---|---|---|---|---|---|---|---|
| At the hubs, LAN | 0.08 s | 0.18 s | 0.5 s | 42 ms | 0.49 / 0.04 MB | 7 ms | 4.5 GiB |
| Through the depots, on loopback | 0.06 s | 0.15 s | 0.5 s | 28 ms | 0.52 / 0.04 MB | 6 ms | 4.7 GiB |
| All in one second | 6 s | all in 27 s | 30 s | 24 ms | 0.55 / 0.04 MB | **20.3 ms** | 5.8 GiB |
| 80 ms and 10 Mbit/s; hubs restarted, page cache dropped | 0.93 s | 1.53 s | 2 s | 34 ms | **0.58 / 0.04 MB** | 7 ms | 4.1 GiB |
| A hub loses power after 60 s, and its network is silent | 0.31 s | 4.4 s | 5 s | 37 ms on the other | **0.62 / 0.05 MB** | 12 ms on the other | 5.5 GiB |

The targets are 20 ms for writes and 0.6 MB for both directions. A tablet waits 3 s for a silent hub.

![Catch-up latency by percentile](latency.svg)

| | |
|---|---|
| Violations, in each storm's tablets and then in all 40,302 nodes | none |
| Hub CPU per catch-up against 298,000 documents on the same VMs (target 1.5×) | 1.36× the mean, **1.6×** the median; cold 1.1× and 1.3× |
| Hub disk | 11.2-11.6 GB loaded; 12.6-14.2 GB after a storm |
| Hub start after `kill -9`, cold; after missing a minute of the storm | 0.2-0.8 s; 4.4 s |
| After a partition with 16,000 conflicts: hubs agree; every tablet has synced | 12 s; 38 s |
| An empty hub catches up from its peer | 118 s; every leaf and body verified |
| 300 empty depots catch up at once, and their tablets start | 30 s |
| Depot: RSS; disk | 143-235 MiB; 87 MB |
| Tablet: CPU per catch-up; RSS after it; disk | 0.13-0.17 s; 27-29 MiB; 7.5 MB |

Each storm ran once, on commit a3dda4c. The VMs' traffic passes through user-space tunnels, and their speed varies. One hub finished the burst in 8 s and the other in 27 s, with write p99s of 11 and 25 ms. The figure at 298,000 documents comes from five 3 s storms, of 48, 29, 26, 26 and 25 ms. At this size the power loss kept unsynced writes, so it tested failover and not fsync. [journal/full-size-fleet.md](full-size-fleet.md) has the profiles and what ten times the fleet would need.

## 0.1.0: the storm on one machine, beside CouchDB

An otherwise idle 32-vCPU AMD EPYC VM, commit a3dda4c without cgo; two hubs of 4 cores; 33 arrivals a second, the full fleet's rate per hub core. Tablets' data is in memory and hubs' on disk. CouchDB and Coppice ran alternately, with a new seed each round, and ratios are within a round. The baseline ran on another such VM. `lan` is the whole storm; in `checkpoint` the hubs neither compact nor take interactive writes. Under load, Coppice throttles a requested compaction to about 6% of a core.

```sh
go run ./bench storm -tablets 600 -scenario lan,checkpoint -site-directory /dev/shm
go run ./bench storm -tablets 100 -scenario lan,checkpoint -couchdb SCRIPT
```

| | CouchDB | Baseline (db8c4d3) | Coppice | Target |
|---|---|---|---|---|
| Hub CPU per catch-up, `lan` | 675-943 ms | 87-90 ms | 24-25 ms: **27**, 36 and 37× less | 30× less |
| Hub CPU per catch-up, `checkpoint` | 478-511 ms | | 12.8-14.7 ms: 33-40× less | 30× less |
| The same without `CAP_SYS_NICE` (commit 5ba2405) | | | 14.7-15.4 ms: **29.8**, 32 and 37× less | 30× less |
| p50 | 3.3-5.3 s | 0.21-0.23 s | 0.05 s | |
| p99 | 7-11 s and growing: it completes 8-12 a second | 0.57-0.69 s | 0.09-0.11 s | 0.5 s |
| Interactive write p99 (commit a91993a) | 0.6-0.9 s | 10-11 ms | 6-8 ms | 20 ms |
| MB down + up, with a checkpoint | 2.6-3.0 + 0.16 | 0.76 + 0.05 | 0.54-0.55 + 0.045 | 0.6 in all |
| MB down, without one | | 0.80 | 0.56-0.59, 1.03-1.09× | 1.5× |
| Hub RSS | 0.5 GiB | 1.4-1.5 GiB | 1.1 GiB | |
| Tablet: CPU per catch-up; RSS after the storm | | 473-488 ms; 38 MiB | 88-95 ms; 25-26 MiB | |
| False conflicts, over all replicas | 119-155 | 0 | 0 | 0 |

CouchDB's smaller fleet pulls about 1,100 revisions per tablet; Coppice's pulls about 990 documents with about 1,200 bodies. Bytes exclude TLS. With `CAP_SYS_NICE`, version 0.1.0 slows the polling of Go's monitor thread; its other figures were measured with that.

### Other scenarios

The same kind of machine and hubs, commit a3dda4c. CouchDB at 4 arrivals a second, `burst` and `new` ran twice.

```sh
go run ./bench storm -site-directory /dev/shm -tablets COUNT -scenario SCENARIO
```

| | Scenario, tablets | Coppice | Target |
|---|---|---|---|
| p99 at a rate that CouchDB sustains, with a p99 of 1.6-2.0 s | `lan -rate 4`, 50 | 0.08-0.10 s, **16 and 25× lower** | 30× lower |
| Hub CPU at that rate, where CouchDB takes 1,785-1,843 ms | | 70-82 ms, **22-23× less** | |
| p99, 80 ms and 10 Mbit/s | `wan`, 300 | 1.42-1.49 s | 2 s |
| p99 when a hub is killed | `kill-hub`, 300 | 0.09-0.12 s | 5 s |
| All in one second | `burst`, 400 | done in 1.4-1.5 s | |
| No checkpoint: hub CPU | `roaming`, 300 | 14.3-17.0 ms, 1.0-1.2× | 1.5× |
| Nothing changed: hub CPU | `unchanged`, 300 | 1.90, 1.97 and **2.07 ms** | 2 ms |
| Only new tablets: p99 | `new`, 100 | 0.12 s | 0.5 s |
| p99 beside four 50,000-document first syncs and six stalled links (commit e6f3d57) | `large`, 100 | 0.11-0.13 s | |
| Round trips after connecting (commit 9308c44) | `round-trips`, 100 | 2.1 | 3 |

On a shared machine, a catch-up made of two `POST /_replicate` calls costs a hub 11-15 ms, and **1.5-2.0×** that without a checkpoint.

### Scaling

The `lan` storm at rising rates, for 5 to 7 s each; commit 5ba2405, one run per rate. The fleet needs 4.2 arrivals a second per hub core.

```sh
go run ./bench storm -site-directory /dev/shm -hubs HUBS -hub-cores CORES -rate RATE -tablets COUNT
```

| Hubs × cores | 1 × 1 | 1 × 2 | 1 × 4 | 1 × 8 | 2 × 1 | 4 × 1 |
|---|---|---|---|---|---|---|
| Highest rate with p99 under 0.5 s | 45 | 156 | 160 | 150 | 100 | 100 |
| Lowest rate that failed | 60 | not reached | 200 | 200 | 125 | 125 |
| Hub CPU per catch-up at the first, ms | 14 | 11 | 14 | 13 | 14 | 24 |
| Write p99 at the first, ms | 55 | 35 | 15 | 12 | 97 | 52 |

At 4 and 8 cores the hub is 57% and 25% busy, so those columns probably show the limit of the tablets, which share the machine. The full-size burst shows what 8 cores can do. Hubs scale less well than cores, because every hub merges every edit.

## 0.1.0: the roofline, and the misses

A catch-up here carries about 1,200 bodies, not the 900 that the targets assume: a conflict has two, and a tablet also receives its crew's edits. Bodies are sent as they are stored. The profile is of one `checkpoint` run on a shared machine; the floors are estimates from the parts measured alone.

| Hub CPU for one catch-up, ms | Floor | Profile |
|---|---|---|
| Compress 30 edits, and compare and merge them on two hubs | 4 | 7.0 |
| Scan the index and read 980 adjacent records | 2 | 3.1 |
| Encode frames | 0.7 | 1.8 |
| TLS handshake and upgrade | 0.6 | 1.2 |
| Encrypt, send and receive 0.6 MB; write and sync the logs | 1 | 2.6 |
| The runtime and the rest | | 0.6 |
| Sum | 8.3 | 16.3 |

On the wire, 1,200 bodies of 400 bytes are 0.48 of the 0.59 MB. At 80 ms and 10 Mbit/s, five round trips and those bytes take 0.87 s, and the median is 0.87-0.91 s. A tablet's floor is about 32 ms of CPU, and it spends 45 ms more on returning its memory afterwards.

| Miss | Cause |
|---|---|
| p99 at a rate that CouchDB sustains | 30× lower would be 54-67 ms. The hub is nearly idle, and the time is the tablet's, which compares and merges up to 1,800 documents on two processors. |
| Hub CPU at that rate | Compaction and interactive writes cost the same per second, and are divided among an eighth of the catch-ups. |
| Nothing changed | Five wake-ups of an idle process, and 0.6 ms of TLS handshake. |
| Write p99 in a burst | The slower hub serves its queue for the whole 27 s. Connection set-up is limited ([journal](connection-burst.md)); the rest was not profiled. |
| Adding siblings | 20× is 0.45 ms per request. An HTTP round trip and an fdatasync alone take 0.46-0.54 ms (`go run ./bench floor`), and Coppice 0.75-0.91. |
| Hub CPU in one `lan` round | CouchDB's cost varies by 40% between rounds. Coppice's profile is flat: sending 28%, receiving 23%, compaction 14%, HTTP and TLS 10%. |
| `_replicate` without a checkpoint | The push precedes the pull, so it offers every document, and the hub reads each stale one. |
| Tablet memory with cgo | glibc keeps 3-5 MiB that Pebble has freed ([journal](tablet-memory.md)). |

## 0.1.0: other figures

Measured on a shared machine.

| | Result | Target | Command |
|---|---|---|---|
| Tablet with 3,000 documents, idle after a catch-up (CouchDB: 70 MiB) | 27-28 MiB; **31-35 MiB** if built with cgo; 3-4 ms of CPU in 10 s | 30 MiB | `go run ./bench cli -documents 0` |
| Metadata after 100,000 edits by 3 writers, against 1,000 | 1,756 B, 1.003× | 1.05× | `go test ./internal/revtree -run MetadataDoesNotGrow -v` |
| Metadata after a year of a hot document: 109,500 edits, 716 resolved conflicts, daily restarts | 1.24 MB, of which the summary is 11 KB | | `go test ./internal/revtree -run YearOfHot -v` |
| Disk during 500,000 edits of 500 documents | level at 8.2-9.7 MB | | `go test ./internal/store -run DiskUseLevelsOff -v -steady-edits 500000` |
| Verifying 8,000 credentials: first use; later | 0.62-0.74 s; 0.03-0.04 s | | `go test ./internal/auth -run '^$' -bench Storm` |

### Stock clients and attachments

```sh
test/interop/run -run '^$' -bench 'PouchDB|Replicator|Limits|Attachment|Photos' -benchtime 1x -timeout 8m -server-cores 16-23
```

| Against the server | CouchDB | Coppice |
|---|---|---|
| PouchDB: documents pulled, pushed per second | 1,945, 1,429 | 3,322, 1,972 |
| PouchDB: live sync p50; server CPU for 10,000 documents | 19 ms; 55 s | 8 ms; 4.2 s |
| CouchDB's replicator: pulled, pushed per second | 5,480, 5,420 | 6,640, 8,110 |
| CouchDB's replicator: server CPU | 10.0 s | 1.7 s |
| A 32 MiB attachment: upload, download, replication in MB/s | 35, 70, 20 | 330, 1,069, 336 |
| Photos: pull, push in MB/s | 62, 59 | 231, 269 |

The last four rows are medians of three runs on an idle machine, commit fa83d7e. A 1 GiB attachment replicates at 286 MB/s, the speed of this disk, with 30 MiB of memory on each side.

## 0.1.0: targets of the HTTP API and of wide documents

The measured figures are still in [docs/performance.md](../docs/performance.md). The HTTP API met every target: 10× CouchDB for durable writes, `_revs_diff`,
`_bulk_get` and `_changes`, 15× for reads and replication, 6× for `_bulk_docs`, and 0.7× its disk. With 2,000 branches, replication (100×), one edit (2× an
ordinary one, and the body plus 4 KB to sync), resolution (0.25 s) and scaling to 20,000 (15×) met theirs. Adding siblings reached **10-11×** of 20×.

| Further 0.1.0 figures | Result |
|---|---|
| Disk per document, compacted, without the log | 882 B; CouchDB 1,787 B |
| 2,000 branches along a trunk: add; replicate | 1.8-2.1 s; 0.11-0.12 s. On a busy machine CouchDB added 1,072 in 150 s, and failed to replicate them |
| 2,000 disjoint 100-id paths: add; replicate | 1.8-1.9 s; 0.13-0.16 s. CouchDB added 384 in 60 s |
| Write p99 of another document while the wide one is edited | 1.8-2.3 ms; otherwise 1.9-2.7 |
| Its slowest write while 20,000 branches arrive | 84-148 ms |
