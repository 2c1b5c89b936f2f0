# Bug 1281: stalled `_find` responses take gigabytes

**Found** by a tester model as a lead, and confirmed by a developer model.

**How it showed.** 500 clients of two credentials request 20,000 orders each, and stop reading. The hub grew from 60 MiB to 2,668, with a peak of 3,048. With `_all_docs` it grew to 304.

**Cause.** Each response held a page of 2 MiB of JSON, and as much again in decoded states. No budget counted the ids that a query without an index has sorted, up to 64 MiB.

**Fix.** A page is 256 KiB, like the buffer of every response: 561 MiB, with a peak of 720. Sorted ids count against the memory budget of requests, past which the query gets 503.

**Cost.** Three alternating runs on 8 cores of a loaded machine, in ms for one query. Each page starts its parallel readers again.

| Rows | Elapsed, before | After | Processor, before | After |
|---|---|---|---|---|
| 25 | 1.3-1.8 | 1.2-1.6 | 1.2-1.4 | 0.8-1.3 |
| 1,000 | 14-19 | 15-23 | 19-22 | 19-24 |
| 30,000 | 413-545 | 515-680 | 527-594 | 591-623 |

The first version cost 11 to 23% more processor time for 30,000 rows, because each page allocated 1,024 rows and filled 110.

**Tests.** `TestStalledQueryHoldsNoMoreRowsThanAResponseBuffer` and `TestSortedIDsOfAQueryCountAgainstTheMemoryBudget`.
