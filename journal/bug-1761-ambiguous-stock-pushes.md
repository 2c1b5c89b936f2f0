# Bug 1761: a server misjudges an ambiguous stock push

**Found by** a model that compared the manual's caveats with the known issues. [limits.md](../docs/limits.md#ambiguous-stock-pushes) described these wrong results, and no known issue counted them.
So it was for bugs 29, 67, 271 and 281, which are listed again. This number includes the remainders of bugs [30](bug-30-stock-resolution-order.md) and [908](bug-908-wide-stock-resolution.md).

**How it shows.** For example, a PouchDB device edits and deletes an order, pulls a concurrent edit, and pushes. The order stays live, and no delete conflict is listed.

**Cause.** CouchDB's protocol carries neither assignments nor the intent of a tombstone. A device that pulls first, and resolves the conflict by deleting its own branch, sends the same requests.

**Open.** Each rule is wrong for one history of its pair. [stock-deletions.md](stock-deletions.md) has the options that were tried.

**Test.** `TestStockEditAndDeletionBeforeAPullIsADeleteConflict`, an expected failure, shows the first pair only.
