# Progress on every connection

## Problem

At 64 to 500 kbit/s with a reset every 5 to 20 s, a catch-up could run for ever and deliver nothing, while it showed 99%.
Each cause was a unit of work larger than a connection: 500 offline edits resent from the first, a page of offers with its
request, a frame of 256 KiB or of one 7 MB document, a chunk of 128 KiB, and bodies that were discarded because their
attachments had not arrived. The units were large for a reason: a clean catch-up takes three round trips, and zstd needs
long input.

All figures are from a shared, busy 32-vCPU VM. Bytes and round trips repeat; CPU times move by about 15%.

## Who knows that the link is bad

Nobody, in time. The sender sees only buffers, and a fast link that breaks after 32 KB looks clean to both sides. Units
that grow with the bytes carried would waste a share of every connection, and cost clean links round trips. The only
evidence is that the last session did not finish, so the client stores that and says so in its `Hello`.

`bench storm`, 30 tablets that each pull 1,200 documents and push 30. "Always small" is f68ccde with `isResumed` forced on.

| | Round trips from SYN | Down; up, MB | Hub CPU, ms |
|---|---|---|---|
| Before, six runs | 5.1 | 0.645; 0.055 | 27-33 |
| Always small, one run | 19.3 | 0.677; 0.066 | 93 |
| **Small after an interruption**, three runs | 5.2 | 0.649; 0.055 | 30-36 |

The price is the first interruption, which loses the offers and requests in flight. Storing those offers was considered
and not built: a later request by id costs 12 bytes where the offer cost 20.

## Small frames or segments

896 work orders of 2 KB, zstd alone.

| Unit that survives a reset | Independent frames, bytes per document | One stream, flushed |
|---|---|---|
| 256 KiB | 583 | |
| 32 KiB | 666 | **586** in batches of 256 KiB |
| 8 KiB | 815 | **651** in batches of 64 KiB |

Independent frames need no capability, and a resumed client uses them toward an old server. Every session uses segments. In a LAN
storm on idle VMs their entropy tables raised framing from 0.98 s to 1.75 s of the hubs' 31 s of CPU. The receiver keeps the compressed bytes of a batch and decodes it from its start whenever it must
deliver a prefix, so a waiting session holds no decompressor, and a fast link decodes and merges each batch once.

## Large states

A state merges whole, so it cannot be cut into documents. It is encoded once, named by its hash and fetched by offset like
an attachment. That one mechanism covers a 7 MB body, 2,000 branches and the paths of an aged document.

- Rebuilding the snapshot in each session needs no storage, but never finishes for a document that is edited. The sender
  stores it, except on a clean link that takes it within a second.
- Snapshots are keys in the store, not attachment files. They share the checkpoint's ordered log, so the checkpoint can
  name the snapshot that completes a document. Any other is merged, and the document is requested again.
- A large basis could be dropped, since an empty one is correct. For an aged document that turns 24 KB into 1.2 MB of
  paths, so it is uploaded in parts instead.
- Two hubs share the receiver's partial snapshot while their bytes are equal. One whose bytes differ gets its own, or a
  client that alternates would finish neither.

Priorities in the sender do nothing by themselves: megabytes of chunks enter the socket before the first request arrives,
and the other direction's requests queue behind them. So the receiver confirms bytes, and the sender keeps about two round
trips in flight.

## Results

`TestCatchUpFinishesOnShortConnections`: 64 kbit/s, 500 ms, a reset after 32,000 bytes in both directions together. Waste is
every delivered byte beyond the same catch-up without resets, so it includes the first connection and worse compression.

| Backlog | Waste per reset, pull | Push |
|---|---|---|
| 500 changed documents | 10.4 KB | 11.3 KB |
| A large body against 100 documents the other way | 4.9 KB | 6.5-7.1 KB |
| 12 bodies of 20 KB | 4.2 KB | 4.1 KB |
| 100 documents with a 200-byte attachment | 9.3 KB | 8.5 KB |
| A large body with a large attachment | 6.8 KB | 6.8 KB |
| The paths of 700 branches | 8.0 KB | 8.1 KB |
| 100 new branches beside 2,000 | 10.7 KB | 6.3-8.0 KB |

Real processes with TLS and a reset every 5 to 20 s, one run each. None of these finished before.

| Case, with 1,000 changed documents unless stated | kbit/s | Seconds | Connections |
|---|---|---|---|
| 500 offline edits and 50 changed documents | 64 | 37 | 3 |
| Every connection lasts 10 s | 64 | 92 | 10 |
| A 7 MB body down; up | 500 | 43; 40 | 4; 3 |
| 2,000 branches | 256 | 55 | 5 |
| A year-old hot document | 256 | 67 | 6 |

## What went wrong

- **A lost round trip.** In 475698c the second page of a clean catch-up waited for the request of the first: 6.1 round
  trips instead of 5.1. No test counted them; one does now. Sending both pages at once means that 2,048 offers can use up
  the first connection, so 2 KiB of documents go ahead of them, unasked.
- **The codebook never came.** A resumed session sent it after 48 documents, and a 32 KB connection carries about 30. Plain
  bodies made the waste 17.7 KB per reset. Sent after 4 documents and staged by the receiver, it is 10.7 KB.
- **One flag for all upstreams.** In the simulation, a depot with none of the tablet's channels caught up at once and
  cleared it, so every session with the hub used large units, for an hour. Each server now has its own flag.
- **Ignoring the window during a slow pull,** because receipts queue behind the documents, put 2 MB of chunks ahead of
  small attachments. The window now grows only by the bytes read since the last receipt.
- **Moving to the next upstream after each reset** was kept at first, so that a client leaves a bad link for a good one.
  In the `unreliable` storm both hubs then compared all that the other had delivered: 0.31 MB up and 768 bytes down per
  document (40 tablets). Staying while the catch-up advances (621bc12) takes 0.18 MB and 634 bytes (20 tablets); a clean link takes 540.
- **The push's percentage lagged,** 28% after 44% of the bytes, because each reset loses the receiver's last report. Counting
  all that left the total between two sessions as done then reported 13,000 pushed documents for at most 500 edits. Only those that were sent count now.

## Found by review

Each was found by reading. The tests are in `internal/node/resume_variants_test.go`.

- **A document lost for good.** A download was interrupted, and the channel's grant was suspended for one session. The server
  answered "absent", the document left the checkpoint, and the channel's position stayed. With the grant restored, the tablet
  reported `caught_up` without it.
- **A deadlock above 2,048 downloads.** The receiver answered no page until downloads finished, and the sender held back
  chunks until its page was answered.
- **Two snapshots under one key.** Peers with full access share a namespace. Two that sent different states of one large
  document at once overwrote each other's chunks on every attempt, and neither state arrived. The key is now chosen at the
  first write, under a lock.
- **`Sync` never returned** while a large document changed once per connection. The client now follows what was in transfer
  when the feed first ended. A pulled document is done once a state read during the call is merged; a pushed one, once the
  server's next basis covers a summary read during the call. That needs no new message. It does not cover a pushed document
  whose basis is a sketch, nor more changing documents than a resumed acknowledgement lists.
- **Unbounded memory.** Every session held up to seven whole snapshots, and any reader could stage an oversized basis.
- **1,000 random channel names** took 9 KB in each `Hello`, and no document fitted in 32 KB. The server no longer repeats
  them. 10,000 sequential names fit; a list that compresses to about 18 KB still does not.

Pulling 20,000 branches takes 2.3 s against 1.7 s on d3e9d77 (one run each). Fetching their bodies without snapshots on a
clean link did not help: 2.6 s, and 14.0 MB instead of 12.9 MB.

## Stalls that remained in 0.2.0

Real processes unless stated, one run each.

| Stall | Cause | Change | Result |
|---|---|---|---|
| Two hubs that send one large document to a third never finish | They shared the key of equal snapshots, and one deleted it under the other | A key per peer. After a failover the client copies the other server's prefix | Both edits in 20 s |
| A tablet that is killed 1.5 s after each start never uploads its photo | The resume flag was stored after 2 s, so each session resent 128 KiB of offline edits | Stored after 250 ms | Done in 6 starts |
| 3,000 pending photos block small edits | Offers waited above 2,048 downloads | The limit is 65,536. A checkpoint above 4,096 entries is stored every 1 ms per entry instead of only at the end, and downloads are restored 256 at a time | 30 of 30 edits arrive while 133 photos do |
| 30 interrupted tablets keep 30 copies of one document on the hub | The copy was keyed by credential | Keyed by SHA-256, with a reference per peer and one quota | 1.0 copies |
| 5,000 random channel names never fit a 32 KB connection | Each `Hello` repeated them | A resumed `Hello` has their digest, and the peer fetches and stages them once, in either direction. `Subscribe` omits the names | Finishes, in simulated time |
| Each start reads all staged content | The index was rebuilt from the values, and the expiry read them again | A small key per item | 0.3 MB read with 59 MB staged |

- **Copying a prefix on every attempt was wrong.** Two sessions copied a nearly complete, outdated snapshot from each other,
  finished it, merged it and asked again, for 45 s. Now only a document's first attempt may adopt other bytes.
- **Every second restart of that 59 MB store still reads all of it.** Each start flushes a table of 1 KB that spans the key range,
  and Pebble compacts two of them into the only level, whatever that holds.
- **Tablets with different have sets get different snapshots,** and so still a copy each, within the quota. Retaining a snapshot only
  after an edit has restarted it would store nothing for unchanged documents, but wastes up to one transfer; it was not built.

## A session that stayed resumed

The process fault test timed out in 3 of 23 runs of seed 1 on an overloaded machine: a depot's one-shot sync took over two minutes. The first guess was a dead session
that held the lock of an attachment. The holder was alive. It was the depot's continuous session, which was resumed and moved a few KB a second. A session
keeps its sizes for as long as it lasts, and under constant load it never settles, so the flag stayed set and the one-shot sessions were resumed too.

| Option | Longest sync, with the race detector at a load of 100 to 170 on 32 cores |
|---|---|
| As it was | Cut off after 70 s |
| Never resumed, as a bound | 11 s |
| Sizes that grow with 1/64 of the bytes sent | 45 s. Each segment still waits for its own merge |
| **Reconnect after the first delivery and another 256 KiB** | 11 and 33 s |
| Change the mode within the session | Not built: both ends must agree on which frames get receipts |

These are single runs. In simulated time, with 500 ms round trips and five 10 KB edits a second, the receiver is 6 documents behind instead of 10 to 12.

## The sizes

These are the sizes of 0.2.0. [Pushed pages](pushed-pages.md#after-an-interruption) replaced the unsolicited documents and changed the windows.

| | Ordinary | Resumed |
|---|---|---|
| Offers in flight | 2,048, then 8 such pages | 4.8 KB, plus 1/32 of those sent |
| Requests in flight | One per page | 4.8 KB, plus 1/32 of those answered |
| The checkpoint moves | Per page | Per document: each offer has its sequence number, and the page's horizon applies |
| Segment, before compression | 8 KiB, rising to 32 KiB; joined for up to 250 ms | 8 KiB |
| A state is oversized above | 256 KiB | 8 KiB |
| Chunk | 16 to 128 KiB | 4 to 8 KiB |
| Unconfirmed bytes, beyond those confirmed in about two round trips | 96 KiB of chunks | 8 KiB of chunks and documents |
| Unsolicited documents | Offline edits, or 2 KiB ahead of a first page of 128 offers or more | None |
| A basis above 1.5 KiB | In the request | In parts of 8 KiB, which the sender stages |
| Codebooks | Sent in each session | Staged, and named in `Subscribe` |
| The server's channels, if it sends all that were requested | Listed | A flag |
| Range digests | One per 16 documents | At most 512 |
| Retries and rechecks | From the first | From the last one answered |
| Ids listed in an acknowledgement | Not limited by size | 300 bytes; 8 KiB once settled |

In a long session, a segment may reach 1/128 of the bytes sent so far.

Fetches are sorted into seven streams by size, which the sender serves in turn. Content below 8 KiB goes first, and documents get three times the bytes of larger content. Above 2,048 unfinished downloads, the receiver takes no more offers.

A server with more than 1,024 offers sends 512 as a page of their own, so that documents flow while the client compares the rest.
A long transfer between servers uses batches of 768 KiB.
