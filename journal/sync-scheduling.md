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

## Memory

A review found that a device which stops reading could queue 76 messages of 128 MiB each, from a few kilobytes of zstd, and that two slow connections could hold the whole budget for large frames. Control messages now have a 12 MiB limit, queued bases have a budget per session, and a large frame is charged only from when it has arrived until it is merged.

## Two sessions between two hubs

Hubs list each other, so there are two connections, and a rebuild would transfer everything twice. Making each pull only would silently break a one-sided configuration, or a link that opens in one direction only. Instead both are bidirectional, and a lease per source epoch lets one of them receive.
