# Review of pushed pages

A model that had written none of it read the new sync path line by line: pushed pages, the first flight, hints, deltas and stamps, the delivered
position, shared snapshots, channel digests and the narrower wait of a scan. Hedging, the QUIC handover, `lzp`, kept bases and aged histories
followed as they landed. All fault tests passed at the time. Each finding below had a failing test before its fix.

## Findings

| Finding | Before | Fix |
|---|---|---|
| **An edit could be skipped for good.** An offer was ignored while a retry of its document was unanswered. If the download of an earlier state then completed the document and the connection broke, the checkpoint had passed the offer | The hub acknowledged a state that it lacked | Such an offer defers the document again, and saves only the request |
| **Roaming stalled on 32 KB connections.** Every session from a hint repeats the offers of the tablet's edits, which move no position | With 1,000 edits, no progress; `Sync` gave up | A resumed session that does not move its hint drops it. 67 connections |
| **A roaming push waited for the pull.** A page of offline edits counted only with its acknowledgement, which queued behind the pull's window | 40 edits of 3 KB beside 600 photos: none acknowledged in 102 connections | Three resumed sessions in a row may wait for a hint. Later ones push their feed, which moves the server's checkpoint. 20 connections. The acknowledged edit pages are gone |
| **A wrong base left a gap in a server's history.** The path was cut at a revision that the server lacked, the delta applied anyway, and the version vector removed the old leaf. A stock peer could not link the two | Path `[6, 5]` on a hub that had held generation 2 | An entry fails if it would replace a leaf without the path to it, unless the receiver asked for no paths |
| **A stock peer that appeared during a session got no paths.** The request was made once | Path `[2]` | The receiver checks each block, and the sender omits paths only until the first catch-up ends |
| **A hint completed the download of a removed document.** The hint skipped the removal, and the sums agreed because the state was only staged | The tablet kept a foreign document for good | A session from a hint requests its unfinished documents again |
| **`last_complete` was the end of a long pull,** although the server had scanned at its start | 74 s after a write that had not arrived | A page is dated by its first segment, and contact counts only 1 s after the pull settles |
| **Entry ids had no limit,** and were kept while deferred | 100 small frames ended a hub with 1 GiB | Ids above 2,048 bytes end the session |
| **A staged channel list of 12 MiB** was loaded for every Hello that named it, before the limit on sessions | At most 128 Hellos ended that hub | 1 MiB. Longer lists are sent whole |
| **`Resend` could repeat entries** without end | Accepted | Each entry is resent once |
| **A device could claim a hub's epoch,** which hints tell it. Its writes then counted as that hub's own, and were never sent there. This is also in 0.2.0 | The hubs diverged | The origin of a restricted peer is a hash of its credential and its epoch |

A one-shot sync also returned without `caught_up` when a few deferred documents were one round trip away. It now gives up only after a break.

## Fixes that lost

- **No hint for a resumed session with many edits.** It ended the first stall but not the second.
- **Repeated offers last in their page.** The pull advanced, and then neither direction finished.
- **One segment per edit page.** The acknowledgement still came after the budget.
- **Dropping the hint whenever no edit page was acknowledged.** Safe, but an ordinary roaming catch-up on short connections went from 127 KB to
  2 MB, because without a hint the bodies travel whole.
- **Naming at most 64 deferred documents.** The hint was then wrong at the end, and the test took about twice as long.

Both stalls have one cause: a step that counts only when the *sender* learns of it needs a round trip behind the other direction's window. A step
that the *receiver* records does not. The unreliable simulation missed them because its tablet never changed hubs between backlogs; it now does.

## The simulation

Its databases were too small for references, omitted paths and channel digests. `Tuning` now lowers both thresholds, and a run of 500 seeds or more
fails if one of `replicate.AllEvents` occurs less than once in 50 seeds. 500 seeds had 301 verified and 124 wrong hints, 1,429 references, 164
resends, 2,850 failed deltas, 3,099 pages without paths and 321 digests.

| Planted bug | Seeds until the third failure |
|---|---|
| Every hint is accepted | 143 |
| A failed delta is requested but not deferred | 287 |
| The checkpoint passes a segment before its merge | 353 |
| The checkpoint passes a segment before its `Resend` is answered | 779 |
| An unverified hint moves the checkpoint | 1,994 |
| An entry without its path may leave a local ancestor | none in 2,000 |

The last one adds only conflicts that the guarantees allow, between revisions with unrelated dots. A test of package `delta` catches it.

## Read without a finding

The order of merge, checkpoint, fsync and acknowledgement; the wait of a scan; what a delta, reference, sum or hint tells a restricted credential;
the references of shared snapshots; the format migration; the dialer and watchdog; the handover; the `lzp` decoder; removal hashes; granted listings.

## Left as it is

- A tablet that got no ancestors cannot give them to a server that is behind. That server's stock peers may then see a false conflict, as after pruning.
- In a continuous session, a page that waited in network buffers behind another is still dated by its arrival.
- Recovery ended when one session had all changes that preceded *it*. On connections shorter than an attachment that keeps changing, none has.
  This was fixed later: an interrupted session passes its first feed end to the next, unless the server's epoch or completeness has changed.
  Credentials keep the old rule, because a later change may be a revocation.
- A credential can spend CPU out of proportion to its bytes: the search for a delta's copies is bounded per leaf and source, not per block, and
  a forged sketch is tried against every recent element. The scheduler shares the processors, but the cost was not measured.
- Deferred ids are bounded by count, so one session can hold 131,072 ids of 2 KiB, as in 0.2.0.
- A device's first sync omits past removals. If a concurrent session delivers a document just before its removal and then breaks, nothing repeats
  that removal. This was not reproduced.
- One of 3,000 seeds met the limit in [residency](residency.md): the only hub loses a move, and the tablet stays with a depot that never saw it. The
  simulation does not excuse that. Deleting a tablet's other checkpoints at each such drop would close it, at the price of a reconciliation per failover.
