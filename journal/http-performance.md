# HTTP throughput and memory

`bench/api` measures real processes and checks every answer. Current figures are in `docs/performance.md`. The figures here
come from a shared 32-core VM at a load average of 10 to 70, where one binary's rate varied by a factor of 2 within minutes.
CPU time per operation was steadier, and in-process alternation steadier still.

## First measurement

100,000 documents, server on 8 cores, load on 8 others, one run each.

| Per second | Coppice | Server CPU, µs each | CouchDB 3.3.1 | Ratio | Target |
|---|---|---|---|---|---|
| PUT, new document | 20,900 | 286 | 1,980 | 10.5 | 10 |
| PUT, existing document | 10,000 | 556 | 1,730 | 5.8 | |
| GET, uniform | 44,000 | 144 | 4,610 | 9.5 | 15 |
| `_bulk_docs` | 63,500 | 92 | 8,320 | 7.6 | 6 |
| `_revs_diff` | 398,000 | 17 | 33,400 | 11.9 | 10 |
| `_bulk_get` | 212,000 | 32 | 11,200 | 19.0 | 10 |
| Full replication | 26,100 | 108 | 3,810 | 6.9 | 15 |
| Disk, bytes per document | 1,391 | | 1,787 | 0.78 | 0.7 |

CouchDB's `_changes` ran at 8,700 rows a second, a tenth of its known rate. The benchmark was unfair: without
`seq_interval`, which PouchDB sends, CouchDB encodes a sequence of eight shards for every row. It now sends it.

## Where the time goes

A trivial `net/http` handler costs about 45 µs here, which is the floor for one request.

| Share of server CPU | GET | PUT | `_bulk_docs` |
|---|---|---|---|
| `net/http`, system calls and the runtime | 45% | 33% | 14% |
| Store, with compaction and the revision hash | 41% | 56% | 54% |
| JSON parsing | 0 | 4% | 30% |
| Routing, authentication, response | 14% | 7% | 2% |

Responses are spliced from stored bytes and never parse a body, so the gaps were in the store and the sync receiver.

## Changes, each alone

| Change | Effect | Kept |
|---|---|---|
| Canonical form by two passes over the validated body, instead of `jsontext.AppendFormat` | Revision id of a 2 KB body: 15.5 to 8.2 µs. The fuzz test requires identical output | Yes |
| The store's cache of hot documents | `Handle.View`, six alternations in one process: Zipf ids 15-18 to 7-10 µs; uniform ids 17-31 against 17-25 µs, no measurable cost | Yes |
| Stronger compression of the last level | 1,391 to 1,188 bytes per document | Yes |
| Moving a connection's deadline only when it has changed by 1/64 of the timeout | Deadline calls were 3.5% of a GET; half of them are gone. Below the noise end to end | Yes |
| Memtable of 16 or 8 MB instead of 64 | Skiplist search is 40% of the replication receiver, so a smaller arena looked promising. Replication did not change (25,000 and 30,000 against 27,000 a second), and `_bulk_docs` took 7-18% more CPU | No |
| Splitting each merged frame over four goroutines | Replication 34,000 against 27,000-33,000 a second. Applying batches is serial and takes 30% of the receiver | Not in the store; the receiver now merges large frames in parallel |
| Transparent huge pages for the Go heap | A dependent load from 128 MB takes 195 instead of 310 ns, but three alternations of the server showed no difference beyond the noise | No |
| Validating a document of `_bulk_docs` once, in the request's decoder, and splitting its members without a second validation | `Parse` alone: 10.0 to 7.8 µs. `_bulk_docs` also loses a pass that took 6 µs in its profile | Yes |
| Sorting members by a four-byte prefix for the canonical form | 5.2-6.3 against 4.8-7.2 µs: a lower median, within the noise | Yes |
| A document cache of 256 MiB instead of 64 | Not timed alone. At full size, entries were evicted between an offer and its merge | Yes |
| One pointer-free allocation per cache entry, random eviction, and bodies cached decompressed after a GET | Uniform GET 61-71 to 57-59 µs, Zipf 41-46 to 39-43 µs, in three alternations. Such an entry is more than twice as large | Yes |
| Reusing the HMAC of a verified password | Keying it was 2% of a GET's profile; not timed | Yes |

[huge-pages.md](huge-pages.md) has a second attempt at huge pages, and explains the runs of `_bulk_docs` at half speed.

## After stored compression

An idle VM, 8 cores, three alternating runs. Commit 289ce29 ran with and without cgo, and CouchDB once, without its replicator's
start-up jitter.

| Per second | 219ee94 | 289ce29 | CouchDB | Ratio | Target |
|---|---|---|---|---|---|
| GET, uniform | 85,000-102,000 | 107,000-125,000 | 6,960 | 15.4-17.9 | 15 |
| PUT, existing document | 23,700-27,200 | 26,500-31,300 | 2,235 | 11.9-14.0 | 10 |
| `_bulk_docs` | 109,000-114,000 | 85,000-92,000 | 14,130 | 6.0-6.5 | 6 |
| Full replication | 88,000-98,000 | 76,000-85,000 | 7,370 | **10.4-11.6** | 15 |
| Disk, bytes per document | 1,188 | 874-928 | 1,787 | 0.49-0.52 | 0.7 |

Two rows became slower. `_bulk_docs` now spends 15 to 24% of its CPU training 33 codebooks and 16% compressing. Replication uses
only 2.2 to 2.5 of the 8 cores; what it waits for on this VM was not established. VMs also differ by more than most changes:
commit 329a2cb loaded 109,000-114,000 and replicated 95,000-103,000 documents a second on one, but 79,000-100,000 and
47,000-67,000 on another, where commit 846afab had 67,000-83,000 and 73,000-74,000.

## Memory

- A handler renders into a buffer inside the store's callback and writes only after it. The buffer is flushed at 256 KiB, and
  attachments are recorded as offsets and streamed during the flush. A slow reader therefore holds no iterator and no lock.
  Uploading 1 GiB, downloading it, and downloading it again as inline base64 allocated 0.9 MB in total, client included.
- A limit per request was not enough: a few concurrent gzip bodies of a few hundred KB each could exhaust a hub. All large
  bodies now share a budget of 256 MiB. A request over it gets 503 instead of waiting, because waiting with a partial
  reservation can deadlock. The first 256 KiB of a request are free, so ordinary traffic is unaffected.
- A test that sent one 128 MiB document to `_bulk_docs` took under 4 s normally and 448 s under the race detector. The test now
  lowers the limit instead.
- The memory-cap test later killed a hub once, on an idle machine. The JSON decoder doubles a buffer that is three quarters
  full, so a 128 MiB document of `_bulk_docs` took 256 MiB, and as much again in outgrown buffers. Such a document is now limited
  to 90 MiB, which halves that, and reserves five times its size instead of three.
