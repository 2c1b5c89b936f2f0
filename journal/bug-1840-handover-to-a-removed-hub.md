# Bug 1840: a shard stays on a hub that was removed during its handover

**Found by** a tester model, on four hubs, while it tested the fix of [bug 1600](bug-1600-cancellation-overrules-a-handover.md).

**How it showed.** The regions were partitioned while the east completed a move. An operator removed the target by force in the west.
After the partition the east answered 503 for that shard, until `coppice shard rebalance` ran. Before that fix, the order of the hub names decided whether this happened.

**Cause.** A removal gives every slot of that hub another target, but a concurrent handover outranks that change. The merged map named a removed hub as the only holder, and no hub acted on it.

**Fix.** A hub that reads a map with a removed target evacuates that region, as the removal would have. The choice depends only on the map, so hubs that do so at once agree.

**Cost.** None in other maps. As after any forced removal, the writes that only the removed hub holds are missing until it has handed them over.

**Test.** `TestShardLeavesAHubThatWasRemovedDuringItsHandover`. On real processes the east served again without a command in two of two runs, and in the end had all 300 orders.
