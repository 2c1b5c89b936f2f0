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
- A queue does not send a resumed catch-up away from its checkpoint, and a tablet stays if its first page arrives during the dial. On a slow link either move would cost more than the wait.
- Pings and reports bypass the sender, which may wait for the disk. They use both sessions between the hubs, since the reader of one may wait for its receiver.
- An idle hub may be idle because it is not ready. It then reports itself slow.

Two faults of the earlier move would have become common. A tablet that left before the `Hello` and was refused by the other hub did not return in that pass, and so used up its four passes.
And the hub that it had left stayed marked as interrupted, so the next catch-up there used the small units of a resumed session.

## Measurements

The change (fa9708dc, before a rebase) alternated with its parent. Every run verified every leaf, with no violation. Nothing ran at full size.

**Faults.** `bench storm -scenario FAULT+uniform -tablets 60 -new 0 -rate 10 -hub-cores 2`, on eight cores of a machine whose other cores and disk were heavily loaded. The figure is the slowest tablet, in s.

| | Before | After | Target |
|---|---|---|---|
| `starved-hub` | 2.28, 2.25, 2.60 | **1.59**, 0.79, 0.90 | 1 |
| The same with 100 tablets, p99 | 10.15 | **1.14** | 1 |
| `slow-disk` | 3.51, 0.78, 0.57, 3.48 | 0.99, 0.53, 0.57, **15.1** | 1 |
| `paused-hub` | 0.70, 0.70, 0.80 | 0.59, 0.77, 0.80 | 1.5 |

In the run of 15.1 s, both hubs stalled from two seconds before the fault, and the median interactive write took 3 s. The shared disk is the likely cause; that was not shown.
The tablet of 1.59 s arrived half a second after the fault and never dialled the other hub. It was not traced.

**One hub at half speed.** `-scenario throttled-hub -loopback -tablets 240 -documents 1500 -hub-cores 1`, on an otherwise idle VM, two storms at a time on separate cores.
The first of the `-steps` only lets the fault begin.

| | | p99, s | Slowest at the throttled hub; the other, s | Served by the other hub, of 240 | KB per catch-up |
|---|---|---|---|---|---|
| `-steps 2,46` | Before | 2.53, 1.83, 2.55 | 1.9-2.8; 0.6-0.7 | 122, 122, 131 | 143, 142, 145 |
| | After | **1.63, 1.84, 2.27** | 1.7-3.1; 1.1-1.2 | 136, 140, 147 | 144, 142, 146 |
| A burst, `-steps 10,230` | Before | 6.21, 4.70, 4.00 | 4.1-6.3; 1.6-2.9 | 120, 120, 138 | 140, 137, 141 |
| | After | 3.84, 3.75, 3.98 | 3.9-4.0; 2.5-3.2 | 141, 144, 155 | 139, 137, 139 |

With hubs of two cores and 66 tablets a second, which the throttled hub could almost carry, p99 was 0.56, 0.68 and 0.49 s before, and 0.62, 0.70 and 0.44 after. A net 5 to 11 tablets of 400 moved.
Two pairs with `small-cache` and hubs of one core, on the loaded machine, gave 4.1 and 7.4 s before and 6.1 and 4.0 after: only noise.

**Both hubs busy.** In `-scenario burst+uniform -tablets 60 -new 0 -hub-cores 1`, each hub served 30 tablets in every run, with the same bytes. The slowest took 1.71, 2.06 and 2.00 s before,
and 1.60, 1.48 and 1.75 after. These runs and those with `small-cache` include 79441572.

**The cost of a move.** Beside the starved hub, tablets that moved took 157 to 169 KB, and those that did not 159 to 175. Hub CPU per catch-up stayed within its noise.
These hints were all right. A tablet with a stale hint pays what a roaming one does, and moving makes more tablets roam.

## What stands in the way

- **Half speed misses 1 s near the joint capacity.** At 46 tablets a second the healthy hub's slowest tablet takes 1.1 s too, so moving more tablets would not have met the target in that storm.
  The throttled hub's slowest still take 1.6 to 2.7 times as long. The rule allows that: twice the queue at half the speed is four times the wait.
  Comparing expected waits would narrow it, but needs each hub's service rate. It was not built.
- **The queue length is a noisy sample.** It omits sessions between two units. In a trace of a hub with one core, it ranged from 1 to 11 while 9 to 16 catch-ups were open.
- **A starved hub costs its handshakes.** A tablet hears the redirect only after TLS and the upgrade, and the hub needs 0.4 to 0.8 s to notice that it is starved.
- **A paused hub needed no change.** Its p99 is within the target here, and was 1.10 s at full size. The worst case of 2.6 s remains for a tablet between its TLS handshake and the `Hello`.
  A busy hub may take 1.5 s there, so a shorter timeout would make two busy hubs swap their tablets.
