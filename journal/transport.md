# The transport of a catch-up

## Problem

With deltas, a catch-up is about 140 KB. On the cellular link (300 ms, 1 Mbit/s, 2% loss each way) those bytes need 1.2 s, but on TCP the
catch-up took 2.9 s at the median and 4.5 s at p99. Three round trips pass before the first byte, slow start leaves the link idle for most of
two more, and a lost handshake packet or a lost last packet costs a second.

The floor for 150 KB is two round trips, 80 ms of handshake bytes and 1.25 s of transfer: 1.93 s. Without loss, the chosen design takes 1.96 s.

The rule, set beforehand: QUIC is the default if its p99 is 15% below that of TCP with BBR, with hub CPU within 1.2 times.

## Decision

A stream starts on QUIC and continues on the TCP connection that was dialled beside it (`internal/handover`). It lies below HTTP, so the upgrade,
authentication, admission and session are the same code on both. Heartbeats follow a transfer as tail probes. TCP selects BBR and dials again after 400 ms.

`bench storm -scenario cellular -tablets 300 -new 0` on separate machines: two hubs of 4 cores that default to CUBIC, and three tablet machines of 8.
Nine seeds, alternating, 2,700 verified catch-ups each. The TCP build is the same commit with QUIC disabled, so it has BBR, the redial and the probes.

| | p50, s | p90 | p99 | p99 of each run | Slowest | Hub CPU, ms | KB with headers | Tablet RSS, MiB |
|---|---|---|---|---|---|---|---|---|
| TCP | 2.66 | 3.44 | 4.38 | 4.04-4.47 | 5.35 | 69 | 163 | 41.2 |
| QUIC, then TCP | **2.13** | **2.75** | **3.48** | 3.14-3.60 | 4.17 | 81 | 179 | 41.7 |

p99 is 21% lower, and hub CPU 1.17 times (0.97 to 1.54 by run; it includes compaction). A profile puts QUIC at about 8 ms, mostly system calls and
wake-ups for single packets. That cost is fixed, so the ratio grows if the rest gets cheaper. On the WAN link (one machine, 20 tablets), the median
falls from 0.60 s to 0.44 s and the slowest from 0.69 s to 0.53 s.

An earlier comparison with two tablet machines gave 20%, 16% and 10%. In the last of these the tablets' processors were saturated.

## Options

"Prototype QUIC alone and QUIC with a handover to TCP" (eaa50ee) scripts a request, a download and a concurrent upload over real packets on one machine.
Median / p99 in seconds, of 600 or 960 trials. A repeat moves p99 by up to 0.3 s.

| | 150 KB down, 10 up | 300 down, 10 up | 150 down, 100 up |
|---|---|---|---|
| TCP with BBR and redial | 2.63 / 4.12 | 3.98 / 5.55 | 2.80 / 4.47 |
| The same with probes | 2.63 / 3.98 | 3.94 / 5.41 | 2.77 / 4.08 |
| QUIC alone | 2.14 / 3.26 | 3.93 / **7.17** | 2.44 / 3.55 |
| The same with probes and duplicates | 2.12 / 2.90 | 3.60 / **6.46** | 2.34 / 3.09 |
| Handover | 2.10 / 3.61 | 3.55 / 4.96 | 2.38 / 3.95 |
| Handover with everything | 2.09 / 2.78 | 3.43 / 4.06 | 2.33 / 3.10 |
| ... without the probes | 2.07 / 3.21 | 3.43 / 5.22 | 2.32 / 3.38 |
| ... without those after the end of the QUIC stream | 2.08 / 2.83 | 3.42 / 4.41 | 2.33 / 3.29 |
| ... without duplicates | 2.11 / 3.14 | 3.45 / 4.45 | 2.33 / 3.37 |
| ... with probes every 200 ms, not 100 (chosen) | 2.08 / 2.68 | 3.42 / 4.11 | 2.32 / 3.03 |
| ... with duplicates of the Initial packets too | 2.07 / 2.74 | 3.43 / 4.19 | 2.34 / 2.94 |
| ... with packets of 1,452 bytes, not 1,280 | 2.02 / 2.71 | 3.38 / 4.10 | 2.31 / 2.98 |

**QUIC alone lost on large catch-ups.** quic-go 0.66 has only Reno, and no public way to replace or tune it. At 2% loss its window tends to 12 packets,
where the link holds 26. Its initial window of 32 hides that up to about 150 KB, but the storm's p99 comes from crews twice that size.
It would also have needed rules to keep first syncs, photos, depots and idle tablets off QUIC. The handover needs none: after a second, every link is on TCP.

**Tail probes.** In traces of the slowest 3%, most had one gap of 1.2 to 1.8 s just before the last record. Nothing follows a lost last packet, so the
sender waits two smoothed round trips, which the queue has doubled. A small packet every 200 ms exposes the loss in one. The session sends heartbeats,
which also work on plain TCP. A QUIC stream that has ended cannot carry them, so empty datagrams follow it.

**Duplicates.** The client's Finished and request are also a tail, lost in 6% of dials. Sending those datagrams twice costs 3 KB on an idle uplink.
The Initial packets need none: quic-go assumes a round trip of 100 ms, and repeats them after 200 ms anyway.

**When to hand over.** TCP joins one round trip after the server's first byte, and then starts with 10 packets. The bytes queued for QUIC cover that: with
8 KB the median at 150 KB was 2.18 s, with 32 KB 2.10, with 56 KB 2.07, and with 88 KB 2.13. Handing over at the join cost the WAN link 50 ms.
Staying on QUIC until its window fell below the initial one (6af446f) regained them, with 2.09 / 3.48 s against TCP's 2.62 / 4.37 s and 1.19 times the
CPU. A fixed 100 ms does the same with less code and a fifth fewer bytes on UDP.

**When to give up on QUIC.** At 64 kbit/s its initial window is 5 s of the link and overflows the queue. There its handshake needs 680 ms more than a TCP connect,
which identifies such a link. A limit of 300 ms also cancelled handshakes that had lost one packet: 3.7% of cellular catch-ups ran on TCP alone, and made
up half of the slowest. With 500 ms, and a third of a round trip of grace once the server has answered on UDP, 2.4% do. An absolute limit was rejected,
because a radio that wakes up delays both handshakes. Suspending QUIC for each server wasted 94 KB on the unreliable link, since hedged dials tried it again;
suspending it for the local address wasted 31 KB. A hedged dial that repeated the QUIC handshake still delayed a sync at 64 kbit/s by 0.9 s, so only one
attempt runs at a time. The comparison above predates that last rule.

**Packet size.** 1,452 bytes gain 50 ms, but fail on cellular networks with a smaller MTU. 1,350 fit one of 1,400.

**The handshake** keeps the post-quantum key share, which costs one packet, or 11 ms, each way. With it the client sends 2.7 KB, so the amplification limit
allows 8 KB, and a fleet's certificate needs 2.7. Retry would cost the round trip that QUIC saves, so a busy server refuses QUIC instead, before any
cryptography, and the client's TCP handshake waits for a [set-up slot](connection-burst.md).

Not built: forward error correction below QUIC, which adds 6 to 12% of bytes to every catch-up; striping over both transports, which needs its own
acknowledgements; and TCP Fast Open or a larger `initcwnd`, which a process cannot enable by itself.

## What it costs

An unchanged tablet, without loss; median of 10.

| | 300 ms, 1 Mbit/s | 500 ms, 64 kbit/s |
|---|---|---|
| QUIC disabled | 1.28 s, 5 KB | 2.76 s, 5 KB |
| UDP blocked | 1.26 s, 13 KB | 2.95 s, 13 KB |
| QUIC available | 0.99 s, 20 KB | 3.13 s, 22 KB |

At 64 kbit/s the attempt misses the goal of 100 ms, once in five minutes. On the unreliable link the median was 51 s against 47 s (40 tablets, one run, also before that rule).
The two handshakes and their repeats quadruple the bytes of an empty sync. A link on which TCP connects within 10 ms sends no UDP.

## What remains

Above the floor for its own bytes, a cellular catch-up spends 0.28 s at the median and 1.2 s at p99. Most of the median is the repair of a loss in the last
round trip, and the merging of what waited behind it. Roaming tablets and those with 500 edits spend 0.6 and 0.85 s: in traces, they often push once more
after the last pulled byte, and wait a round trip for the acknowledgement.
