# Performance of earlier versions

These are past runs, with the targets of their time; several targets have since been withdrawn. [docs/performance.md](../docs/performance.md) has the
current figures. Ranges cover three runs, a single figure is a single run, and a **bold** result missed its target.

From "0.2.0: links that keep resetting" on, the storms used the earlier benchmark, in which a TCP proxy modelled the links without loss or slow start, and byte counts excluded TLS. They are not
comparable with those of [the present one](storm-benchmark.md), and their commands need the `bench` of their version.

## 0.5.0: runs before the release's figures

The first comparison with 0.4.0 on an idle machine, at 43a70334, found two regressions.

- **Parallel queries and bulk reads** were 25 to 45% slower: see [http-isolation.md](http-isolation.md).
- **A reconnect of 4,000 tablets in 6 s** had a p99 of 0.69, 0.78, 1.3 and 1.9 s, against 0.23, 0.30, 0.31 and 1.9 s in the alternating runs of 0.4.0. It was not profiled.
  Each hub now holds a connection for every tablet, and the benchmark's one process of tablets nearly fills the machine.

`burst` with 200 tablets had a p99 of 1.3 s against 1.7, in one run. Setting up `aged` with 20 tablets took longer than 170 s once, where 0.4.0's whole run took 158 s; that was not examined.
The same VM varied more than expected: in the run with 660 s of CPU steal, the reconnect's p99 was 6.3 s, and 538 sessions or dials failed without a fault.

## Version 0.4.0

Only these figures were measured again, each in three alternating runs on one shared machine, before and after the change that the row names.
[CHANGELOG.md](../CHANGELOG.md#costs) lists the other costs.

| Change | Figure | Before | After |
|---|---|---|---|
| All fixes up to commit 0373e0a against 0.3.0: a `lan` storm of 60 tablets | KB per catch-up | 147 | 240 |
| The same | Catch-up, p50; p99, ms | 107-127; 171-218 | 119-130; 208-252 |
| The same | Hub CPU per catch-up, ms | 47-57 | 54-60 |
| The same storm at commit 1f1bbbf | KB per new tablet | 2,071-2,078 | 2,230-2,236 |
| A second fsync for each commit: 1,000 sequential `PUT` requests on ext4 | Write, p50, µs | 705-958 | 847-1,121 |
| All fixes up to commit 548b7e2 against 0.3.0: an attachment of 2 MiB | Upload, p50, ms | 12.3-13.1 | 12.5-14.4 |
| The same | Download, p50, ms | 2.2-2.5 | 2.3-2.7 |

The sections below therefore understate this version's bytes, its catch-up time on slow links and its write latency. Uploads to a bucket are also read back now.

## The storm (version 0.3.0)

Commit fc331ce, built with cgo, on AMD EPYC VMs: two hubs of 4 cores, each on its own machine, and three machines of 8 cores for the tablets. Tablets reconnect at 33 a second, with TLS
and device credentials, while the hubs compact, sync with each other and take writes. Each pulls about 1,000 documents and pushes 30 edits, or 500. The versions ran
alternately, and no run had a violation. Every machine runs:

```sh
bench storm -machines ADDRESSES -machine INDEX -baseline COPPICE_0_2_0 -binary COPPICE -scenario cellular -congestion cubic,bbr -tablets 300 -bare -seed SEED
```

### Cellular

300 ms, 1 Mbit/s and 2% loss each way, in real packets. Seconds from the call of `Sync`, over 891 returning tablets in three runs. The bare transfer sends the same
bytes over TLS and TCP with the hub's default congestion control.

| Hub's default | Version | p50 | p99 | p99 by run | Bare p50; p99 | KB | Hub CPU, ms |
|---|---|---|---|---|---|---|---|
| CUBIC | 0.2.0 | 14.9 | 36.7 | 36.7-39.0 | 13.4; 37.1 | 836 | 74 |
| CUBIC | **0.3.0** | **2.08** | **3.37** | 3.07-3.55 | 2.77; 7.78 | 160 | 83 |
| BBR | 0.2.0 | 9.4 | 16.1 | 16.1-16.8 | 7.8; 14.4 | 817 | 61 |
| BBR | **0.3.0** | **2.12** | **3.37** | 3.27-3.80 | 2.56; 4.76 | 160 | 85 |

A roaming tablet has a median of 2.4 s and moves 166 KB; one with 500 edits, 2.7 s and 233 KB. A new tablet takes 17 s for 1.9 MB. The goal of 2.0 and 3.2 s is missed.

### Other links

Except for `lan`, the figures of 0.2.0 are from separate runs on such machines.

| Scenario, with 60 to 300 tablets | Figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `wan`: 80 ms and 10 Mbit/s | p99, s | 2.09-2.14 | 0.62-0.93 |
| `lan` | p50, s | 0.10-0.14 | 0.16-0.21 |
| | p99, s | 0.20-0.59 | 1.08-1.49 |
| `silent-hub` | p99, s | 3.15-3.50 | 0.71-0.92 |
| `cellular+continuous`, from the return of the routes | First packet, p50, s | 11.1 | 0.39 |
| | Caught up, p50; p99, s | 31.7; 68.9 | 2.7; 4.5 |
| `cellular+continuous-online`, from `PUT /_online` | First packet, p50, s | 11.5 | 0.002 |
| | Caught up, p50; p99, s | 30.9; 68.1 | 2.4; 3.6 |
| `unreliable`: 64 kbit/s, a reset every 5 to 20 s | p50, s | 258-263, with 20 tablets on one machine | 47 |
| `unreliable-silent` | p50, s | none in 1,200, likewise | 54 |

On a LAN a catch-up is slower than in 0.2.0. The tablet spends twice the processor time on it, and 67 tablets share each machine.

### Bytes and processor time

On the LAN. The first three rows are single runs of `lan+uniform`, at commit 7e38ed0.

| Per catch-up | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|
| KB, with one to three members per edit; roaming | 822; 882 | | 148; 156 |
| KB, with one member per edit | 755 | | 112 |
| KB; hub CPU in ms, if an edit rewrites 70% of the body | 647; 44 | | 467; 76 |
| KB of a first sync | 2,489-3,092 | 2,519-3,128 | 2,873-3,570 |
| Hub CPU, ms | 30-35 | 37-42 | 43-49 |
| Tablet CPU, ms | 126-155 | 137-171 | 298-342 |
| Tablet RSS, MiB | 32 | 37 | 43-44 |

Hub CPU misses its goal, which is half of 0.1.0's and never above it.

After a year (`aged+uniform`, 10 tablets on one machine), a catch-up moves 1.48 times the bytes of a young fleet's and a first sync 1.42 times. A resolved conflict keeps 195 bytes.

## Connected tablets (version 0.3.0)

Commit ed1f094 on AMD EPYC VMs: two hubs of 8 cores, and eight machines of 8 cores for 30,000 tablets and 225 depots. The VMs allow a process 20,000 file descriptors, so the
goal of 40,000 was not run; the rates are those of the full fleet. A crew has 300 documents, a tenth of the storm's. The hubs ran on the two VMs that lost least
processor time to their hosts, which still was up to 7%. Every replica [verified](../docs/benchmarks.md#connected-tablets).

```sh
bench connected -machines ADDRESSES -machine INDEX -binary COPPICE -tablets 30000 -documents 300 -offline-edits 30 \
  -edits 2000 -duration 40s -reconnect 90s -reconnect-edits 100 -failover=false -site-directory /dev/shm
```

| Load | Figure | Three runs | Goal |
|---|---|---|---|
| 2,000 edits a second | Tablet to tablet, p50; p99, ms | 8-13; 68, 82, 149 | p99 100 |
| | Cores of each hub; its commits per edit | 3.4-3.6; 1.5-1.9 | |
| Idle | Live heap and stack per connection, KiB | 34 | 40 |
| 333 reconnect each second, with 30 edits each | Catch-up, p50; p99, s | 0.04-0.05; 0.89, 0.91, 1.95 | p99 0.5 |
| | Interactive write, p99, ms | 115-468 | 20 |
| | Tablet to tablet, p99, s | 0.49-1.2 | |

The collector may hold as much memory again as is live, and the kernel's socket buffers are not counted. The reconnect misses its goals.

These are single runs with `-tablets 15000 -reconnect 45s -burst 5s`, which one hub can hold:

| Load | Figure | Result | Goal |
|---|---|---|---|
| 1,500 reconnect each second, three times what the hubs serve | Tablet to tablet among the others, at up to 100 edits a second, p99 | 0.50 s | 1 s |
| A hub is killed under 2,000 edits a second | Its 7,613 clients have caught up with the other, p50; all | 8 s; 20 s | |
| | Tablet to tablet meanwhile, p50; p99 | 0.14 s; 16 s | |
| The remaining hub | Tablet to tablet, p50; p99 | 10; 209 ms | p99 500 ms |

## The full fleet (version 0.1.0)

Two hubs of 8 cores with 12 million documents, 300 depots and 40,000 tablets, each its own process, on 102 AMD EPYC VMs. In each storm 8,000 tablets reconnect
within 120 s, with TLS and device credentials, while the hubs compact, sync with each other and take writes. The commands are those of
[`bench fleet`](../docs/benchmarks.md#many-machines), on commit a3dda4c. No storm had a violation, and all 40,302 nodes verified at the end.

| Storm | p50 | p99 | Hub CPU per catch-up | Write p99 | Hub RSS |
|---|---|---|---|---|---|
| At the hubs, 3 ms round trip | 0.08 s | 0.18 s | 42 ms | 7 ms | 4.5 GiB |
| Through the depots | 0.06 s | 0.15 s | 28 ms | 6 ms | 4.7 GiB |
| All in one second | 6 s | all in 27 s | 24 ms | 20 ms | 5.8 GiB |
| 80 ms and 10 Mbit/s, cold hubs | 0.93 s | 1.53 s | 34 ms | 7 ms | 4.1 GiB |
| One hub goes silent after 60 s | 0.31 s | 4.4 s | 37 ms | 12 ms | 5.5 GiB |

| Operation | Result |
|---|---|
| Hub start after `kill -9` | 0.2-0.8 s |
| An empty hub catches up from its peer | 118 s |
| 300 empty depots catch up at once | 30 s |
| After a partition with 16,000 conflicts: hubs agree; every tablet has synced | 12 s; 38 s |

## The HTTP API (version 0.3.0)

Commit f1187d2 and version 0.1.0 ran alternately, without cgo, on a 32-vCPU AMD EPYC VM: 8 cores for the server, 8 for the load, and 100,000 documents, most of which
fit the document cache. CouchDB's figures are from an earlier run on such a VM, with its replicator's random start-up delay disabled.

```sh
taskset -c 24-31 go run ./bench api -server-cores 16-23 -duration 2s [-couchdb SCRIPT]
```

| Thousands a second | CouchDB | 0.1.0 | 0.3.0 |
|---|---|---|---|
| Durable PUT, new documents, 64 connections | 2.2-2.9 | 35-37 | 28-34 |
| Durable PUT, updates | 2.0-2.5 | 29-31 | 26-28 |
| GET, Zipf | 6.6-6.9 | 138-156 | 140-146 |
| GET, uniform | 6.8-7.2 | 92-108 | 98-107 |
| `_bulk_docs`, documents | 15-18 | 104-119 | 124-133 |
| `_revs_diff`, rows | 53-59 | 1,610-1,800 | 1,570-1,780 |
| `_bulk_get`, rows | 22-23 | 1,090-1,230 | 1,160-1,230 |
| `_changes`, rows | 118-127 | 1,790-2,040 | 2,000-2,150 |
| Full replication, documents | 6.0-7.4 | 149-176 | 131-144 |

After a compaction a document takes 1,219 bytes of disk, or 956 in a build with cgo. It takes 882 in 0.1.0, and 1,787 in CouchDB.

## Photos (version 0.3.0)

Version 0.3.0, on 32 shared and busy cores. A catch-up of 300 orders, of which 60 have gained a 3 MB photo, at 100 ms and 20 Mbit/s (`go test -run '^$' -bench CatchUpWithPhotos`):

| | No photos | [On demand](../docs/on-demand.md) | All photos |
|---|---|---|---|
| Time | 0.33-0.34 s | 0.33-0.34 s | 73 s |
| Traffic | 88 KB | 91 KB | 180 MB |

Such photos over HTTP, with the [object store](../docs/object-storage.md) on the same machine (`test/interop/run -run '^$' -bench AttachmentStorage -cpu 1,8`):

| MB/s | Write, 1 client | Write, 8 clients | Read, 1 client | Read, 8 clients |
|---|---|---|---|---|
| Data directory | 94-108 | 455-551 | 439-500 | 846-1,009 |
| SeaweedFS 4.18 | 42-45 | 164-183 | 217-230 | 474-520 |

## Queries (version 0.3.0)

Version 0.3.0 at commit 3b86e0f, with the command of the HTTP API and `-phases 'index|find|scan'`. The index has a status and a timestamp.

| Per second | CouchDB | Coppice | Ratio |
|---|---|---|---|
| Index build, documents | 10,500-12,600 | 42,000-97,000 | 4-8× |
| `_find` of 50 documents, one connection | 105-119 | 580-725 | 5-6× |
| The same, 16 connections | 171-182 | 5,800-7,200 | 32-40× |
| Scan without an index that matches a day, documents | 44,000-46,000 | 660,000-780,000 | 15-18× |
| Scan that matches everything, documents | 29,000-32,000 | 210,000-250,000 | 7-8× |

With 4 million documents, 50 rows take 4.2 ms and the selective scan 11 s. In Go, on a tablet with 3,000 documents, they take 1.1-1.3 ms, or 18-21 ms without an index
(`go test -bench Database`). Three indexes raise a hub's processor time per catch-up from 41-47 ms to 47-49 (`bench storm -scenario lan,lan+indexed`).

## Documents with 2,000 branches (version 0.3.0)

The same commit, on the other cores of that machine. In `recent`, five-edit branches fork from the last 100 of 900 generations.

```sh
taskset -c 8-15 go run ./bench wide -server-cores 0-7 [-branches 20000] [-couchdb URL]
```

| Seconds | Shape | CouchDB | 0.1.0 | 0.3.0 |
|---|---|---|---|---|
| Add them one request at a time | `siblings` | 18 | 1.7-2.0 | 2.0-2.2 |
| | `recent` | 39-40 | 1.9-2.0 | 2.1-2.3 |
| Replicate to an empty node | `siblings` | 16 | 0.11-0.13 | 0.12-0.13 |
| | `recent` | 30-32 | 0.11-0.13 | 0.15-0.18 |
| Resolve all in one request | Both | | 0.04-0.06 | 0.05-0.09 |

One edit of such a document costs 1.04-1.13 times an ordinary one, and its sync sends the body and 1.9 KB.
While the document arrives whole, the slowest write of another document takes 12-19 ms.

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

The measured figures are [above](#the-http-api-version-030). The HTTP API met every target: 10× CouchDB for durable writes, `_revs_diff`,
`_bulk_get` and `_changes`, 15× for reads and replication, 6× for `_bulk_docs`, and 0.7× its disk. With 2,000 branches, replication (100×), one edit (2× an
ordinary one, and the body plus 4 KB to sync), resolution (0.25 s) and scaling to 20,000 (15×) met theirs. Adding siblings reached **10-11×** of 20×.

| Further 0.1.0 figures | Result |
|---|---|
| Disk per document, compacted, without the log | 882 B; CouchDB 1,787 B |
| 2,000 branches along a trunk: add; replicate | 1.8-2.1 s; 0.11-0.12 s. On a busy machine CouchDB added 1,072 in 150 s, and failed to replicate them |
| 2,000 disjoint 100-id paths: add; replicate | 1.8-1.9 s; 0.13-0.16 s. CouchDB added 384 in 60 s |
| Write p99 of another document while the wide one is edited | 1.8-2.3 ms; otherwise 1.9-2.7 |
| Its slowest write while 20,000 branches arrive | 84-148 ms |

## The cellular storm at 64af03f3

Three runs, with 0.4.0 on another VM: p50 2.13-2.18 s against 2.94-3.02, p99 3.3-3.4 s against 4.5-4.8, and hub CPU 63-74 ms against 63-68.
The next section has three later runs of 6e3dda19, which alternated with 0.4.0. Their gain in p99 is smaller, because 0.4.0 was faster there.

## 0.6.0 before its last fixes, against 0.4.0

The figures are from commit 64af03f3, built without cgo, on otherwise idle AMD EPYC VMs of 32 cores, with history off. Each benchmark checks its answers, and
[benchmarks.md](../docs/benchmarks.md) describes the workloads. A range covers three runs, and a single figure is a single run. **Bold** misses its target.
The VMs share their hosts, and processor time varies by up to 30% between runs.

### The storm

Two hubs of 4 cores, with TLS and device credentials. Each tablet pulls about 1,000 documents and pushes 30 edits, or 500. The first version is commit db8c4d3.

```sh
go run ./bench storm -scenario lan,cellular -tablets 200 -repeat 3                   # 33 a second
go run ./bench storm -scenario checkpoint+uniform -tablets 60 -rate 20 -repeat 3
```

| | First version | 0.4.0 | 0.6.0 | Target |
|---|---|---|---|---|
| *`cellular`: 300 ms, 1 Mbit/s, 2% loss* | | | | |
| p50, s | 17-19 | 2.93-2.98 | **2.12-2.17** | 1.7 |
| p99, s | 54-62 | 4.2-4.5 | **3.1-3.3** | 2.5 |
| KB with a checkpoint | 1,001-1,023 | 242-243 | 172-174 | |
| Hub CPU, ms | 101-106 | 68-71 | **68-77** | 35 |
| A new tablet has 300 orders, s | 74-85 | 2.3-3.0 | **2.9-3.5** | 3 |
| It has all, s | 75-86 | 25-26 | 21 | |
| *`lan`* | | | | |
| p50; p99, ms | 228-252; 535-755 | 127-131; 275-314 | 133-147; 329-348 | |
| Hub CPU, ms | 92-95 | 37-41 | **39-44** | 20 |
| *`checkpoint+uniform`: the hubs do nothing else* | | | | |
| KB | 904-905 | 227-228 | **153-154** | 130 |
| Hub CPU, ms | 37-43 | 27-29 | **27-36** | 12 |
| Tablet CPU, ms | 360-389 | 159-194 | **155-197** | 70 |
| Highest RSS of a tablet, MiB | 52-53 | 61-63 | 55 | 56 |

The `cellular` figures of 0.6.0 are from the later commit 6e3dda19. The versions alternated, except that `lan` of 0.4.0 and `cellular` of the first version ran on other such VMs. The third `cellular` run of the first version was stopped before its verification.
A run has one or two new tablets; in 0.4.0 their first 300 orders are not the newest. Crews of up to 6,000 documents take a tablet to 59 MiB.

- **Processor time has not improved.** Its profile is flat, and the targets need [another storage layout](catch-up-cpu.md).
- **On the cellular link,** the download alone takes 1.2 s, beside three round trips of 0.3 s. QUIC saves half a second, and costs the hubs 16 ms.

#### CouchDB

In `checkpoint+uniform`, CouchDB 3.3.1 [with every advantage](../docs/benchmarks.md#couchdb) takes 546-652 ms of hub CPU and 3.2 MB per catch-up, has a p99 of 2.0-3.4 s, and leaves
87-134 false conflicts. Within each run, Coppice serves **18 to 22 times** as many catch-ups per CPU-second. The target is 80.

#### Bytes

KB in both directions, from `-scenario uniform+SCENARIO -tablets 20 -new 0.1 -busy 0 -hub-cores 0 -rate 20`.

| Scenario | Catch-up, 0.4.0 | 0.6.0 | First sync, 0.4.0 | 0.6.0 | Targets |
|---|---|---|---|---|---|
| None | 224 | 152 | 2,245 | **2,092** | First sync 1,500 |
| `aged` | 331 | **215** | 4,205 | **3,259** | 170; 1,900 |
| `staggered` | 180 | 114 | 2,253 | 2,096 | |
| `rewrite` | 508 | 449 | 2,073 | 1,925 | |
| `250B` | 138 | 67 | 382 | 247 | |
| `50KB` | 168 | 98 | 4,675 | 4,554 | |

A first sync on a fast link uses [the faster compression](first-sync-order.md), and an aged one also carries the ids of documents that have left.

These ratios compare the bytes of one small experiment with and without the condition. The experiments are not part of `bench`.

| Condition | 0.4.0 | 0.6.0 | Target |
|---|---|---|---|
| A tablet roams from a hub to a depot | 9.0 | 1.0 | 1.4 |
| Its hub was replaced | 9.0 | 1.36 | 1.4 |
| A live edit after 16 resolved conflicts | 6.8 | 0.9 | 1.2 |
| A hub missed 150 edits of old documents | 18 | 1.0 | 1.5 |

#### History, merges and first syncs

With `-scenario uniform+SCENARIO -tablets 60 -new 0 -rate 15 -hub-cores 2`, two storms at a time on separate cores. With 60 tablets, p99 is the slowest one.

| | Neither | `history` | `merge` | Target for `merge`, against `history` |
|---|---|---|---|---|
| `lan`: KB; p99, s | 162; 0.19 | 170; 0.20 | 173; **0.31** | 5% more; 1.15 times |
| `lan`: hub CPU, ms | 53 | 57 | 80 | |
| `cellular`: KB; p99, s | | 184; 3.7 | **207; 4.4** | The same |

The `merge` runs verify no leaves.

| Other figures | 0.6.0 | Target |
|---|---|---|
| Hub CPU of a first sync (`new+uniform`), [mostly compression](catch-up-cpu.md), ms | **86** | 40 |
| Returning tablets' p99 beside as many first syncs, on one hub of 4 cores | 1.16 times | 1.3 |
| A merge of 2,000 branches (`go test -bench MergeOf2000 ./internal/store`), ms | 61-70 | 1,000 |
| Processor time for ten times the input (`go test -run '^$' -bench Scaling ./internal/store ./internal/replicate`): a wide resolution; long paths; refusals and edits | 13-15; 7-11; 8-9 times | 15 |
| A page of 400,000 devices, without HTTP (`go test -bench PageOf ./internal/node/devices`), ms | 290 | 1,000 |

### Failover

4,000 connected tablets make 100 edits a second, and one of two hubs fails. A crew has 100 documents. The tablets share one process, and the machine with the hubs.
The versions did not alternate. `slow-disk` and `starve` ran twice, and the rows below the faults cover all ten runs.

```sh
go run ./bench connected -tablets 4000 -duration 4s -fault FAULT -site-directory /dev/shm
```

| | 0.4.0 | 0.6.0 | Target |
|---|---|---|---|
| Tablet to tablet p99, s: `kill` | 0.92 | 0.01-0.02 | 0.5 |
| `pause` | 17, built with cgo | 0.23-0.29 | 0.5 |
| `slow-disk` | Edits missing after 60 s | 0.50-0.53 | 1 |
| `starve` | 0.68 | 0.18-0.25 | 1 |
| Without a fault: that p99, ms | 8-9 | 8-20 | |
| Hub CPU per edit, ms | 3.5-3.6 | 3.6-**4.9**; median 4.1 | 1.25 times |
| Live heap and stack per tablet, KiB | 36 | 48-**66**; median 60 | 64 |
| All reconnect within 6 s: catch-up p99, s | 0.13-0.29 | 0.15-6.3; median 0.53 | |
| Sessions or dials that fail without a fault | 0-15 | 2-538; median 50 | |

**A mass reconnect is slower than in 0.4.0,** and more tablets leave a hub that is only busy. The worst runs were those in which the VM waited most for its host.

In the storm of 60 tablets above, a fault may add 1 s to the catch-up p99 of 0.19 s. It is 0.37 s with `kill-hub`. At 10 tablets a second on a busy machine, it is 0.6-0.8 s with `paused-hub`,
0.8-**1.6 s** with `starved-hub` and 0.5-1.0 s with `slow-disk`, apart from one run of **15 s** in which both hubs stalled before the fault.
With `throttled-hub` and hubs of one core near their joint capacity, it is **1.6-2.3 s** against a target of 1 s. [The journal](load-balancing.md) has the runs.

### The HTTP API

The server has 8 cores and 100,000 documents, and the load has 8 others. Single requests use 64 connections, and bulk requests 16. The versions alternated.
The target here and in the next two sections is at most 15% worse than 0.4.0.

```sh
taskset -c 24-31 go run ./bench api -server-cores 16-23 -duration 2s
```

| Thousands a second | 0.4.0 | 0.6.0 |
|---|---|---|
| Durable PUT, new documents; updates | 25-27; 23-25 | 23-27; 22-25 |
| GET, uniform; Zipf | 82-98; 121-134 | 82-88; 123-134 |
| `_bulk_docs`, documents | 92-94 | 82-87 |
| `_revs_diff`, rows | 1,430-1,530 | **810-930** |
| `_bulk_get`, documents | 990-1,030 | **650-740** |
| `_changes`, rows | 1,540-1,930 | 1,500-1,750 |
| Full replication, documents | 101-116 | 94-110 |

Parallel bulk requests and queries are slower because [each credential's scheduler](http-isolation.md) keeps a processor idle. In return, 64 concurrent queries
of one device on a hub of 4 cores raise the median delay of another crew's edit 1.0 to 1.1 times, instead of 29 times. The target is 1.5.

### Queries

The same runs. The index has a status and a timestamp.

| Per second | 0.4.0 | 0.6.0 |
|---|---|---|
| Index build, thousand documents | 118-150 | 116-152 |
| `_find` of 50 documents, one connection | 820-950 | 780-970 |
| The same, 16 connections | 6,350-6,810 | **3,730-4,130** |
| Scan that matches a day, thousand documents | 700-760 | 620-660 |
| Scan that matches everything, thousand documents | 248-274 | 209-235 |

### Documents with 2,000 branches

Meanwhile, on the other cores. In `recent`, five-edit branches fork from the last 100 of 900 generations.

```sh
taskset -c 8-15 go run ./bench wide -server-cores 0-7 -shapes siblings,recent
```

| Seconds: `siblings`; `recent` | 0.4.0 | 0.6.0 |
|---|---|---|
| Add them one request at a time | 3.3-3.6; 3.5-3.6 | 2.8-3.5; 3.1-3.4 |
| Replicate to an empty node | 0.21-0.28; 0.27-0.32 | 0.15-0.24; 0.21-0.26 |
| Resolve all in one request | 0.07-0.08; 0.06-0.09 | **0.07-0.12**; 0.07-0.08 |

One edit of such a document takes 1.01 to 1.12 times as long as an ordinary one.
