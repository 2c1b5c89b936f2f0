# Complete up to a position

## Problem

Lag, `last_complete`, readiness and the end of a one-shot sync all waited for an instant with nothing in transfer. With a photo
every 100 ms and a round trip of 500 ms that instant never comes: a hub that was a second behind answered 503 for as long as the
writes lasted, and its lag grew by a second each second. A one-shot sync had a second mechanism, which followed lists of ids and
decoded have sets, and covered only a document that kept changing, not new ones that kept arriving. The opposite error existed
too: a settled session counted as complete *now*, so a tablet that slept for 70 s stored a `last_complete` 70 s after its last byte.

## Options

| Option | Outcome |
|---|---|
| The sender follows the ids that acknowledgements list | What the one-shot sync did. A list holds 256 ids, or 300 bytes after a reset, and cannot tell which state of a changing document has arrived |
| One set of awaited ids per generation, on the receiver | Not built: it needs the same state per document, and doubles the lag |
| **One position per document in transfer** | Chosen. The minimum is one number in the acknowledgement |

The receiver stores, with each document in transfer, the last *end* of the feed before its offer. A position inside the feed will
not do, because a document that changes again moves behind it. A staged state carries the feed end at which it was read, so
merging an outdated state still advances a changing document. Both sides turn the position into a time by remembering two feed
ends: the oldest undelivered and the newest. A one-shot sync returns after the second delivery. The first would keep its promise,
but a sync that can catch up with one write made during the call should.

A peer without `CapabilityDelivery` reports a position only while nothing is in transfer, so a push to it has the old behaviour,
without the exception for a changing document.

An idle session is complete as of its last message. The first second of messages after a silence of half the timeout does not
count: after a sleep they come from the socket's buffer. The times are read from the session, so a heartbeat writes nothing to disk.

## Results

Real processes, one run each.

| | 0583429 | Now |
|---|---|---|
| An empty hub beside 100 documents and 20 photos a second | 503 after 40 s | Ready in 5.8 s |
| `last_complete` against a write made during a sleep | After it | 4 s before it |

## What went wrong

Interrupted downloads were restored in the order of their ids, so documents that keep arriving could overtake an old one in every
session. They are now restored oldest first.
