# Reconnecting at once

## Problem

The benchmark's clock started at a call of `Sync`, so it missed what a tablet with a continuous link waits for: its own timers.
At 0583429 the first packet left a median of 11 s after the network had returned, and `PUT /_online` did not end that wait. An edit on a
half-open connection waited for the 50 s timeout. The stall timeout doubled although each connection had made progress, so a link that breaks
silently did not finish a storm in 20 minutes. `Retry-After` was ignored, and tablets that lost a hub all dialled the other within 0.2 s.

[hedging.md](hedging.md) covers the race between servers and the replacement of a silent connection. Both landed in
"Hedge connections across upstreams and replace silent ones" (8243cb7).

## Decisions

**A dial that fails locally is repeated after 0.5 to 1 s.** No route, no address and any DNS error count, and only if every upstream failed that way.
Watching the routing table would react sooner, but needs code for each operating system, and an application that gets such events can call `SetOnline(true)`.

**Wakeups.** `SetOnline(true)` ends the backoff and abandons overdue dials. On an open session it sends a heartbeat that the server confirms, and dials beside it.
Closing the session instead would be simpler, but mobile systems report network changes often, and each report would cost a hub a session.
A one-shot sync wakes the link when it ends, not when it starts: otherwise both sessions pull the same documents over one link.
An edit wakes a tablet at most once a second, and the feed is searched for edits only while the link is disconnected.

**Full jitter, and `Retry-After` per server,** for one to two times its value. No wakeup overrides it. The record belongs to one run of a client, so a
one-shot sync still makes its own first attempt.

**The hub chooses the window in which its tablets fail over.** A fixed window is wrong for some fleet: 8,000 tablets need seconds, and ten need none.
Heartbeats carry 1 ms for each continuous session, and one is sent early when that has doubled. A tablet first dials the same hub again, at once, and waits only if that fails,
so a reset of its own link costs no window. Toward a silent hub the window delays the watchdog instead, since tablets that connected together expect heartbeats together.

**Session numbers.** The delayed `Hello` of an abandoned connection ended the link's newer session. The order of accepted connections cannot decide, because a proxy
may reorder them, and older servers refuse a new field. The number therefore takes the upper 24 flag bits, which they ignore.

**One `Backoff` type** replaces the separate doubling formulas. Only the loops that face a remote server add jitter.

## Measurements

Real packets, 20 tablets with equal crews and none new, on a shared 32-core machine with a load average of 50 to 120. Times that depend on the link are
reliable there, and those that depend on the processor are not. Each cell lists the runs of one version.

| Cellular, continuous links, 70 s offline | 0583429 | Now |
|---|---|---|
| Routes return: first packet, median / worst | 11.1 / 24.2 s | 0.23 / 0.73 s; 0.37 / 0.81 s |
| `PUT /_online` as well: first packet | 7.8 / 23.3 s | 1.3 / 1.8 ms; 7.5 / 237 ms (p90 29 ms) |
| Routes return: caught up | 28.0 / 45.7 s | 2.8 / 4.0 s; 4.3 / 10.1 s |
| `PUT /_online` as well: caught up | 25.3 / 44.9 s | 2.3 / 10.0 s; 4.1 / 4.7 s |

| 64 kbit/s, a break every 5 to 20 s; median / p99 in seconds | Resets | Silence |
|---|---|---|
| 0583429 | 258 / 315; 262 / 334; 263 / 4 tablets incomplete | No tablet within 1,200 |
| Pushed pages, before this change | 48 / 574 | 450 / 1,080 |
| With this change, before QUIC | 49 / 65 | 50 / 521 |
| Now | 56 / 73; 52 / 81; 54 / 79 | 62 / 85; 61 / 81; 60 / 89 |

The gain with resets comes from pushed pages, and this change makes silence cost the same. The tails of 574 and 521 s are from before a roaming hint survived a reset.
What remains is bytes and handshakes: 410 KB take 51 s at this rate if the two directions are added. A tablet pulls 1,300 documents, because its crew uploads meanwhile, in the small segments of resumed sessions.
Each break costs 2.2 s of handshakes, and up to 2.5 s more while the SYN's answer waits behind the packets of the dead connection.

Each change alone, in simulated time (`internal/node/reconnect_test.go`, three syncs of 400 KB each way; resets take 233 s):

| Silent breaks | Time | Against resets |
|---|---|---|
| Timeouts that only double | 761 s | 3.3× |
| Progress resets them | 317 s | 1.36× |
| And the watchdog | 260 s | 1.12× |

| Tablets that lose a hub (`go test ./internal/replicate -run Spread -tablets N`) | Killed | Silent |
|---|---|---|
| 1,000 without the window: most arrivals in 100 ms | 508 | 1,000 |
| 1,000 with it | 118 | 121 |
| 8,000 with it: most arrivals in a second | 1,019 | 1,017 |

A hub of 8 cores has accepted 4,000 connections in a second ([connection-burst.md](connection-burst.md)). `bench connections` with 8,000 tablets over 8 s, each pulling 300
documents, finished after 48 s on the loaded machine. That shows no failure, and says nothing about latency.

## What went wrong

- The first watchdog slept through an edit that came just before a routine heartbeat was due, since the due time had not moved. The upload took 4.8 s instead of 2.8.
- A heartbeat's timer callback could outlive its node. The simulation found that as a leaked goroutine.
- The test with 8,000 tablets takes a minute, mostly in the runtime's adjustment of simulated timers, so it defaults to 1,000.
