# Bug 298: `repair` migrated an undamaged directory while its bucket was down

**Found by** the tester model of the operator's tools. The command exited with 6, and 0.3.0 no longer opened the directory.

**Cause.** `Repair` opened the store for writing after every error of `Check`, because a read error may be damage. An unavailable or unconfigured bucket is none.

**Fix.** It returns that error without opening the store, unless the check has also found damage.

**Test.** `TestRepairChangesNoUndamagedDirectoryWithoutItsBucket`. **Cost.** None.
