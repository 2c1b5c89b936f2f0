# One database for the clients of a sharded fleet

After milestone 1 a hub answered only requests by id, and gave 501 for the rest. Stock replicators, export, import and the console could not use a sharded fleet.

## Design

A hub sends the caller's request to the replicas of its region, where the handlers of an unsharded database answer it. It merges their JSON a row at a time.
`shardrouter` has the only scatter (`Router.Scatter`) and the two merges: `MergeRows` by key, and `InterleaveRows` for a request that was split. `httpapi/sharded_*.go` says how each route uses them.

Only the chosen option of each decision was built.

- **HTTP between hubs, also to the hub itself,** through a pipe. A remote `store.Handle` would have had dozens of methods and callbacks. One path for local and remote shards also means that every test covers both.
- **Probes replace the timeout.** 10 s until the header failed any slow query, and did not cover a stall after it. Now a request fails once its hub does not answer `GET /` within 7 s. All requests share a probe every 3 s.
- **`_bulk_docs` is spooled and validated first,** with the ordinary decoder, and the shards get byte ranges of the spool. An invalid request thus writes nothing, and inline attachments never sit in memory.
  Streaming documents to the shards as they arrive fails on `new_edits` after `docs`. Sending the whole body to every shard multiplies the work by their number.
  An unreachable shard fails the request with 503 although other shards have written: a replicator would skip a failed row for good.
- **A document without an id goes to a random shard,** which generates ids until one is its own. So no body is rewritten.
- **The forwarding hub plans a query,** from shard 0's definitions, and sends the chosen index along. A shard that lacks it reads every document, so the answer never depends on the copy of definitions,
  which each hub polls once a second. Copying at the first query instead would leave the other region without indexes until a failover.
- **`_changes` reads pages.** Each shard gets its share of the limit, and further rounds fill the page. Asking each for the whole limit reads twelve times the documents. A live feed keeps one long poll for each shard.
- **A pull's checkpoint is copied to the other region, and a push's is not.** Shard 0 recognizes a pull by its sequence, a token that the shard itself accepts.
  A push's checkpoint is bound to the incarnations of all shards of the region, so each `_local` request asks every shard. All hubs have one `uuid`.
- **`GET /{db}` has CouchDB's `cluster.q`.** `/_replicate` takes it as the sign to use CouchDB's protocol.

## What testing found

- About 17,000 seeded random requests, compared with one unsharded hub, found one difference: the status of a COPY of a tombstone to a local document.
  Two others were the test's: a restricted creation has a random revision, and a background task releases a quarantined push.
- `coppice export --history` takes a 400 for the list of retentions as an old server. So the default answer for a route without a sharded form made it omit them silently. Reading the CLI found that, not a test.
- `/_replicate` with `create_target` would have created a local `orders` beside the shards, which no request reads.

## Measurements

Two plain hubs against four hubs with 12 shards, 50,000 documents of 1 KB, alternately on loopback, with a load average of 50 on 32 cores. Medians of 50 requests, and of 3 for whole listings; the worst in parentheses.

| Request | Plain, ms | Sharded, ms |
|---|---|---|
| `_bulk_docs`, 1,000 documents | 27 (60) | 34 (56) |
| `GET /{db}` | 0.8 (3.9) | 2.4 (8.1) |
| `_all_docs`, 100 with documents | 1.6 (4.4) | 6.1 (28) |
| `_find`, 25 by an index | 1.4 (2.4) | 4.7 (12) |
| `_changes`, 100 | 0.6 (4.3) | 2.6 (11) |
| All of `_all_docs` with documents | 315 (359) | 443 (511) |
| All of `_changes` | 43 (51), 5.4 MB | 225 (238), 20.9 MB |
| The same with documents | 348 (407), 60 MB | 421 (451), 74 MB |

A token takes 48 bytes for each shard, in every row. `seq_interval` could omit most of them, and is still ignored.

## Limits

- **A move repeats that shard's feed once:** 4,092 of 20,000 rows with 5 shards, also for a reader who polled throughout. The old replica only pushes, so it has no position in the new one's feed.
- A row passes through the forwarding hub's memory, with its inline attachments. The budget for requests bounds that.
- A long poll that ends cancels the polls of the other shards, which closes their connections. Hubs speak HTTP/1.1.
- A PouchDB push that changes region without a restart continues from the checkpoint of an earlier stay there, if there is one. It misses a write only if the first region then loses it before replicating it (bug 758).
- Metrics, `_active_tasks` and warnings name the replicas, such as `orders$7`.
