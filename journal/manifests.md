# Deltas without a position: manifests and inherited stamps

## Problem

A delta's base was a position in the sender's feed. Two ordinary faults leave a tablet without a useful one:

- **A hub lagged** at the tablet's last sync. The hint for it is old, and the hub merges the tablet's states later, mixed with newer ones.
- **A hub was replaced,** or a depot is new. No hint names its epoch, and it has never held the tablet's revisions, so it has no stamps for them.

Both cost 6.3 times the bytes in the storm (`lagging-hub`, `replaced-hub`), and 16.8 times with smaller edits. At 1 Mbit/s that is the tail of
[the slow link](where-the-time-goes.md). The target is 1.4.

## Options

Only the last was built. The others were rejected by reasoning, or by earlier measurements.

| Option | Objection |
|---|---|
| The tablet leaves for the hub on which it has a position | Three more round trips, all load on one hub, and no help when that one is down |
| Translate positions by samples, [as a depot does](depot-hints.md) | A page of a catch-up is the smallest unit, and one page can hold both what the tablet has and what it lacks. It supplies no stamps |
| The source's sequence in each feed entry, and the source's stamps beside the local ones | Exact and without a round trip. But it needs a second set of stamps for each source, which every edit must carry on, and serves only a tablet with a position in that source |
| Hashes of pieces of the tablet's bodies | Needs no stamps, but took 258 KB against 113 ([deltas.md](deltas.md)) |
| **The tablet lists its states, and servers pass on stamps** | One round trip and 3.8 bytes a document. It depends on no epoch, so it serves every such case |

## How it works

**The manifest** has 24 bits of hashes, a gap and the winner's generation for each document. The server skips what matches. The sum that verifies a hint verifies that too, so a false
match costs a second session and never an edit. For a document with an offline edit, the manifest describes the fork.

**The generation selects the base.** Each leaf already had up to eight marks of (sequence, generation), to shorten paths. They also tell at which sequence the server had the tablet's revision.
The base is the lowest among the leaves that can descend from that revision. In random histories with conflicts, 5 of 3,000 such entries failed, against 7 with a position.

**Inherited stamps.** A whole state between servers carries its stamps, reduced to the ranks of its marks. The receiver stores the bytes as they are, and later edits extend them as usual.
Ranks lie below every local sequence, and only a generation selects them. For a position, the document is still new at its arrival, so a reader that follows the feed never gets a delta against a state that it lacks.

**When to send one.** A fresh hint is cheaper, so the server decides:

- With a position, it looks up eight states that the `Proposal` samples from the tablet's latest 2% to 70%. If it would push one of them, the position is stale. That needs no knowledge of why, so
  it also covers an old checkpoint, and the old hints that a quiet depot passes on. A server before 0.6.0 refuses a longer `Proposal`, so the samples travel as the unused cursors of a hint.
- Without a position, it names [several of its latest states](bug-1314-backfill-hides-missed-states.md). A tablet that holds them has missed little, and sends range digests as before.

**A wrong guess.** The first version always sent a manifest when it had no position. With 3 of 3,000 documents changed, that took 12.5 KB instead of 5.1.

## Measured

`bench storm -scenario lagging-hub+uniform,replaced-hub+uniform -loopback -tablets 20`, one run each. The tablets of the other region have checkpoints, and every replica was verified.

| KB per tablet, both directions | With a checkpoint | Before | After | Ratio |
|---|---|---|---|---|
| `lagging-hub` | 151 | 956 | 189 | 1.25 |
| `replaced-hub` | 152 | 960 | 189 | 1.24 |
| The same with `staggered` | 118 | | 139 | 1.17 |
| With `250B` | 64 | | 78 | 1.22 |
| With `aged -age 30` | 200 | | 286 | **1.43** |
| One edit of two members in 900 of 3,000 orders, no offline edit | 34 | 568 | 46 | 1.36 |

With `lagging-hub+uniform` through a proxy of 300 ms and 1 Mbit/s: 40 tablets at 8 a second on 8 cores, three alternating runs with seeds that the design was not tuned to.

| | KB | p50, s | Slowest of 20, s | Hub CPU per catch-up of both classes, ms |
|---|---|---|---|---|
| Roaming, before | 959, 963, 966 | 10.0, 9.9, 10.1 | 10.8, 10.4, 10.6 | 154, 149, 148 |
| **Roaming, after** | 184, 184, 183 | 3.00, 2.99, 2.98 | **3.12, 3.15, 3.15** | 109, 123, 126 |
| With a checkpoint, before | 151, 150, 150 | 2.24, 2.14, 2.18 | 3.04, 2.53, 2.84 | |
| With a checkpoint, after | 151, 150, 150 | 2.16, 2.13, 2.14 | 2.40, 2.52, 2.50 | |

**Costs elsewhere.** The samples add about 230 bytes to each `Proposal`. A tablet with a fresh hint sent no manifest in three storms: 154, 162 and 166 KB, against 154, 161 and 167.
A rebuilt hub of 6,000 documents wrote 53.5 MB instead of 53.1, in 0.86 to 1.06 s of processor time instead of 0.93.

## What stands in the way

- **3.15 s misses the target of 2.8,** which has not been run at full size. A manifest is 0.85 s slower than a checkpoint. By calculation, 0.3 s is its round trip and 0.27 s its 33 KB.
  The rest is probably the round trip that [a hint also costs](pushed-pages.md#what-each-part-gains), because the push ends only after the sum is verified. The first could go only if the tablet sent
  its manifest before it knows the server, so with every sync. Of the bytes, 21 KB are downstream, probably because the marks are thinned, so that a base is often older than the tablet's revision.
- **The cost is additive.** A manifest takes 11 KB for 3,000 documents, so a catch-up of under 30 KB misses the ratio. In `TestRoamingTabletKeepsItsDeltas` it is 12.8 KB against 8.2.
- **Wide documents inherit no stamps,** because they travel as transfers. That is the likely excess of the aged fleet. Neither do documents whose attachments the server must fetch first.
- **A resumed session sends no manifest,** since it could use up a short connection. After an interruption the rest arrives as whole bodies.
- **A server that still lags** when the tablet arrives gets the states that it lacks from the tablet, whole.
- **Verifying a hint or a manifest scans the whole channel.** A move without changes costs a hub 8 ms at 100 or 3,000 documents, and 66 ms at 33,000, on a busy machine. Removing that needs a stored sum for each channel, which
  every commit updates, and the ids of the tablet's edits instead of their hashes. A cached sum would not do: a tablet moves when its channel has changed. It was not built, and connected tablets avoid the scan by [standby syncs](../docs/failover.md#checkpoints-with-the-standby-hub).
