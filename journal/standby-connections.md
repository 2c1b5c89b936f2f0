# Standby connections, and leaving a slow hub

## The problem

With 4,000 connected tablets, an edit took 2.3 s at p99 after a hub was killed and 9.9 s after a pause. Tablets never left a hub with 2 s per fsync (8 s) or 5% of a processor (24 s).
The causes had been measured: an idle tablet hears a heartbeat every 20 s, heartbeats prove only that a timer runs, and a move verifies a hint by reading the whole channel.
A full second session reached 37 ms, at 1.8 times the hub CPU.

All figures below come from one shared machine, on eight cores that held both hubs and all tablets, at load averages of 30 to 250. Most are single runs. Every run verified every replica.

## Options

**A standby that carries positions.** The first plan was that the standby hub announces each change, or that the client reports what it has. Either costs a packet per edit and tablet, which is most of
the full second session's cost. Not built.

**A standby that is silent while the peer is timely** (chosen, 641b7496). Hub B already knows whether hub A stores changes in time, from the acknowledgements of their own session. That one signal covers a kill, a pause,
a slow disk and starvation. So B says nothing until A is late, and then alerts only the standbys whose channels change. Idle radios stay asleep, and the moves spread themselves by demand.
An alert is only a suspicion, because B may be the slow one, or only the link between the hubs may have failed. The client pings both and decides.

**A move by an exact translation** (package `feedposition`). It would replace the verified hint with an unverified position. It was rejected on paper: the client's push has no checkpoint on the other hub either, and the hint's sum is
what spares it offering every document. A translation is also unsafe for a filtered feed until a second hub holds the changes.

**A move by a sum that the commit path maintains.** It makes the hub's side constant, but not the client's, and a subscription to several channels needs the sum of a union. Not built.

**A move from recent checkpoints** (chosen, on top of the standby). The client runs an ordinary one-shot sync with the standby hub after every 256 changes. A move is then an ordinary catch-up, with no new rule for correctness.
A cheap move alone cannot meet the target, because it does not shorten the 20 s of detection, so it was not measured without the standby.

| Paused hub; 400 tablets, 3,000 documents a crew, 30 edits/s | Standby and hints (641b7496) | Standby and checkpoints |
|---|---|---|
| Edit p50; p90; p99 in the first 3 s, ms | 42; 315; 418 | 11; 233; 268 |
| Surviving hub's CPU per edit in those 3 s, ms (3.4 when steady) | 14.2 | 7.9 |
| So for each of about 180 moves, ms | 6 | 2.3 |
| The first standby sync, per tablet, ms of hub CPU | none | 9 |
| Bytes for 300 edits, on top of the session's 40.5 KB (fake clock, without TLS) | 0.4 KB of pings | 5.0 KB |

The first sync is paid again after each start of the tablet, and after a long absence. The hub admits it only when no work waits and few sessions arrive, at most 10 a second for each processor.

## Results

`bench connected`, 1,000 tablets, 75 edits a second; edit p99 in the 3 s after the fault, in ms:

| Fault | Without standbys | With |
|---|---|---|
| Pause | 11,172 | 338, 299 |
| Kill | not run | 12 |
| 2 s per fsync | not run | 908, 437 |
| 5 ms of every 100 | not run | 202 |

**With 4,000 tablets and 300 edits a second, the target of 0.5 s was missed.** A pause gave p90 2.6 s and p99 4.9 s, and with the bounded margin (see below) 0.67 s and 2.1 s, at a load average above 100.
Without a fault, p99 was 17 and 23 ms. Whether the rest is the machine or the design is not known. The other faults were not run at that size.

| Cost | Without | With |
|---|---|---|
| Connections per tablet | 1 | 2; 1 behind a depot |
| Hub memory per tablet, 1,000 tablets, KiB | 37.5 | 60 to 67; 58 with 4,000 |
| Hub CPU per edit, ms (one pair of runs) | 2.93 | 3.08 |
| An idle hour, without TLS and TCP headers | 10.2 KB, 180 wake-ups | 13.6 KB, 180 wake-ups |

On the fake clock, a first edit in an otherwise silent fleet takes 420 ms through a paused hub, and 50 ms through a stopped one. That is the worst case: the writer has no witness, and the reader's alert waits for the peer's lateness.

`bench storm`, 40 tablets of 300 documents on loopback; catch-up p90 and maximum, in s:

| | Without | Leaving on a heartbeat | And a heartbeat ahead of the Hello |
|---|---|---|---|
| `slow-disk` | 2.5; 8.1 | 2.4; 2.4 | 0.11; 3.5 |
| `starved-hub` | 2.0; 2.7 | 0.9; 1.7 | not run |
| `paused-hub` | 0.62; 0.75 | 0.54; 0.72 | not run |

## Wrong guesses

- A slow disk delays the `Hello` itself, because reading the client's last position waits for the running fsync. So the first heartbeat came too late to help a catch-up.
- The margin of a ping first came from the connection's handshakes. After a storm those had taken seconds, and with 4,000 tablets 581 of 2,000 gave a paused hub over a second: p99 was 4.9 s.
  The margin is now bounded by the fastest acknowledgement, and by the standby's own answer.
- A slow hub that tells all its clients at once would send them all to its peer in one instant. It says so only in the heartbeats that it sends anyway.
- A standby hub that is itself slow must still alert. A failover overloads it just when it is needed.
- `/_up` fails only after 5 s, and only on a hub with peers. One slow fsync must not take a server out of a load balancer.

## Remaining

- Run `bench connected -tablets 4000 -edits 300` with each `-fault` on an idle machine, beside the same build without standbys, and find what delays the moves. Also compare its reconnect phase, whose catch-up p99 ranged from 0.05 to 59 s with the load.
- A hub that stalls for 150 ms loses the clients that write just then. On the overloaded machine, 2 to 12% of the tablets moved without a fault during a reconnect of everyone.
  Since then a hub gets three times as long as its standby took, which is not measured.
- One tablet of 40 still waited 3.5 s for a slow disk in a storm. The cause is not known. A guess: a page counts as sent before its records are read, so the slow hub takes its peer for late. See [load-balancing.md](load-balancing.md).
- A tablet behind a depot has no standby, so a paused depot still costs an idle tablet 20 s. The clients of gateways have none either. The links of a gateway do: see [shard-cost.md](shard-cost.md).
- Not measured: 15,000 tablets; 4,000 tablets with 3,000 documents a crew; the faults on a shaped link; hubs on cores of their own; three alternating runs of each figure.
- The simulation pauses processes and stalls disks, and a paused process afterwards reports starvation. It does not slow a process down, and checks no latency.
