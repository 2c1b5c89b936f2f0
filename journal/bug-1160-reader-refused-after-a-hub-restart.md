# Bug 1160: a read-only tablet's sync fails after a restart of the only hub

**Found by** a tester model with `reader_refused_after_hub_restart.py`. It is a regression from the fix of [bug 1090](bug-1090-depot-confirms-a-lost-edit.md): the parent commit passes.

**How it shows.** On separate processes, with one hub:

1. A manual tablet without a write grant pulls orders directly from the hub.
2. The orders are reassigned, and the depot drops them. The hub restarts with its disk intact.
3. The tablet reaches only the depot. Its sync fails with "the credential has no write grant", and the next one succeeds.

It failed with 300, 1,000 and 3,000 orders, and passed with 20. With 3,000 it passed without the restart, if the first sync was with the depot, and if the hub stayed reachable.

**Cause.** The tablet has no push checkpoint for the depot, so it offers what it holds. The depot's eviction markers used to cover that push.
After the restart they are unverified, so `isTransferCovered` returns false, and the depot checks the write grant.

**Fix.** An unverified marker matters only if the push can become a pending record. That of a credential without a write grant cannot, so the marker covers it.
The removal stays unverified, so the tablet drops no retained edit for it.

**Test.** `TestReaderSyncsReassignedOrdersAfterARestartOfTheOnlyHub`.
