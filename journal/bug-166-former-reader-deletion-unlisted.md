# Bug 166: a former crew's deletion without `_rev` had no visible effect

**Found by** the second tester model of clients and connectors.

**Symptom.** The deletion of a reassigned order got `ok`, and no conflict was listed.

**Cause.** The fix of bug 130 stored it as a tombstone without a parent, which opens no delete conflict.

**Fix.** `Handle.WriteBranch` opens the delete conflict in the same commit, and keeps the current channels.

**Tests.** `TestFormerReaderDeletionWithoutRevisionOpensADeleteConflict`.

**Cost.** A request that is repeated after the resolution opens the conflict again.
