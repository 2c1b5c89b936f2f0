# Bug 224: an interrupted backup named no cause

**Found by** simulation seed 120008503. A backup during which the disk stalled failed with "context canceled".

**Cause.** The wait for the attachment collector returns the context's error, not its cause, and that error raced with the one that names it.

**Fix.** The backup returns the cause of its context.

**Test.** `TestInterruptedBackupNamesTheCause`.

**Cost.** None.
