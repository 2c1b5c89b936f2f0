# Bug 1330: a sharded hub cannot list or export orders with photos

**Found** by a tester model, on 12 shards with 60 orders of two 3 MB photos each. On an idle hub, `coppice export` exited with 6, `_all_docs` and `_changes` with `attachments=true` got 503, and `_bulk_get` was aborted. Photos of 1.5 MB passed, and so did plain hubs.

**Cause.** The forwarding hub holds one whole row of each shard, and reserves five times its size. Each shard's response has its own reservation, so the parts of one request refuse each other at 256 MiB.

**Fix.** A request holds one row of over 48 KiB at a time. The router stops reading such a row, sorts it by its first member, and reads the rest when it is due. It then replaces the decoder, whose buffer never shrinks, and releases the reservation. The readers of a feed take turns.
`export` also continues with single documents if a hub lacks memory.

Counting the parts as one request was rejected: it would hold the largest row of every shard, which can be gigabytes.

**Cost.** The first 48 KiB of a large row are parsed again, and large rows of different shards are read in turn. Neither was timed.

**Lead, not reproduced.** The hub's own replicas still reserve separately, for a sort or for the bodies of many leaves.

**Tests.** `TestMergeRowsHoldsOneLargeRow` and its neighbors use the smallest budget. `TestShardedHubListsLargeAttachments` has the real one, and is skipped under the race detector. `TestExportRequestsSingleDocumentsFromAHubThatLacksMemory`.

A tester model ran 80 listings, 40 at a time, of rows of up to 3 MB on four hubs with eight shards, with 5,000 granted channels. All were complete.
