# Pushed pages

## Problem

With deltas, the offers and requests of a catch-up would be a quarter of its bytes, and two of its five round trips. On a link of 300 ms the
round trips alone took 1.5 s of a budget of two. Three mechanisms already worked around the exchange: offline edits sent ahead, a few leading
documents before a large page, and a resumed mode that took three times the round trips.

## The design

The sender pushes its feed from the receiver's checkpoint, and the checkpoint travels with the upgrade request.

**A segment needs no answer.** An offered page holds the checkpoint until its replies are merged. If a pushed page did that for a delta that fails,
the reply would queue behind the rest of the page, a short connection would never deliver it, and every session would start at the same entry. So
whatever a segment cannot deliver goes into the checkpoint's list of deferred documents, and the existing retry path requests it by id. The same
rule carries removals and wide states, which a segment only offers. Progress then needs no window and no new state.

**References are the exception.** An entry that fails with a 2-byte reference has no id to defer. It holds the checkpoint until a `Resend` is
answered, so a session that follows an interruption uses ids.

**The client does not know which server answers.** It proposes its checkpoints of up to four epochs, and both sides select with the same function.
The proposal is a separate frame in a separate header, because the earlier releases refuse a `Hello` with more fields.

**Conflicts go first.** Merging the server's side of a conflict makes a new local state, which must be pushed and acknowledged. If that happens in
the last segment, it costs a round trip after the last byte. The client therefore names its edits, and the server leads with those.

## What each part gains

`bench storm -scenario round-trips+uniform -loopback -tablets 10`: TCP with TLS and a round trip of 1 s, 965 documents pulled and 30 pushed. Each
row disables one part, in one run. Bytes repeat within 1%.

| | Round trips from SYN, median | KB, both directions |
|---|---|---|
| **All parts** | **4.2** | **136** |
| Checkpoint after the upgrade | 5.2 | 136 |
| Ids instead of references | 4.2 | 149 |
| With ancestors | 4.2 | 210 |
| Edits not named in advance | 6.2 | 187 |
| **Roaming, with a hint** | **4.2** | **138** |
| Roaming, without | 7.2 | 940 |

The pull ends after three round trips, and the fourth is the acknowledgement of the push. On a cellular link the pull is still arriving then.

One round trip more remains in two cases. A crewmate's edit that reaches the hub between its scan and the tablet's push makes that delta fail, and the
request queues behind the pull. And a roaming tablet can finish its feed only after the hint is verified, which shows when the pull is the longer
direction.

## Roaming

A hub's checkpoint of its peer's feed is almost a checkpoint for every tablet that has pulled all of that hub's feed. These options were reasoned
about; only the last was built.

| Option | Why not |
|---|---|
| Use it as a checkpoint | Free, but any wrong step skips an edit for ever, and it says nothing about the other direction |
| Range digests after the pull | One or two round trips more for every roaming tablet |
| A short hash of each skipped state, in advance | 12 to 17 KB for 2,100 states, and ten times that for an aged crew |
| References of the changed documents first, then a sum | Verifies early, but sends 3.6 KB twice, and the push still cannot finish before the pull |
| **One sum of the skipped states, at the end** | 8 bytes. It proves both directions. A mismatch costs a new connection |

The sum must leave out the documents that the tablet has edited, since it no longer has their old digests. The server offers those instead, which
costs about 150 bytes each and keeps the check exact.

## After an interruption

The resumed mode remains, as a set of sizes for the same path: ids, feed order, segments of 8 KiB and a window. With the old window of 8 KiB, a
catch-up after a reset took 1.76 s against 1.22 s for a clean one (in process, 1 Mbit/s and 300 ms). With 16 KiB, about TCP's initial window, it takes
1.50 s. A reset wastes 4 to 9 KB, against 4 to 11 KB before.

Dropping the window altogether was rejected: a photo's first `Fetch` would wait behind 18 s of pushed documents at 64 kbit/s, on connections that last 5 to 20 s.

## What went wrong

- **A push that progressed looked stalled.** When every pushed document was refused, no receipt counted one as done and no page was acknowledged
  before the reset, so a one-shot sync gave up in 1 run of 26. The server's checkpoint in the next `Subscribe` now counts as progress.
- **Replies starved.** A resumed session queued a batch of 64 KiB before the first request could arrive. Batches now start at the size of the window.
- **A connected tablet said `caught_up` during a large download,** because no offer had announced it. Once a peer has caught up, a state above 8 KiB is offered.
- **The tutorial lost its revision tree.** Omitting ancestors is visible in `coppice tree`. Pages of fewer than 32 documents keep them, which covers connected tablets.
- **An empty page cost roaming tablets a round trip.** The feed after a verified hint has 4,000 entries and nothing to offer, but its first empty
  page had to be answered before the second. Empty scans are now joined.
- **Hints failed after resets.** A document that an earlier connection had deferred was skipped by the server and missing on the tablet. The retry then
  offered 2,500 documents in small pages: 574 s at the tail of the unreliable storm, against 65 s. Deferred documents are now named like edits, and
  range digests start at 512 documents instead of 8,192, so that a wrong hint is cheap.
- **Two fsyncs in sequence.** The tablet's first scan of its own feed waited for the pull's first merges. A feed without a durable change is no longer
  scanned. With offline edits the scan is needed, and a fast link still sees two.
  The resume flag, stored after 250 ms, added another on a disk with a 200 ms fsync. Uploads no longer need it for progress, so it waits 1 s.
