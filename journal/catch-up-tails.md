# The tails of a catch-up

## Problem

A one-shot sync on the cellular link had a median of 2.1 s and a p99 of 3.6 s. Three neighbouring scenarios were far worse, and nobody had traced them:
continuous links (2.8 to 3.3 s, and 10 to 13 s), a hub that falls silent on that link (p99 7.7 s), and the unreliable link, which moved 2.5 times the bytes.

**Method.** A build overlay logged every frame of every tablet with its time, and the slowest tablets of small storms were read line by line. All figures are
from real packets on a shared 32-core machine with a load average of 75 to 250, so bytes are reliable and times less so.

## Continuous links: the hint was right

The guess was that hints go stale under load. They did not. All three slow tablets of the first trace had received a second page before they verified the sum of the first.
A crewmate had changed a document that the hint skipped. The server's sum included it, and the second page made the tablet take it out of its own. A one-shot
server sends no second page, so only continuous links failed. The tablet then reconnected without the hint, and in resumed mode, because the first
session had lasted over a second. Comparing 3,000 documents in small pages took 10 s.

Later pages also slowed the other tablets. Replies and acknowledgements queued behind them. And the server had forgotten the client's offline edits at the
end of the feed, so a crewmate's delta for such a document lacked its proof of conflict. That cost a `Resend`, an offer and a request in turn.

| Option | Verdict |
|---|---|
| The client ignores mentions after the first complete page | Not built. A resent entry may belong to either page, and the queueing stays |
| The client verifies when the last segment arrives | Not built. An unresolved reference has no id yet |
| **The server scans again only once that page is acknowledged** (1d30c7b) | A change during a catch-up arrives up to a round trip later, joined with the others of that time |

The same commit keeps the list of edits until the client has settled, and starts the session after a wrong hint with full sizes. The three were not measured apart.

40 tablets at 5 a second, 30% roaming, three alternating runs; every replica verified. "After" is that commit alone.

| Scenario | | p50, s | p99, s | KB with a checkpoint |
|---|---|---|---|---|
| `cellular+continuous-online` | Before | 2.86, 2.69, 2.31 | 7.7, 11.0, 6.0 | 184-201 |
| | After | 2.33, 2.30, 2.22 | 4.3, 3.7, 3.7 | 161-174 |
| `cellular+continuous` | Before | 3.38, 3.15, 2.74 | 6.8, 8.3, 7.9 | 185-198 |
| | After | 2.62, 2.74, 2.88 | 3.9, 5.0, 4.4 | 164-175 |

The second scenario includes 0.4 s until the tablet notices its route. Part of the saving in bytes is only postponed: the clock now stops before the later changes arrive, as it does for a one-shot sync.

## The unreliable link

A tablet with a checkpoint received 331 KB in 4.7 sessions. Pages were 203 KB of that, for 1,284 documents, since its crew uploads meanwhile. Staged transfers were 23 KB. Most of the
other 105 KB was data in flight at a reset, and handshakes.

- **The window was too large.** Its constant 16 KiB plus what was confirmed in two round trips kept 3.5 s queued. The next handshake waits behind that. The constant is
  needed only at the start, so it now falls to 2 KiB once a frame has queued (43e19ea).
- **Batches were too small.** A reply waited for the batch before it, so a resumed batch started at 16 KiB, and each cost 2.2 KB of new compression context. Replies now
  overtake a batch as plain frames, and a server's batch of deltas is large (1d5c58c). Sizing batches by their compressed bytes was rejected: the second batch is encoded before the first request arrives, and would starve it.

| 20 tablets, one run each | KB with a checkpoint | Of which pages | p50, s |
|---|---|---|---|
| Neither | 371 | 203 | 49.8 |
| The window alone | 358 | 207 | 48.1 |
| Large batches alone | 353 | 183 | 44.5 |
| Both | 310 | 175 | 42.7 |

In three later alternating runs, whose new side also has the new `lzp`, the bytes fell from 402, 380 and 398 KB to 332, 356 and 305, and the median from 57, 50 and 52 s to 44, 45 and 42.

**What went wrong.** The first version used batches of 768 KiB. `lzp` had meanwhile moved its tables to the front of a batch, and for diverse text they take up to 14 KB,
which every connection repeated: 26 connections of 32 KB instead of 19. A review found that. The batch now starts at 128 KiB (2cf6508), which takes 19 again; 48 and 64 KiB do too, and compress worse.

**What remains.** A tablet with 500 edits still uploads 190 to 380 KB instead of 90. A resumed push does not wait for the server's side of its conflicts, so their deltas fail. Waiting would let one direction block the other.

## A silent hub on the cellular link

The slowest tablets took 2.4 to 3.6 s to give up the hub, and then up to 4.9 s in a resumed session with the other. But a probe that reaches another server has shown that the
link works, so that server now gets full sizes (de68dcd). The silent one keeps its flag, so no server gets more than one such session. And the probe gave the
silent hub a head start of two round trips, where half of one keeps the order of the answers (4ffa218).

| | In simulated time | p99 of 40 tablets, three runs |
|---|---|---|
| Before | 2.35 s to the next request, 3.2 s for 1 MB | 10.0, 9.1, 8.8 s |
| Full sizes, with the changes above | 1.9 s for 1 MB | 6.7, 7.2, 7.2 s |
| And the shorter head start | 1.9 s to the next request | 6.4, 6.4, 7.9 s, not alternating |

The last step is within the noise of the storm. On the link with silent breaks it left the median at 50 s, and raised the flows per catch-up from 14 to 17.
The rest is the lost start, the margin of three round trips, and a whole catch-up on TCP, since the dial to the silent hub has suspended QUIC. An earlier probe was not tried: one
lost packet stalls this link for 0.6 to 0.9 s, and a false failover would cost the common case more than it saves.
