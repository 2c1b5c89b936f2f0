# Bug 1820: `quarantine release` stopped at a record that it had just removed

**Found** by a tester model on separate processes, from a [lead](leads-of-operations.md).

**How it showed.** A tablet had pushed 12 refused orders both to a hub and through its depot. A release of all 24 listed ids exited with 3, and left 4 records.

**Cause.** A hub removes every record whose edits it holds, so one release also removes the duplicate. The command took the 404 for an error.

**Fix.** With several ids, the command lists the quarantine first. It goes on after a 404 if that record was listed then, and is no longer. Any other id still exits with 3.

**Test.** `TestQuarantineReleaseContinuesAfterARemovedDuplicate`.

A second tester model repeated the scenario on separate processes, and it passed.
