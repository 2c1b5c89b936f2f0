# Bug 167: `_index` on a depot failed every later sync

**Found by** the second tester of clients and connectors.

**Symptom.** `_sync` answered 502 until the index was deleted.

**Cause.** The hub refuses a design document without channels, unless the depot may write every channel. The fix of bug 76 covered only tablets.

**Fix.** On every node below a hub, an index without `channels` is local.

**Tests.** `TestIndexOfADepotWritesNoDesignDocument`.

**Cost.** Such an index no longer reaches the hubs from a depot that may write every channel.

**Left.** A design document that is written directly is refused like any other document without a granted channel, until it is discarded.
