# Thousands of connections in one second

## Problem

In the full-size burst, interactive writes had a p99 of 93 ms against a target of 20. All the slow ones fell in the 1.4 s in which each hub accepted 4,000 TLS connections ([full-size-fleet.md](full-size-fleet.md)).

A connection costs about 0.9 ms before its first unit of work reaches the [sync scheduler](sync-scheduling.md): half for the TLS handshake, the rest for the token's signature, the upgrade, three goroutines and four point reads. That is 3.6 cores for a second. With the scheduler's two slots and the collector, no processor is idle, and Go then polls the network only every 10 ms.

## Method

`taskset -c 28-31 go run ./bench/connections -documents 300`, on an idle 32-vCPU EPYC VM: one hub of 8 cores, 4,000 emulated tablets in one second, 200 writes a second, and a client that opens a new connection for each request. Variants ran in turn, four times (commit 0a9573c, reverted by c29919e). A slot is taken when the input has arrived and returned at the next write.

| Slots | Write p99, ms | Slowest new connection, ms | All done, s |
|---|---|---|---|
| None | 75, 78, 50, 46 | 81-141 | 5.7-7.2 |
| 1 for upgrades | 23, 12, 12, 12 | 40-116 | 5.6-7.2 |
| The same, and wait for an idle processor | 9, 10, 11, 15 | 41-57 | 5.8-6.4 |
| 1 for upgrades, `GOGC=400` | 10, 16, 11, 9 | 49-78 | 5.6-6.9 |
| 1 for handshakes | 9, 11, 8, 11 | 704-1,108 | 5.6-7.2 |
| 1 for each | 9, 8, 6, 17 | 674-918 | 5.6-7.3 |
| 2 for handshakes, 1 for upgrades | 17, 12, 9, 19 | 124-202 | 5.8-6.4 |
| 1 shared by both | 8, 7, 7, 7 | 918-1,431 | 5.7-6.4 |
| 2 shared by both | 14, 14, 9, 7 | 376-465 | 5.8-6.6 |

Limiting handshakes is best for open connections, but puts a new interactive one behind every tablet. Limiting only upgrades leaves half the cost unbounded.

**A wrong result.** A first round showed no gain at all from limiting handshakes. It recognized tablets by ALPN, and Go's transport silently omits ALPN for a WebSocket request. A node now makes the TLS connection itself, and a test checks what it offers.

## Choice

One shared slot per four processors, and only for connections that offer the ALPN identifier `coppice-sync` or request `_sync` (261828c). The mark sets a priority and protects against nothing: handshakes of stock clients are not limited. A connection waits 1.5 s at most for a slot, since a tablet fails over after 3 s.

Together with the cheaper session start of [session-overhead.md](session-overhead.md), alternately:

| Tablets in 1 s | | Write p99, ms | Slowest new connection, ms | All done, s |
|---|---|---|---|---|
| 4,000 | Before | 65, 44, 32 | 74, 111, 96 | 6.5, 6.4, 6.1 |
| | After | 8.5, 9.8, 8.6 | 34, 48, 44 | 6.1, 6.6, 5.8 |
| 8,000 | Before | 506, 319, 637 | 551, 780, 538 | 13.0, 12.2, 12.9 |
| | After | 7.8, 8.0, 9.9 | 46, 50, 54 | 13.2, 12.6, 11.4 |

A hub of 3 cores has no processor left beside two sync slots and one for set-up. With 2,000 tablets, on a loaded machine, its p99 fell only from 66, 70 and 92 ms to 27, 55 and 38.
