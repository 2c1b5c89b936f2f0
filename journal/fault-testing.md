# Fault testing on real processes

## Problem

The [simulation](simulation.md) covers neither HTTP, TLS, credentials, signals nor a real `fsync`. `test/faults` is a second check, written from the brief and `docs/` by a model that had written none of the product. It shares only the revision hash, the HTTP client and the process launcher with the product, and nothing with the simulation.

## Promises

| Source | Promise | Checked here |
|---|---|---|
| Brief 1 | An acknowledged write survives its node's crash; once replicated it is never lost | Yes |
| Brief 2 | A leaf disappears only when extended; pruning keeps leaves and bodies | Yes |
| Brief 3 | Replicas converge on leaves, winner and conflicts | Yes |
| Brief 4 | A node reads its own writes, and refuses stale ones | Yes, and a current parent is not refused |
| Brief 5 | Missing ancestors never stall or crash replication | Yes, as convergence at `revs_limit` 2 to 5; an unrequested exit fails the run |
| `guarantees.md` | No false conflict | Yes, except for a revision that was written twice |
| `guarantees.md` | Whatever a node has shown is durable; a successful sync is durable on both sides | Yes |
| `guarantees.md` | An empty or restored disk catches up before it answers | Yes; for an unmarked copy, only that it keeps its image and converges |
| `guarantees.md` | Only reassigned documents are dropped, after their upload; they return whole | Yes; the number of copies at a drop only through a later disk loss |
| `guarantees.md` | A leaf is never shown without its attachments | Yes, by SHA-256 on a tenth of the reads and on all final reads |
| `http-api.md` | A feed client never skips a change, even across a restore | Yes |
| `security.md` | Reads and writes stay within grants; a revocation survives an empty or restored disk | Yes |
| `operations.md` | A full disk refuses writes and recovers without a restart | On separate machines |
| Docs | Stock peers, one-shot `_replicate`, subscription changes, corruption repair, token renewal, users, size limits | No: see `test/interop`, `test/simulation` and `test/security` |

## Design

| Choice | Reason |
|---|---|
| Record first, check afterwards | A failure can be traced, and a corrected checker can be run on every old record. The same two halves serve separate machines. |
| One process sends all requests | One monotonic clock orders them. A reply must cover only what ended before its request began. |
| Its own edit graph, numbered in preorder | Ancestry is two comparisons. The simulation's model walks parents for every pair of leaves, and reads here have up to 200 leaves. |
| The checker computes each attempted revision id | A write without a reply may appear later; a refused one must not. |
| Half of the documents are never reassigned | A possible drop excuses a missing leaf. On those documents nothing can. |
| One disk loss per round, then a sync of every node | Two losses may legitimately destroy a replicated edit, which would excuse too much. |

Known weakness: on a subscribed node, a reassignable document that is briefly missing is excused if any write could have moved it. Its final state and its survival are still checked.

## Findings

| | Found by | Finding | Outcome |
|---|---|---|---|
| 1 | Seed 3 on ce5f9e5 | An empty hub whose peer was down answered 401 to valid tokens. A depot already answered 503. | Fixed: 503 until `_auth` has caught up once. Such a hub still answers 401 to a user's correct password. |
| 2 | Reading the code for 1 | Readiness was read after the credential, so a catch-up that ended in between could pass a revoked token. Never observed. | Fixed with 1. No test forces this race. |
| 3 | Seeds 15 and 18 on 1f0e221 | A tablet stayed on another crew's depot for minutes, receiving nothing and with edits refused, while all its own servers were up. The fallback was chosen from failures older than its last session, and lasted 3 to 6 minutes after any outage. | Fixed in d017776: a complete session clears the fallback, whose delay starts at 2 s and doubles. The regression test took 7 s, and failed its 2-minute timeout before. The cost is a few more reconnections in a real outage. |
| 4 | Seeds 11, 13, 14 and 16 on 1f0e221 | Former holders dropped a document whose tombstone named other channels, against "a deleted document stays in the channels that it had". | The guarantee was wrong: sending that tombstone would leak its body. 47f2a0b corrects it and makes the checker's rule exact; a second model reviewed that change. The same records then passed. |
| 5 | Listing the promises, then a directed test | If a hub loses its disk before its peer has a reassignment, the new holders are refused for ever. Nothing is lost. | A limit, now documented with its remedy: without signed history, the hubs cannot tell the move from a theft. No random run reached it. |

A wrong guess: long runs were expected to find the most. Five runs of 130 s found only finding 1. Findings 3 and 4 came from runs of 45 s at half the load, because they depend on how a run ends and on documents with a short history.

## Runs

