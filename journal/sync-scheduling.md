# Scheduling sync work under overload

## Problem

When 8,000 tablets arrive in one second, Go would run 8,000 sessions in turn. All would finish at the end, all would hold their buffers meanwhile, and an interactive write would wait behind them at each of its goroutine switches.

## Options

Commit 0f884c6, `bench/storm -scenario burst -tablets 150 -hub-cores 1`, with compaction and 50 writes a second. Three runs, the first on a much busier host. One core per hub is the hardest case for interactive requests.

| Policy | Catch-up p50, s | Catch-up p99, s | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| No admission control | 4.5, 2.1, 2.1 | 6.7, 3.4, 3.4 | 157, 147, 158 | 742, 539, 722 |
| One slot per processor, first come first served | 6.6, 3.8, 3.3 | 8.8, 4.9, 4.5 | 100, 61, 53 | 445, 221, 179 |
| One slot per processor, oldest session first | 3.8, 2.4, 2.7 | 8.8, 4.5, 4.3 | 75, 49, 54 | 359, 441, 322 |

- Slots cut the median write by two thirds, and the tail by about half.
- Oldest first cuts the median catch-up by 20-40% against first come first served: sessions finish one after another, not all at the end.
- **Wrong guess:** that slots would be free. They cost 30% in the time until all are done. A unit holds its slot while it waits for an fsync, and with a single slot the core then idles.

## Choice

Oldest first, with at least two slots, and one processor left free from three on. A session loses its priority after 4 MiB, so a 50,000-document first sync cannot hold up the small ones, and it cannot starve either, since it queues by the time of each request. The final slot count was not measured alone; [docs/performance.md](../docs/performance.md) has the result.

A limit on the number of sessions was considered and left out. A stalled link would hold one of those places for its whole timeout, whereas a slot is never held across network I/O.

## Slots that follow the load

At full size, interactive writes still had a p99 of 67-94 ms in a burst, mostly from its first seconds. Handshakes, encryption and compaction run outside the slots, so the free processor was not free. A second limit for handshakes would have covered one of them. Instead the scheduler reads the runtime's counts of running and runnable goroutines every 2 ms while units queue, and moves the number of slots by one toward one idle processor (129767d).

One hub of 6 cores; 2,500 emulated tablets in one second, each pushing 20 documents and pulling 1,000; 200 writes a second:

| Slots | All done, s | Write p90, ms | Write p99, ms |
|---|---|---|---|
| Fixed | 7.0, 6.2, 6.8 | 23, 11, 30 | 82, 32, 147 |
| Adaptive | 7.3, 6.9, 7.8 | 4.8, 4.2, 5.2 | 15, 9, 26 |
| Adaptive, later runs | 8.9, 8.3, 9.0 | 5.6, 5.2, 6.5 | 33, 15, 35 |
| Beside those, falling only when goroutines wait | 7.9, 7.2, 7.7 | 6.4, 7.5, 7.4 | 45, 33, 46 |

The idle processor costs 4-15% of the throughput. Using the last rule only once arrivals have stopped gave 8.1, 7.7, 8.1 s against 8.4, 8.7, 7.4, and a worse p99, so it was not kept.

Two more changes came from the full-size fleet:

- A page of offers was compared in one goroutine. Split over the free slots (abefd07), replicating 30,000 updates went from 25,800-30,900 to 39,800-45,400 a second on 8 cores. A session between hubs may use half the processors even if no slot is free.
- Depots that fail over reconcile by scanning and move few bytes, so they kept their priority over every later tablet. It now also ends after 8,192 scanned entries (846afab; not measured alone).

## Connected sessions under overload

A session older than a minute ranked by the time of its request, and so behind the whole backlog of catch-ups, once for each unit. At three times the sustainable arrival rate, connected tablets waited 55 s. A fixed head start would fail again when the backlog outgrew it, and strict priority could starve the catch-ups. So sessions that have caught up have their own queue, and the two queues get slots alternately (8a8b85f). In the scheduler's test, a unit behind a backlog of 1,000 in the other queue waits for at most two. On processes, alternation was not enough: see [connected-tablets.md](connected-tablets.md#a-reconnect-of-everyone).

## Sharing by time

At full size, while about 150 caught-up depots pushed bulk edits to each hub, a nearly empty sync of a tablet took 10 s. The weight of 8 to 1 counts units and assumes that live ones are short,
but a depot's unit is a whole batch. That this was the cause is an inference. Live units now also yield once they have had more slot time than the others, within a balance of 100 ms (2bae044a).
In the scheduler's test, with live units of 50 ms and others of 1 ms, the others get 50 units for each live one, where they got an eighth. With short live units nothing changes. It was not measured on processes.

In a burst of 8,000 tablets at full size, sessions lost their priority after a minute in the queue, and then took turns: a hub finished 5 in six seconds, and its last 850 together.
Time in the queue no longer counts toward that minute. The burst was not repeated.

## First syncs

A first sync ranked by its start, like any catch-up, at three to four times the work. The sessions of empty tablets now have a third queue, which gets one of nine units while returning tablets wait (181d67b2).
A delay added to their priority would fail once the backlog outgrew it.

One hub of 2 cores; 60 returning tablets at 15 a second, and as many first syncs. One run each, on an otherwise idle VM whose host added about 20% of noise.

| | Returning p50, ms | Returning p99, ms | First syncs p99, ms |
|---|---|---|---|
| No first syncs | 99 | 130 | |
| One queue | 156 | 282 | 500 |
| Their own queue; two runs, the second with the next change | 134, 146 | 207, 209 | 371, 478 |

The ratio of the p99 fell from 2.2 to **1.6, against a target of 1.3.** The likely rest is that units are not preempted: both slots often hold a first sync's batch. A hub with more slots frees one sooner.
Reserving a slot would halve a rollout's throughput on such a hub, and was not built.

A session that waited in the queue also looked like a slow link, so an overloaded hub chose the denser and dearer compression. That wait no longer counts (d7f2bdc9).
For 30 first syncs in one second on one core, the hub took 101 and 110 ms each against 111 and 113, and sent 6-7% more bytes. A third pair did not finish in its time limit.

## Exempting tablets from the pacer

The pacer also delays an edit to a connected tablet, if the session scanned less than 250 ms before. Latency is that of a crew with an edit every 0-200 ms on a hub that keeps accepting sessions. CPU is from `bench storm -scenario continuous-online+uniform` with 40 or 60 tablets, relative to the run with the same seed, on a busy machine.

| Interval for tablets | Edit to tablet p50, ms | p90, ms | Hub CPU per catch-up |
|---|---|---|---|
| 250 ms | 164, 165, 163 | 241, 247, 244 | 1 |
| 50 ms | 63, 7, 9 | 826, 44, 49 | 1.13, 1.05, 0.99, 1.09 |
| None ("Exempt tablets from the pacer", abf895b) | 6, 10, 4 | 11, 23, 9 | 1.04, 1.29, 1.06, 1.01, 1.18, 1.10, 1.21 |

**Wrong guess:** that only the exchanges between servers matter. The exemption cost CPU in all seven pairs, a tenth in the median, probably because each frame of a catch-up then reaches every connected crew member separately. The pacer stays as it was: catch-ups per CPU-second come first, and an isolated edit is not delayed. These storms bring a whole crew back within 5 s, so a longer one may lose less.

## Memory

A review found that a device which stops reading could queue 76 messages of 128 MiB each, from a few kilobytes of zstd, and that two slow connections could hold the whole budget for large frames. Control messages now have a 12 MiB limit, queued bases have a budget per session, and a large frame is charged only from when it has arrived until it is merged.

That left its bytes unbounded while they arrived. Waiting for a second budget would let slow links block others again, so a frame that does not fit in that budget goes to a temporary file.

## Two sessions between two hubs

Hubs list each other, so there are two connections, and a rebuild would transfer everything twice. Making each pull only would silently break a one-sided configuration, or a link that opens in one direction only. Instead both are bidirectional, and a lease per source epoch lets one of them receive.

## The resulting rules

- A node runs one unit of sync work (a scan, a merge or a frame) per processor, less one that stays free for interactive requests. While units queue, a server adjusts that number every 2 ms so that one processor is in fact idle, but not below half. The oldest session goes first, until it has moved 4 MiB or scanned 8,192 entries; after that it queues anew for each unit. No slot or snapshot is held across network I/O, so a stalled link costs one frame of memory. Sessions that have caught up get 8 of 9 units but at most about half of the time, first syncs get 1 of 9 of the rest, and sessions between hubs bypass the queue.
- A receiver merges up to 8 consecutive frames at once, and one while other work queues. An offer or a reply waits for the running merge of its document. Between hubs it uses half the processors or more, up to 6. A page counts for the checkpoint once its frames and all earlier ones are merged.
- A continuous session offers a change at once. On a node that has accepted 8 sessions in the last 3 s, it offers changes at most every 250 ms.
