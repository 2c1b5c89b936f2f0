# Bug 1841: a chained depot retains an order although a backup holds it

**Found by** a tester model, on real processes, while it tested the fix of [bug 1694](bug-1694-retained-document-hides-a-forwarded-edit.md).

**How it shows.** There is one hub, and a depot behind another. That depot and its tablet each create an id in a channel that neither depot may read. The hub is restored, and regains both edits.
The second depot and the tablet hide the order, but still count it in `awaiting_backup_count` 170 s after a backup. A second backup does not end that. Nothing is lost or shown.
The depot also retains it at dc4ce88c. Without the restore, the first depot or the tablet's edit, it is dropped within seconds.

**Cause.** Not established. By reading, the first depot's eviction marker names both edits, and `storeRemoval` marks it as backed up only for a removal that covers both.
After the restore, the second depot's request may name only its own edit, and the hub only echoes a request.

**Open.** No fix was tried. `TestChainedDepotDropsAForwardedDocumentAfterARestore` is expected to fail.
