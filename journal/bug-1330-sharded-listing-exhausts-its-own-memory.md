# Bug 1330: a sharded hub cannot list or export orders with photos

**Found** by a tester model, on 12 shards with 60 orders of two 3 MB photos each. On an idle hub, `coppice export` exited with 6, `_all_docs` and `_changes` with `attachments=true` got 503, and `_bulk_get` was aborted. Photos of 1.5 MB passed, and so did plain hubs.

**Cause.** The forwarding hub holds one whole row of each shard, and reserves five times its size. Each shard's response has its own reservation, so the parts of one request refuse each other at 256 MiB.

**Fix, in part.** `export` continues with single documents after that refusal, as it does after an aborted response.

**Open.** The listings still fail. Counting the parts as one request would let it hold the largest row of every shard, which can be gigabytes. The router has to merge by id and stream each row instead.

**Tests.** `TestExportRequestsSingleDocumentsFromAHubThatLacksMemory`; `TestShardedHubListsLargeAttachments` is expected to fail, and is skipped under the race detector.
