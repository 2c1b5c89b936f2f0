# A depot derives the hint of a tablet that comes from a hub

## Problem

A hub gives a tablet hints for its peers, and a depot for its hubs. Nothing led from a hub to a depot, so a tablet got whole bodies there, at 9 times the bytes.
A tablet with an old checkpoint on the depot got again what the hub had sent since.

## Options

| Option | Result |
|---|---|
| The hub remembers each depot's position and gives it as a hint | Not built. A hub does not know a tablet's depots, and a `Proposal` has room for a few of 300 |
| The tablet sends hashes of its bodies' members, and the sender diffs | Not built. It would also serve a replaced hub, which has no stamps, but needs offers, a request and about 80 KB upstream |
| The depot samples pairs of positions, and translates the tablet's | Chosen. The existing sum verifies the result, so a wrong sample costs only a second session |

Samples are thinned by distance, not by time: a tablet gets at most an eighth more changes than it needs. The server could also start pushing from the hint at once, and save the round trip.
But the client must list its states before the first merge, and only the client knows whether it can. A tablet reaches its depot over a LAN, so the simpler order won.

## Measured

A crew of 3,000 documents with 900 changed, on real processes, one run: 64,292 bytes without a checkpoint and 62,880 with one.

## From a depot to the other hub

At full size, the slowest returning tablets had last synced with a depot, and reached the hub that was not its upstream (`where-the-time-goes.md`). They had no hint for it.
A depot now passes on the hints that its upstream sends. With 600 of 1,500 documents changed, that catch-up takes 9 KB and 2 round trips instead of 696 KB and 4 (`TestTabletFromADepotPullsDeltasFromTheOtherHub`).
Those hints arrive with a page at most once a minute, so the hub repeats what changed in the meantime.

## Not solved

- **A catch-up by offers** carries no hints, so a tablet gets them with its next one.
- **A replaced hub, and one that lagged,** have no position that describes the tablet. [Manifests](manifests.md) serve them.

## Wrong guess

The first version took the sample before the checkpoint's save. The durable sequence then lacked the page, and the catch-up took 77 to 136 KB instead of 29.
