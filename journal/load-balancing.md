# Moving catch-ups to the hub that has time

## Problem

At full size, a hub with half its processor time made its tablets wait 14 times longer than the other's, which was half idle. A burst left one hub idle for 27 s.
In small storms a starved hub and a slow disk each gave a p99 of 3.5 s, for an unknown cause.

## Causes

1. **A slow hub blamed its peer.** It redirected catch-ups only while its peer acknowledged changes in time, and it timed that with its own starved process.
   In a storm of 100 tablets, 9 of the 11 that took over 4.5 s had never dialled the other hub.
2. **It told only the sessions that were silent.** The flag travelled in heartbeats, and a session that trickles data sends none.
3. **A queue was no reason to move.** A hub counted as slow only when its timers took three times as long. At half speed they do not.

## Options

| Option | Verdict |
|---|---|
| Subtract the hub's own delay from the acknowledgement time | Not built. It fixes only the first cause, and two slow hubs would swap their tablets |
| A waiting tablet asks the other hub | Not built. When both are busy each tablet pays a handshake for nothing, and when one falls idle all move at once |
| The idle hub announces spare capacity | Not built. An idle fleet would send that all day |
| **The loaded hub polls its peer, and chooses who moves** | Chosen |

## Design

[docs/failover.md](../docs/failover.md#catch-ups-move-to-the-hub-that-has-time) has the rule, and `internal/replicate/balancer.go` the code.

- The bound is a ratio of queue lengths, so it needs no estimate of either hub's capacity. The factor of two is the hysteresis: after a move the queues are 2 to 1, and a move back needs 1 to 2.
- A redirected session counts toward the peer's queue until it has left, so the delay of a move causes no overshoot.
- Only tablets for which no unit has run leave a queue, newest first. A depot's move reads 40,000 documents, so it leaves only a slow hub.
- Pings and reports bypass the sender, which may wait for the disk. They use both sessions between the hubs, since the reader of one may wait for its receiver.
- An idle hub may be idle because it is not ready. It then reports itself slow.

Two faults of the earlier move would have become common. A tablet that left before the `Hello` and was refused by the other hub did not return in that pass, and so used up its four passes.
And the hub that it had left stayed marked as interrupted, so the next catch-up there used the small units of a resumed session.
