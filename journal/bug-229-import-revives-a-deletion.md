# Bug 229: a second import revived the target's deletion without a delete conflict

**Found by** the tester model of the fix of bug 195, who compared imports with replication.

**Symptom.** After a first import the target deleted an order, and the source edited, deleted and recreated it. The second import made it live and listed no delete conflict.

**Cause.** `FinishImport` opened the conflict before it merged the export's routing, whose higher even counter from the recreation closed it.

**Fix.** If the import revives a document with a tombstone that the export's `ancestry` does not cover, it opens the conflict after that merge.
The first version still skipped a recreation whose parent the target held, which the tester model of the fix found.

**Tests.** `TestImportedRecreationConflictsWithTheTargetsDeletion`, `TestImportedRecreationOfAHeldTombstoneConflictsWithTheTargetsDeletion`.

**Cost.** None. An export without an `ancestry` is imported as before.
