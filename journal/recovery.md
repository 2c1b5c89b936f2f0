# Old and empty disks

## Problem

A node that comes back with an old or empty disk must catch up before it answers. A node that merely restarts offline must serve at once. From the inside they look the same.

## Options

| Option | Outcome |
|---|---|
| Always catch up before serving, if a server is reachable | Needs no detection, but a depot with a large backlog on a slow link refuses its crews for as long as that takes, after every restart. |
| Detect: each server remembers the latest epoch and horizon that it saw of each replica, and says so if that is not in the replica's log | Built first. Serves at once in the ordinary case. |
| **Detect, and otherwise allow 10 s to catch up** | Chosen. |

Detection alone failed in 1 of 1,000 simulated fleets: a hub served an old disk although its upstream held newer states. The likely cause is a stalled session that overwrote the upstream's record with an older horizon. Detection is also blind when the lost writes went to another upstream. A small loss, which is the kind that detection misses, is made up within the 10 s; a restart costs a hub or depot a few more round trips.

Correctness of replication depends on neither. Checkpoints are keyed by epoch and checked against the log, so a wrong answer here can only make a node serve stale reads, or refuse for a while.

## Details that took a failure to find

- The marker is stored before the first merge. Otherwise a restart in mid-recovery turns a partial database into a complete one.
- A server that answers "not ready" is reachable. When a whole fleet started at once, an empty depot took its hub's 503 for silence and served nothing, with status 200. It now waits, for a minute at most, since two empty nodes may be each other's upstream.
- A depot that lacks a tablet's channel has no documents to show, which proves nothing about the tablet's disk.
- A node that is told it was rolled back takes a new replica id. Two clones of one disk would otherwise look old to the server in turn, for ever.
