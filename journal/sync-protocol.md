# The shape of the sync protocol

## Problem

CouchDB's catch-up takes 9 to 51 round trips, offers every pulled revision back, and parses JSON at each step. The targets: 3 round trips, 0.6 MB, a thirtieth of the hub CPU, and 1.5 times that cost when the tablet has no checkpoint.

## Method

Commit 0f884c6 has a switch for each mechanism below (`SYNC_DISABLE`). Unless stated: `bench/storm`, 100 tablets at 10 a second, two hubs of 2 cores, four variants at a time on a 32-vCPU EPYC VM, three runs. The host was busy, so absolute figures moved by 30% between runs; only variants of one batch are compared. With so few tablets, the hub's figure includes compaction left over from the load.

## Offers or states

With a checkpoint, nearly every changed document is needed, so the server could send states unasked and save a round trip. Not built: between hubs, around cycles and after roaming, most of them are already held, and a state is 25 times the size of an offer (an id and an 8-byte digest). Offers also make a missing checkpoint an ordinary case: offer from sequence 0.

A digest does not say which side is newer. So the request carries the receiver's summary and leaf ids, and the sender omits the bodies that these cover. A stale offer costs a header, not a body.

## Offline edits go first, unasked

| | Round trips after connecting (1 s link, 30 tablets) |
|---|---|
| Edits offered like everything else | 5.0 |
| Edits sent behind the Hello | 3.1 |

The gain is two round trips, not the one expected. Without it, both sides merge each conflict independently, both results differ from what either sent, and a further exchange is needed to learn that they are equal. With it, the hub's reply already contains the edit.

Two things went wrong first. The server's scan raced its merge of those edits, and sometimes offered the old state; the reader now holds `Subscribe` until earlier messages are merged. And the edits were still offered afterwards, so 15 conflicts of 30 were requested again as headers (45 "pushed"); the server now remembers the digests that it merged.

## No echo

Each feed entry records the epoch whose state it equals, and is not offered back to it.

| | Upstream bytes | Hub CPU, three runs |
|---|---|---|
| With the echo | 0.073 MB | 61, 50, 49 ms |
| Without | 0.047 MB | no control in that batch; the costlier no-checkpoint case took 60, 50, 47 ms |

The gain is small, far from the 19-29 ms estimated for CouchDB's way, because an echoed offer reads one small pointer and no revision tree. The rule is off toward a subscriber, which may have dropped what it sent: found while reasoning about a channel that is added later.

## No checkpoint: pull before pushing

A tablet that has no checkpoint with a hub would offer all 3,000 documents, a third of them stale.

| | Hub CPU | Down / up | Documents pushed |
|---|---|---|---|
| Push at once | 95, 75, 70 ms | 0.87 / 0.144 MB | 1,050 |
| Pull first, then skip what the hub has just offered | 60, 50, 47 ms | 0.85 / 0.046 MB | 30 |

A catch-up with a checkpoint moved 0.80 MB, so the missing checkpoint costs 1.07 times the bytes. Offline edits do not wait for the pull.

## Range digests

For 3,000 documents of which 3 differ, range digests move 4.8 KB and plain offers 28.5 KB (`TestReconciliationOffersOnlyTheRangesThatDiffer`; short ids). With 30% changed, a range of 16 documents differs with probability 99.7%, so for a tablet they would be a second index scan for nothing. They start at 8,192 documents. There is one level and no recursion: at 12 million documents the sums are 6 MB, against 260 MB of offers, with no extra round trip.

## The checkpoint's horizon

The design's checkpoint was (epoch, sequence), valid while that sequence is in the source's log. That skips changes. A document at sequence 5 is edited again at 100; a paged scan passes 50 without seeing it; the source is restored to 60. The checkpoint looks valid and the document is never sent. So the checkpoint also holds the highest sequence that its scans could have seen, and that must be in the log. `TestRestoreBelowTheHighWatermarkInvalidatesTheCheckpoint` fails with the design's rule. The same argument applies to an edit that is not yet durable, so a scan waits for its horizon.

The design also stores the checkpoint in the same batch as the data. It is a later batch in the same ordered log, which gives the same guarantee and keeps the store ignorant of sync.

## Large replications

One goroutine merged everything, and looked every document up twice. Splitting a frame over up to four idle processors, and skipping the lookup while the receiver is empty, together took a 100,000-document local replication from 23,800-26,900 to 32,200-33,400 documents a second (8 cores, two alternating runs). They were not measured apart.

Applying batches is serial, and nothing was computed meanwhile, because a frame has too few parts. Tripling the frame size once a session has carried 4 MiB, with up to six parts, gave 39,700, 63,400 and 57,000 documents a second against 36,300, 44,300 and 52,300 (alternating, on a busy machine and a later store). The serial step alone takes 14 µs a document, which caps this design at about 70,000.

## A timeout that counted as round trips

The first measurement on a 1 s link showed 7 round trips after connecting. The protocol was not at fault: one 3 s timeout covered the TCP, TLS and HTTP handshakes together, so the first dial always failed. Each now has its own.
