# Failing over without waiting

## Problem

Upstreams were tried in turn, so a hub that had failed silently cost each tablet 3 s, before the dial or in mid-session. A shorter timeout is no answer:
a busy hub delays a TLS handshake by up to 1.5 s, and a link of 64 kbit/s queues packets for seconds. Either would lose sessions that work, and a hub starts to push
about 150 KB as soon as it has the upgrade request.

## Options

Only the last was built; the others were rejected on the grounds given.

| Option | Verdict |
|---|---|
| Race whole dials, and keep the first upgrade | Two busy hubs would both serve every tablet. The node would also prepare and observe two sessions at once |
| Hold the request back in the `GotConn` hook | Its early data is built before the dial, so a dial beside a live session would propose an outdated checkpoint |
| Warm the connection pool with `GET /_up` | One more round trip, and a pooled connection may be the dead one |
| A timeout of a few round trips | Cannot tell a queue from a break |
| Split the dial with `http.Transport.NewClientConn`, and race only the handshakes | Chosen |

## Design

**Before the session.** The next upstream is dialled after two round trips without an answer, and at least 400 ms, which a cellular link stays below. An answer cancels
the later dials that have none. The first to complete its handshakes gets the only request, so the worst cost to a busy hub is one TLS handshake.

**During the session, make before break.** When a byte is overdue, the client dials beside the session, and replaces it only if the handshakes complete while it is still silent.
The probe waits in the same queues as the data, so a slow link slows both. A wrong suspicion costs a few packets. The own server has a head start of half a round trip or 100 ms ([two at first](catch-up-tails.md)).

**The server must be audible.** A client cannot call 500 ms of silence overdue if a busy hub may be silent for a second. Pings were rejected, because a server's reader may be blocked behind its
receiver. Under `CapabilityHeartbeats` a timer writes after 250 ms of silence in a catch-up, and within 500 ms of an unanswered frame. The interval doubles to 1 s
with consecutive heartbeats, so thousands of queued sessions cost about what they did. Idle sessions send what they sent before.

## Measurements

Each part alone, in simulated time (`internal/node/reconnect_test.go`, at 8243cb7). The hub fails on a link of 10 ms; the edit follows a silent switch of networks on one of 300 ms.

| | Hub silent before the dial | In mid-session | Edit at the hub | Requests to a hub with 8 s fsyncs |
|---|---|---|---|---|
| Everything | 0.53 s | 0.81 s | 2.8 s | 1 |
| Without the race | 3.1 s | 6.3 s | 2.8 s | 1 |
| Without the watchdog | 0.53 s | 3.7 s | 32 s | 1 |
| Without `CapabilityHeartbeats` | 0.53 s | 2.6 s | 4.3 s | 4 |

The last row is also what a new tablet gets from a hub of 0.2.0, so hubs should be upgraded first.

`bench storm -scenario silent-hub+uniform`, 100 tablets, on a shared 32-core machine with a load average of 50 to 120:

| | p99 of each run | p90 |
|---|---|---|
| 0583429 | 3.15, 3.17, 3.74, 3.13 s | 3.1 to 3.4 s |
| Now | 0.69, 1.84, 1.78, 0.81, 0.67 s | 0.61 to 1.25 s |

In the two runs that missed 1 s, the hubs' interactive writes had a p99 of 68 and 87 ms, against 11 to 20 ms in the others, so the processor was probably the limit. It has not been measured on an idle machine.
With `wan` the p90 was 0.90 s and the p99 1.7 s. Hub CPU in the `lan` storm was 73 to 76 ms per catch-up with the change and 70 to 76 ms without.

A hub that falls silent between the TLS handshake and its `Hello` still costs over 2 s, because a busy one may take that long. The window is one round trip.

## What went wrong

- **Heartbeats filled a slow link.** Their interval counted from the start of the previous write, so when each write blocked for longer, the next was already due. It now counts from the end.
- **The round trip of the handshake was too long.** After a break, the answer to the SYN waits behind the dead connection's packets: up to 3 s on a link of 0.5 s. Three times that made the watchdog
  wait 4.6 s instead of 1.8. It now takes the shorter of that and the upgrade's duration. The upgrade also bounds the margin from below, since behind a nearby proxy the handshakes say nothing about the link.
- **Tablets changed hubs for nothing.** 4 of 40 on the unreliable link did, because their first connection broke before any progress. A server that has sent its `Hello` now gets a second session, unhedged.
- **A second dial to the same silent server** guarded against a break during the handshake, but held three sockets to two dead hubs. It is now limited to links that have just broken a connection.
- **Abandoned handshakes** would each have logged a warning on the hub. Those reports are dropped.
