# Where the time goes

## The question that one machine cannot answer

Does the storm behave on hubs that hold 12 million documents and serve 300 depots as it does on hubs whose few crews fit a memtable? The 40,000 tablet processes alone
need 640 GB of memory, and their catch-ups 17 cores.

It stays correct, but **a catch-up costs the hubs 103 ms: twice what it does in a small fleet, and ten times the limit.**

## What ran

The full size, once, on commit 43a70334 without cgo and without history: two hubs of 8 cores and 32 GiB, and 100 sites of 4 cores and 16 GiB, each with 3 depots and 400 tablets.
That is 40,302 processes and 12,002,723 documents. All machines were AMD EPYC VMs, 3 ms apart through user-space tunnels. The hubs' 21 GB fitted their page cache, and were read into it before the first storm.

```sh
bench fleet plan -hubs ADDRESSES -sites 100 -depots 300 -tablets 40000 -depot-cohort -1 -seed 47
bench fleet storm -cohort N -at START -duration DURATION -profile DIRECTORY
```

Each column below is one cohort of 8,000 tablets, in the order in which they ran. Later cohorts also pull the edits of earlier ones: 940 documents in the first, and 1,170 in the last.
Throughout, the hubs compacted, synced with each other, fed their depots and took 50 writes a second each.

- **Paused:** one hub got SIGSTOP after 60 s and SIGCONT after 123 s.
- **Slow link:** a TCP proxy of 300 ms and 1 Mbit/s for each tablet. It has no loss, slow start or QUIC, so it is not the `cellular` scenario. It accepts a connection at once, which makes tablets also dial the other hub after 0.4 s. Its latencies exclude the new tablets.

No catch-up failed or stalled. After each storm its tablets and all depots were compared with the edit graph. At the end all 40,302 nodes were: 156 million documents with
every leaf and body, and no violation. Of the 3,150 writes sent to the paused hub, 1,645 timed out in the TLS handshake. Every acknowledged write was kept.

## The table

| | Plain | Paused | Slow link | Five times the rate | Burst |
|---|---|---|---|---|---|
| Tablets arrive within, s | 120 | 120 | 120 | 24 | 1 |
| **All done; limit, s** | 120.5; 120 | 120.7; 120 | 137; 126 | **63; 24** | **78; 5** |
| **Median catch-up; limit, s** | **0.18; 0.033** | 0.27; 0.033 | **2.39; 1.45** | 17; 0.033 | 31; 2.5 |
| Hub CPU per catch-up; limit, ms | **103; 10** | 78, without the paused hub's backlog | 125 | 102 | 103 |
| KB per returning tablet, without TLS; limit | 144; 66 | 176 | 181 | 164 | 174 |
| *Finished at, s: 50%, 90%, last* | | | | | |
| Tablets | 60, 109, 120.5 | 60, 109, 120.7 | 64, 111, 137 | 29, 54, 63 | 31, 74, 78 |
| Sites | 119.3, 120.1, 120.5 | 119.6, 120.3, 120.7 | 121, 124, 137 | 57, 61, 63 | 51, 77.7, 78 |
| *One catch-up, s: 50%, 90%, 99%, last* | | | | | |
| The hub's `Hello` has arrived | 0.04, 0.06, 0.11, 0.23 | 0.04, 0.45, 0.55, 2.6 | 1.09, 1.22, 1.33, 1.37 | 0.28, 0.31, 0.37, 0.57 | 2.8, 3.1, 3.5, 3.7 |
| The first page is merged | 0.07, 0.14, 0.25, 0.38 | 0.08, 0.49, 0.73, 2.6 | 1.18, 1.35, 2.1, 3.4 | 17, 32, 36, 51 | 32, 67, 72, 75 |
| The pull is durable | 0.19, 0.40, 0.72, 1.8 | 0.27, 0.67, 1.09, 3.9 | 2.37, 2.76, 3.5, 18 | 17, 32, 36, 59 | 32, 68, 73, 77 |
| The push is durable | 0.19, 0.40, 0.72, 1.8 | 0.27, 0.67, 1.11, 3.9 | 2.39, 2.79, 3.6, 18 | 17, 32, 36, 59 | 32, 73, 75, 77 |
| **Both, over all tablets** | **0.18, 0.38, 0.68, 2.7** | **0.27, 0.69, 1.10, 3.9** | **2.39, 2.80, 3.8, 18** | **17, 32, 36, 61** | **31, 73, 75, 77** |
| Interactive write on the slower running hub, ms: 50%, 99% | 4, 17 | 3, 10 | 7, 47 | 8, 30 | 9, 107 |
| *A hub's 8 cores until 90% had finished, %* | Mean | The running hub | Mean | Mean | The slower hub |
| Computing | 41 | 40 | 49 | 76 | 73 |
| Sending: sockets and tunnel | 4 | 4 | 8 | 11 | 13 |
| Waiting for the disk; for the VM's host | 1; 1 | 1; 0 | 2; 6 | 1; 0 | 1; 1 |
| Idle, and why | 53: no tablet waits | 55: the same | 36: the same | 11: kept for writes | 12: the same |
| Its disk: busy, %; written, MB/s | 21; 98 | 15; 96 | 30; 83 | 29; 157 | 29; 133 |
| *A tablet's catch-up, % of its duration* | | | | | |
| Computing | 62 | 49 | 10 | | |
| In calls to its disk | 21 | 17 | 6 | | |
| Sending | under 1 | under 1 | under 1 | | |
| Waiting, and for what | 17: the hub | 33: the hub, and the 0.4 s before it dials the other | 84: the link | 99: the hub's queue | 98: the same |
| **Why the last were last** | Slower machines, and more work | The fault | More bytes | They lost their priority | A slower hub, then round robin |

### How it was measured

- **Phases** come from polling `_sync_status` on every fourth tablet, every 4 ms or 5% of the elapsed time. Those tablets took 195 ms at the median, and the others 177.
- **Hubs:** `/proc/stat` and `/proc/diskstats`. Sending is the profile's socket calls and all processor time outside the hub's process, which includes the writer of the 50 requests.
- **Tablets:** Go execution traces of 100 tablets a storm, as the mean of the fastest 90. A moment counts as computing if any goroutine runs, and otherwise as disk or sending if one is in such a
  system call. In the plain storm TCP had connected after 3.5 ms (5.6 at 90%, at most 11), and TLS after 8.4 (13, 25). In the last two columns, waiting is the time until the first page.

### How the limit was counted

The unit costs are from microbenchmarks on an EPYC VM of the same kind. They assume a design that stores each edit ready to send.

| | Count | Limit |
|---|---|---|
| Hub CPU | TLS 0.8 ms; compressing the pull 2.8; reading its stored deltas 0.6; three fsyncs 0.2; three uncached records of 35 µs for each of 53 edits, 5.6 | 10 ms |
| Tablet CPU | TLS, decoding and writing 2.4 MB | 10 ms |
| Bytes | The entropy of the edits 45 KB, revision ids 16, handshakes 5. A first sync has 0.8 MB | 66 KB |
| One catch-up | Four round trips of 3 ms, both processor times, and two fsyncs of 0.5 ms | 33 ms |
| The same on the slow link | Three round trips, 66 KB at 1 Mbit/s, and both processor times. The last tablet is a new one: 6 s | 1.45 s |
| 8,000 at once | 8,000 × 10 ms on 16 cores. Each disk needs 3 s for 424,000 records at the 320 MB/s that it sustained, and a site 0.2 s | 5 s |

## Why the last ones were last

**Plain.** Three sites had 37 of the slowest 80 catch-ups. Their hosts took about one of their four cores, and they needed 0.5 ms per pulled document, against 0.23 at the median site and 0.12 at the best.
The slowest 80 also pulled 1,520 documents instead of 940. Their first page came after 0.24 s of 0.89, so the tail is on the tablets.

**Paused.** Of the slowest 80, 52 arrived from one second before the pause to four after it. Sessions that were open waited 2.6 s, and 150 depots moved at the same time. After that, a tablet of the paused hub lost only the
0.4 s before it dials the next. Those 1,991 tablets had a median of 0.63 s and a p99 of 1.3.

**Slow link.** New tablets took 14 s at the median, for 1.7 MB. Of the slowest 80 others, 70 were roaming tablets that pulled 1 MB instead of 164 KB.
They had last synced with a depot whose upstream was the other hub: in every storm they came from the same 12 sites, whose depots had started on that hub. In the paused storm the same happened to the roaming tablets of
the paused region. A depot gave [hints](../docs/protocol.md#roaming) only for its own upstream. At 6 times the bytes, this missed the goal of 1.4.
Since de034939 a depot passes on the hints of its hub; that has not run at this size.

**Five times the rate.** The hubs finished 133 catch-ups a second, oldest first, and 333 arrived. Forty of those roaming tablets waited up to a minute, probably because they scan more than the 8,192 entries for which a session keeps its priority.

**Burst.** One hub had finished after 51 s, and then left five to seven cores idle: a tablet that waits in a queue does not move. The other spent 22% more processor time on the same profile, which suggests a slower VM.
It reached the minute after which every session loses its priority, and then served 850 sessions in turn: five finished between 66 and 72 s, and the rest together.
Since e3a94a2d, time in the queue no longer counts toward that minute; that has not run at this size.
At 8 s, 3,762 of its 3,785 sessions were waiting for a slot to scan their first page.

## The hubs' processor time

Both hubs, in ms per catch-up. Each sample counts for one row.

| | Plain | Burst |
|---|---|---|
| Pebble's compactions and flushes; the scan of `_compact` | 29; 2 | 19; 0 |
| Reading and encoding the pull, also for depots and the peer | 15 | 22 |
| Expanding pushed deltas, on both hubs. Three quarters of it is point reads | 15 | 15 |
| Merging and committing | 10 | 11 |
| Compressing frames | 9 | 11 |
| Garbage collection | 7 | 10 |
| Go's scheduler | 3 | 2 |
| Log and fsync | 2 | 1 |
| Sockets; TLS handshakes, credentials and the device list | 2; 2 | 2; 2 |
| The rest: the receiver, HTTP, and what the profile missed | 7 | 8 |
| **All** | **103** | **103** |
| Of all that, reads from Pebble; loading blocks for them | 24; 12 | 27; 14 |

## The set-up

| | Duration, s | Where it went |
|---|---|---|
| Loading the documents | 988; version 0.1.0 took 258 | 6 cores of each hub: compaction 33%, HTTP and JSON 17%, commits 15%, merging 12%. Each wrote 315 GB to hold 18 |
| Sites start, with empty depots: 50%, 90%, last | 76, 80, 191 | The last site was idle, and waited for a hub that the others already edited on |
| First syncs and offline edits: 50%, 90%, last | 279, 373, 491 | Saturated hubs: compaction 33%, expanding deltas 25%, merging 20% |

While depots pushed those edits, a tablet's nearly empty sync took a hub up to a minute, and 19% took more than 8 s on one of them. Commit 2bae044a has since given catch-ups half of the slot time; it has not run at this size.

Two guesses were wrong. The sites' memory was expected to run out, but only 16 MiB of an idle tablet's 46 are its own. The hubs' disks of 25 GB were expected to fill, and kept 2.3 GB free.

## What stands in the way of twice the limit

The storm as specified is within it in duration, which the arrivals set, and so is the median on the slow link, at 1.65 times. A catch-up on a LAN is at 5.5 times, and the burst at 16.
The machines were busy, so they need less to do.

1. **An edit of a document that is not in memory.** Expanding, merging, logging and compacting take 58 ms, or 0.55 ms per edit on each hub. A hub wrote 12 GB in the plain storm for 424,000 edits,
   or 28 KB each, and 26% of its block reads missed the cache. Only another storage layout removes that: one in which an edit appends its delta, and neither reads nor rewrites the record.
2. **The pull is built anew for each tablet.** Reading, encoding and compressing it take 24 ms in the plain storm and 33 in the burst, which alone exceeds twice the limit. It needs deltas that are stored ready to send.
   [catch-up-cpu.md](catch-up-cpu.md) valued those at 2 ms, on hubs whose data fitted their memory.
3. **The tablet.** Of 187 ms, it computes for 116 and writes for 39, against a limit of 10. With an infinitely fast hub the catch-up would still be at five times the limit. Its profile is flat ([catch-up-cpu.md](catch-up-cpu.md)).
4. **Coordination is the smallest part.** With both hubs equally busy on all cores, the burst would take 52 s instead of 78.

Version 0.1.0 took 42 ms per catch-up and 27 s for the burst ([full-size-fleet.md](full-size-fleet.md)), with 530 KB per catch-up instead of 144. That was another workload on other VMs, so the
ratio is rough. The direction is not: deltas have moved cost from the link to the hubs.
