# Leads at the limits

Tester models left these suspicions about 0.5.0. A developer model ran each on real processes at a3e647b6. Each bug's file has the numbers and what is left.

| Lead | Verdict |
|---|---|
| 500 stalled `_find` responses take a hub to 4.5 GiB | Confirmed at 3.0 GiB, and now 0.7: [bug 1281](bug-1281-stalled-queries-hold-memory.md) |
| Nothing bounds the threads that a stalled disk blocks | Confirmed, and fixed: [bug 1282](bug-1282-stalled-disk-blocks-unbounded-threads.md) |
| With 2,000 idle long polls that have selectors, a write costs 72 ms | Confirmed at about 60 ms, if they may read the document. They now yield to other work, but an isolated write costs as much: [bug 1285](bug-1285-woken-feeds-take-every-processor.md) |
| Hubs store each other's photos one at a time | Confirmed, and fixed: [bug 1283](bug-1283-hubs-store-photos-one-at-a-time.md) |
| A catch-up of 72,000 attachments was at 34% after 170 s | That is the rate of bug 1283. With its fix, 72,000 of 200 bytes took 185 s: 390 a second, where the first hub had accepted 398 and 4,000 photos went at 358 |
| While a hub is down, each session with a depot requests all hidden orders | Confirmed, and fixed: [bug 1284](bug-1284-depot-sessions-request-every-hidden-order.md) |
