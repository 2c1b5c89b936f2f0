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

## Revoked tokens during a catch-up

A review suspected that an empty hub, restarted before its first sync, could accept a revoked token. Tests with a slow `_auth` link (`credential_recovery_test.go`) confirmed it and found four more paths. A partial `_auth` is worse than an empty one: the feed brings a signing key before the revocations of its tokens.

| Path | Fix |
|---|---|
| "Empty" meant sequence 0 at start. A hub's own signing keys, or one offline write to a data database, hid it after a restart. | A stored marker, from the link's first start to its first catch-up |
| A hub that got its link after it had started was never empty. | An `_auth` that has never caught up recovers from any server that has more records. |
| A depot never pushes `_auth`, so no hub detects its rollback. It served after 10 s, or at the first broken connection. | `_auth` has no 10 s limit, and a broken session is retried. |
| A depot that knew its data to be old served with the `_auth` of the same disk. | A rollback of any database marks `_auth` too. |
| Every hub token, revoked or not, was admitted during a catch-up, so that two hubs cannot deadlock. | Only for sync sessions, and only while this hub's own source answers 503 |

Storing the recovery marker at every start would be simpler and was rejected: a depot whose link failed just after the handshake would refuse its crews for the whole outage.

These rules later became a [state machine](readiness-machine.md), which also keeps incomplete hubs from completing each other.

## An empty hub that reaches nobody

It served, and so answered 404 for the whole fleet's documents. Its disk looks exactly like that of a new hub.

| Option | Outcome |
|---|---|
| Every empty database of a hub waits for a peer | Not built. The first hub of a new fleet could not start alone, and a new database would stop a hub whose peer is down |
| Wait only if the link has a token, which proves that a fleet exists | Not built. Hubs that use passwords keep the wrong 404 |
| **Wait if `_auth` is empty too** | Chosen. `fleet init` stores the first hub's keys. New hubs without it must be started together |

Every database enters the stored recovery at its start. Letting only `_auth` wait would not do: it can catch up seconds before another
link retries.

## A restore over the directory

`cp -a` and `rsync` keep an existing empty file, and so its creation time. Each start and stop now replaces the marker. The databases
store an id of the directory instead of the marker's time, so that a replacement is one atomic rename and not a write to each of them.
The marker alternates between two names, because renaming it would change its change time on systems without a creation time.
A backup of a running node that is then killed and restored in place still goes unnoticed.

## Sequences in the Go API

`Changes` takes a `uint64`, so the [token of the HTTP feed](changes-sequence.md) does not fit. The low 24 bits now tag the incarnation and
the epoch of the read. In the high bits, a tag would break the order. A tag of the epoch that wrote the change would be stable, but
leaves the log of 64 epochs while the change stays, and its reader would start again for ever. A lost sequence passes with a
probability of at most 64 in 2^24.
