# Bug 167: `_index` on a depot failed every later sync

**Found by** the second tester model of clients and connectors.

**Symptom.** `_sync` answered 502 until the index was deleted.

**Cause.** The hub refuses a design document without channels, unless the depot may write every channel. The fix of bug 76 covered only tablets.

**Fix.** On every node below a hub, an index without `channels` is local.

**Tests.** `TestIndexOfADepotWritesNoDesignDocument`.

**Cost.** Such an index no longer reaches the hubs from a depot that may write every channel.

**Earlier indexes.** One that a depot or tablet wrote before its upgrade or its first link was still refused. A server now ignores a design document
that never had a channel and only defines indexes, so it stays on its node, which may delete it. Each sync requests it once, and counts that as a download.
Test: `TestIndexFromBeforeTheFirstLinkFailsNoSync`.

If the hub later creates that id with channels, the node lists a conflict, which ends when it deletes its own leaf: `TestSubscriberDeletesItsEarlierIndexBesideThatOfTheHub`.

Any other design document without a granted channel is an ordinary document, whose refusal is the right answer.
