# Each credential has a scheduler for its expensive HTTP requests

## Problem

HTTP work bypassed the scheduler. 64 concurrent queries of one device made 64 runnable goroutines, and each step of another crew's sync waited behind them.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| HTTP requests take the slots of sync | A query is not preempted, so a few long ones would hold every slot |
| One scheduler for all HTTP requests, fair by credential | The same, between credentials |
| A fixed number of requests for each credential | A back office with parallel queries would use a quarter of an idle server |
| A scheduler for each credential, whose slots follow the idle processors | Chosen. It reuses package `scheduler`, and no credential waits for another's slot |

Requests by id are not scheduled: they mostly wait for an fsync, which concurrent writers share. A slot is released during reads and writes of the connection,
and for good when a request waits for a change or for another server.

## Measured

A hub of 4 cores with 3,000 documents in the device's channel, one run each on a loaded machine. The median delay of another crew's edit, idle and beside 64 queries:
11 and 375 ms in 0.4.0, and 10 and 15 ms now. That is 1.6 times, against a target of 1.5.

## The cost in throughput

On an idle machine, `bench api` with 8 server cores and 16 connections of one user, three runs; the delay is that of the experiment above, two runs.

| Variant | `_find` a second | `_revs_diff`, thousand rows | `_bulk_get`, thousand rows | Delay beside 64 queries |
|---|---|---|---|---|
| 0.4.0 | 5,390-5,870 | 506-602 | 274-354 | |
| One processor stays idle | 2,970-3,110 | 375-448 | 248-284 | 1.1 times |
| **The same, and the parallel readers of all queries share one limit** | 3,280-3,820 | 326-411 | 236-275 | 1.1 times |
| That limit, and no processor stays idle (`CountIdleProcessors() + 1`) | 3,800-3,960 | 422-446 | 273-296 | 2.6-2.9 times |
| That limit, and two goroutines wait for a processor (`+ 3`) | 4,020-4,480 | 459-513 | 286-337 | 4.1-4.2 times |
| That limit, and no scheduler | 5,130-5,670 | 471-532 | 282-355 | not run |

The limit does not touch `_revs_diff` and `_bulk_get`, so the second and third rows show their noise. The scheduler is the whole regression. Each query also started three readers,
which the scheduler saw as load; the shared limit gains 10 to 24% for `_find`. Every further gain gives up the isolation, so the limit of 15% against 0.4.0 is missed.

Two exemptions would meet it, and were rejected: administrators, and a node without sync sessions. Both describe the benchmark, and neither a hub in service.

## Not built

- Many credentials that each run two queries still fill the processors.
- A device that syncs in a loop makes the node count as busy, because `scanLimiter` counts sessions and not credentials.
