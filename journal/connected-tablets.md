# Tablets that stay connected

## Problem

After the storm, 40,000 tablets stay connected to two hubs and make 2,000 edits a second. Each edit goes to nine
other tablets, a depot and the other hub. In 0.1.0, with 10,000 connections and 1,000 edits a second, an edit took 15 s at the 99th percentile,
and an idle connection held 115 KiB. The targets are 100 ms and 40 KiB.

## The benchmark

| Tablets as | For | Against |
|---|---|---|
| Processes, as in `bench fleet` | Exact | 40,000 took 100 machines |
| Emulated speakers of the protocol, as in `bench connections` | Cheapest | They would hide what the real client does to a hub: its empty pages, probes and failover |
| The real client and store, thousands in one process (chosen) | 5,000 fit a machine of 8 cores, and every replica can be verified | Tablets share processors, a collector and an fsync, which adds to every latency |

The choice paid off at once: half of a hub's commits came from a timer in the client.

## Where the cost was

`bench connected -tablets 4000 -documents 50 -offline-edits 5 -edits 400`, on a machine with a load average above 100, so
only counts and shares are reliable. At b9ce705, each hub spent 4.3 ms and 4.0 commits per edit, or 6.5 commits with the other hub down.

| Part | Share of hub CPU |
|---|---|
| `Scan` of the channel, once per subscriber | 13% |
| Seeking the record, once per subscriber | 6% |
| Encoding and framing the delta, once per subscriber | 3% |
| Waking and parking goroutines | 16% |
| Socket reads and writes, with TLS | 21% |

**Wrong guess:** that encoding was worth sharing. A live entry is about 200 bytes, and its base differs between subscribers. It
is still encoded once for each; the two seeks through the memtable cost six times as much.

## Each change

**A ring of recent changes** (05e7cd9). A commit of up to 64 documents leaves its entries and records in a ring, indexed by sequence. At the fsync, each
session that follows one of their channels gets the sequence numbers. It then builds its page from memory, without a scheduler slot, an iterator or a wait.
Whatever is unusual falls back to `Scan`: a departed, hidden, wide or overwritten entry, and one whose replacement is not durable yet.
A property test compares the two. `Scan` and the seek left the profile. Not built:

- Queueing the records themselves at each session. Stalled tablets would pin them without a common bound.
- The document cache. Ten subscribers wake together and would all miss, and it holds no feed entries.

**Empty pages every 30 s** (772352c). A tablet's feed grows with each edit that it pulls. A second later it sent an empty page, which cost the hub an
exchange, a checkpoint and a share of an fsync. Commits per edit and hub fell from 4.0 to 2.0: the merge and its checkpoint. A lazy
checkpoint would have saved the fsync and kept the exchange and the commit. Servers keep the second, because their pages confirm removals.
The ring and this change together took hub CPU from 4.3 to 2.0 ms per edit; they were not timed apart.

**Memory** (772352c), in KiB per idle connection after two collections:

| | Goroutines | Heap | Stacks |
|---|---|---|---|
| Before | 4 | 41 | 48 |
| The HTTP handler returns after the upgrade; socket buffers of 1.6 KiB for 8; mailboxes that grow on demand; the caller's goroutine reads | 3 | 27 | 38 |
| No goroutine waits for the session's end; an idle sender or receiver has none; the reader starts after the handshake | 1 | 26 | 12 |

**What failed:** letting the caller's goroutine be the reader. Go halves a stack only while under a quarter of it is in use, and the frames of the
session's set-up stayed below those of TLS and WebSocket. So that stack never shrank. The remaining heap is mostly TLS: its ciphers, and input buffers that
keep the size of the largest record.

**The pacer** (772352c). A node that accepted 8 sessions in 3 s delayed each connected session by up to 250 ms ([sync-scheduling.md](sync-scheduling.md)). With 20,000 connected, it would
do so all day if each reconnected every two hours. The window now shrinks with the number of connected sessions, to 0.5 s at 20,000.

**No contexts in WebSocket calls** (6702f67). `websocket.NetConn` registers a context in every read and write. Without it, and measured after a reconnect instead of a
first upload, an idle connection took 35 KiB for 44. Most of that difference is probably TLS's input buffer; the two were not measured apart.

## At size

[performance-history.md](performance-history.md#connected-tablets-version-030) has the set-up. The machines refused more than 20,000 file descriptors, so the runs have 30,000 tablets.
The old version ran once, between the second and the third run of the new one. It also lacks other work of the same days on merging and encoding.

| | b9ce705 | ed1f094, three runs |
|---|---|---|
| Tablet to tablet, p50, ms | 1,480 | 12.5, 7.6, 9.8 |
| p99, ms | 13,894 | 149, 68, 82 |
| Hub CPU; commits, per edit and hub | 2.3 ms; 3.4 | 1.7-1.8 ms; 1.5-1.9 |
| KiB per idle connection | 96 | 34 |
| Reconnect: catch-up p99, s | 7.8 | 1.95, 0.89, 0.91 |
| Reconnect: tablet to tablet p99, s | 17.2 | 1.20, 0.51, 0.49 |

Two earlier runs had a p99 of 463 and 169 ms. The first preceded the scheduler's change, and included collections in the tablets' processes. In the second, with 28,000 tablets, the host took
up to 1.5 cores from one hub. The later runs put the hubs on the two VMs that had lost least.

The slow samples of that second run came at the same moments on all machines, several of them during a collection on a hub. Marking takes about 110 µs of processor time per connection, so 0.55 s of every 17, and more
with 20,000 connections. A hub allocates 50 KB per edit. A third of that is blocks that miss Pebble's cache, and no other site has a tenth. That is where the next gain is.

## A reconnect of everyone

With 333 catch-ups and up to 2,000 edits a second, connected tablets waited 22 s in the median, while a catch-up took 54 ms and each hub used 4.6 of its 8 cores.

- Work in scheduler slots used 1.9 cores: the slots had fallen to their minimum of two. Thousands of connections make goroutines runnable in bursts, so most samples saw no idle processor.
- Each catch-up sends its 30 edits to up to nine connected tablets. The two queues alternated by units, so catch-ups added live units faster than those were admitted.
- A session that waited for a second found its changes overwritten in the ring, and had to scan.

ed1f094 keeps half of the slots, gives live units 8 of 9, encodes up to 8 entries from memory without a slot, leaves the dense compressor out of live pages, and doubles the
ring. They were measured together. The median fell to 0.27 s, but the p99 of edits and of catch-ups was 25 and 22 s: the hub that lost 1.5 cores to its host was saturated.
These hubs cannot take that storm and the full rate of edits at once. The published runs make 100 edits a second during the reconnect.

Even so the catch-up misses 0.5 s. With 15,000 tablets at the same rate its p99 was 0.42 s, so the cost grows with the connections or the data. Compaction takes a fifth of the hub's
processor time there, and merging a quarter.

## Losing a hub

Tablets spread their move as if the other hub took 1,000 a second. Under 2,000 edits a second it took 380, so 7,613 needed 20 s. Each starts from a hint that is up to a minute old, and the hub scans its
whole channel to verify that. Fresher hints were not tried.
