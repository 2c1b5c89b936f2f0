# Queries and their indexes

## Problem

"Today's open jobs by due date" read every document: 25 to 50 s per million, in id order, with one random read of a record for each. The selector
package decoded each document into a tree. Figures below are from a 32-vCPU EPYC VM, with the server on 8 cores; `docs/performance.md` has the commands.

## Decisions

| Decision | Options | Why |
|---|---|---|
| When an index changes | With the commit; or at query time from the feed, as in CouchDB | A lazy index makes the first query after a storm pay for the storm, and needs its own checkpoint and crash rules. With three indexes in the commit, a hub takes 47-49 ms per catch-up instead of 41-47 (three alternating runs) |
| Finding a document's old entries | Compute them from the old winner; or a reverse key for each document | The transaction has loaded the old state anyway. The raw JSON of the fields is compared first, so an edit that leaves them alone collates and writes nothing. The price: a corrupt old record leaves unknown entries, so its replacement rebuilds the indexes |
| What an entry holds | The channels; or also the record's key | With the key, a row saves the pointer read, which was 16% of a query's profile. But every edit would then rewrite every index. The channels let a restricted query skip foreign entries without any read |
| Order | One sort key for selectors and indexes; or a comparison beside the key | Two definitions can disagree, which loses rows. The old comparison was also not transitive above 2^53 |
| A query during a build | Wait, as CouchDB does; or sweep | A sweep with the index's order gives the same rows and bookmarks. So a query never depends on the builder, and Go can sort without an index |
| Definitions on a tablet | A design document; or a local setting | A design document without a channel is refused at its upload for ever, and one with a channel would make every hub build it |

## Scan or sweep

Reading documents in result order can stop at the limit, but each costs a pointer read and a random block: 11-13 µs with 100,000 documents in the cache.
Reading all records in key order, in parallel, and keeping the first matches costs 4.5-5.3 µs of processor time each, and 1.3-1.5 µs of elapsed time.
Neither wins always, and there are no statistics. So a cursor scans in order, counts what it wasted, and switches once that reaches a quarter of a sweep. Under a
grant the sweep covers only the granted channels, which it first counts up to the same budget.

A query that returns most documents gains only the parallel reads: 4.0-4.8 s per million. Keeping whole rows in the sweep would need a pass for each 32 MiB of result.

## The online build

A build reads a page of records without any lock. Then, with commits excluded, it reads the feed since that page's snapshot and omits those ids, whose own commits have
written their entries. That needs no state beside the cursor, which is stored with each page. Locking the page's documents instead would cost a pointer read for each.

On one goroutine the build made 42,000-97,000 documents a second, 4 to 8 times CouchDB's; collation was the largest part. The keys of a page are now computed in parallel.

## What the tests found

- PouchDB's suite failed ten cases in which `_id` is compared with `{}`. They looked like a fault of CouchDB, and the first design had applied bytewise bounds on top of the collation.
  In fact CouchDB's selectors compare `_id` in another order than every other field, so `_id < "a"` must include `"B"`. One collation for each path fixed that, and `_changes` too.
- The memory of a sweep first followed the block cache. When the tablet's cache shrank to 1 MiB, a query of 2,000 rows swept twice; a test that counts reads caught it.

## Misses

- A tablet takes 1.1-1.3 ms for 50 rows, against a goal of 1 ms. Half of it is reading and decompressing a 16 KiB block for each row.
- With 4 million documents 50 rows took 4.2 ms (p99 7.8), and a selective scan 2.7 s per million, in one run. 12 million were not measured: `bench api` holds its documents in memory, and ran out of 32 GiB.
- A skipped foreign entry takes time, so a restricted caller could estimate from latency how many documents have a key. The reported counts include only readable documents.
